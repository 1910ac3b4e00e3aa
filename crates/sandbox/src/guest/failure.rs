//! Turns whatever ended a guest into a failure that a person can act on, of bounded size.

use kiln_types::{Failure, FailureKind};
use wasmtime::{Error, Trap, WasmBacktrace};

use super::wit;
use crate::engine::CAPTURED_FRAMES;

const MAX_MESSAGE_BYTES: usize = 4096;
const MAX_FRAME_BYTES: usize = 200;
const MAX_FRAMES: usize = 32;

pub(super) fn misuse(message: impl Into<String>) -> Failure {
    Failure::new(FailureKind::Misuse, message)
}

/// The failure of a guest that returned an error.
pub(super) fn returned(error: wit::Error) -> Failure {
    let backtrace = error.backtrace.into_iter().take(MAX_FRAMES);
    let backtrace = backtrace.map(|frame| cut(frame, MAX_FRAME_BYTES)).collect();
    Failure { kind: FailureKind::Error, message: shorten(error.message), backtrace }
}

/// Whether a guest that never started is to blame for that, and not its node.
pub(super) fn is_guests_fault(error: &Error) -> bool {
    error.is::<Failure>() || error.is::<Trap>()
}

/// The failure of a guest that never returned.
pub(super) fn trapped(error: &Error) -> Failure {
    let (kind, message) = match (error.downcast_ref::<Failure>(), error.downcast_ref::<Trap>()) {
        (Some(failure), _) => (failure.kind.clone(), failure.message.clone()),
        (_, Some(&trap)) if overflowed_stack(trap, error) => {
            let message = "the task ran out of stack; recurse less, or box large values";
            (FailureKind::StackOverflow, message.into())
        }
        (_, Some(trap @ Trap::MemoryOutOfBounds)) => {
            (FailureKind::Trap, format!("{trap}; in safe Rust, that means too much on the stack"))
        }
        (_, Some(trap)) => (FailureKind::Trap, trap.to_string()),
        // What is left is the boundary's own checks: a bad pointer, say, or text that is not UTF-8.
        (None, None) => (FailureKind::Misuse, error.root_cause().to_string()),
    };
    let backtrace = error.downcast_ref().map(frame_names).unwrap_or_default();
    Failure { kind, message: shorten(message), backtrace }
}

/// Compilers keep a second stack at the bottom of linear memory, which overflows by wrapping round
/// to addresses that no guest has. Wasmtime gives the address only as text, and not at all for a
/// bulk copy; then a backtrace too deep to keep is the only sign.
fn overflowed_stack(trap: Trap, error: &Error) -> bool {
    let wrapped = |cause: String| {
        let address = cause.strip_prefix("memory fault at wasm address 0x")?.split(' ').next()?;
        u64::from_str_radix(address, 16).ok().filter(|&address| address >= 0xf000_0000)
    };
    let is_deep = |backtrace: &WasmBacktrace| backtrace.frames().len() >= CAPTURED_FRAMES;
    match trap {
        Trap::MemoryOutOfBounds => {
            error.downcast_ref().is_some_and(is_deep)
                || error.chain().any(|cause| wrapped(cause.to_string()).is_some())
        }
        trap => trap == Trap::StackOverflow,
    }
}

fn frame_names(backtrace: &WasmBacktrace) -> Vec<String> {
    let mut names: Vec<_> = (backtrace.frames().iter())
        .map(|frame| match frame.func_name() {
            Some(name) => cut(readable(name), MAX_FRAME_BYTES),
            None => format!("function {}", frame.func_index()),
        })
        .collect();
    // Everything inside this frame is the machinery of panicking.
    if let Some(index) = names.iter().position(|name| name == "core::panicking::panic_fmt") {
        names.drain(..=index);
    }
    names.truncate(MAX_FRAMES);
    names
}

/// Without the hash, or the scope that the SDK's macro puts round a task.
fn readable(symbol: &str) -> String {
    format!("{:#}", rustc_demangle::demangle(symbol)).replace("::_::KilnTask::", "::")
}

pub(crate) fn shorten(message: String) -> String {
    cut(message, MAX_MESSAGE_BYTES)
}

/// Keeps both ends: an error that has passed through many parents has its cause last.
fn cut(text: String, max_bytes: usize) -> String {
    const GAP: &str = " ... ";
    if text.len() <= max_bytes {
        return text;
    }
    let half = (max_bytes - GAP.len()) / 2;
    let (head, tail) = (text.floor_char_boundary(half), text.ceil_char_boundary(text.len() - half));
    [&text[..head], GAP, &text[tail..]].concat()
}
