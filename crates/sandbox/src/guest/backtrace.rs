//! Turns the frames that Wasmtime captured into lines of text, of bounded size.

use wasmtime::{FrameInfo, WasmBacktrace};

use crate::{
    line_table::{LineTable, SourceFrame},
    text::{MAX_NAME_BYTES, readable_name},
};

pub(super) const MAX_FRAMES: usize = 32;
/// Enough for a function's name, a file's name, a line and a column.
pub(super) const MAX_FRAME_BYTES: usize = 2 * MAX_NAME_BYTES + 32;

/// Frames called from this function belong to the panic runtime, and are not shown.
const PANIC_ENTRY: &str = "core::panicking::panic_fmt";
const STANDARD_LIBRARY: [&str; 3] = ["library/core/src/", "library/alloc/src/", "library/std/src/"];

/// A line for each frame, innermost first: `function (file:line:column)`, or only the function's
/// name if the module has no debug information for it.
pub(super) fn describe(backtrace: &WasmBacktrace, lines: &LineTable) -> Vec<String> {
    let frames = backtrace.frames();
    let panic_entry = frames.iter().position(|frame| name_of(frame) == PANIC_ENTRY);
    let shown = &frames[panic_entry.map_or(0, |index| index + 1)..];
    shown.iter().flat_map(|frame| describe_frame(frame, lines)).take(MAX_FRAMES).collect()
}

/// One frame may stand for several functions, since the compiler inlines.
fn describe_frame(frame: &FrameInfo, lines: &LineTable) -> Vec<String> {
    let name = name_of(frame);
    let sources = frame.module_offset().into_iter().flat_map(|offset| lines.frames_at(offset));
    let mut described = Vec::new();
    for source in sources {
        if !source.is_inlined {
            described.push(with_position(&name, &source));
        } else if !is_runtime_frame(&source) {
            described.push(with_position(source.function, &source));
        }
    }
    if described.is_empty() { vec![name] } else { described }
}

/// Inlined functions of Rust's standard library and of the SDK's macro would crowd out the task's own.
fn is_runtime_frame(source: &SourceFrame) -> bool {
    STANDARD_LIBRARY.iter().any(|folder| source.file.contains(folder))
        || source.function.contains("::__KILN_ENTRYPOINT::")
}

fn with_position(name: &str, &SourceFrame { file, line, column, .. }: &SourceFrame) -> String {
    match (line, column) {
        _ if file.is_empty() => name.into(),
        (0, _) => format!("{name} ({file})"),
        (_, 0) => format!("{name} ({file}:{line})"),
        _ => format!("{name} ({file}:{line}:{column})"),
    }
}

fn name_of(frame: &FrameInfo) -> String {
    frame.func_name().map_or_else(|| format!("function {}", frame.func_index()), readable_name)
}
