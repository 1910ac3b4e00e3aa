//! The files and lines that a backtrace shows.
//!
//! A module's debug information is untrusted, so a node never parses it. The compiler's process
//! reduces it to a [`LineTable`] (`module/dwarf.rs`), which is kept beside the native code. When a guest
//! fails, each frame then costs the node one binary search.

use serde::{Deserialize, Serialize};

/// A module whose table would take more memory than this gets an empty one.
pub(crate) const MAX_TABLE_BYTES: usize = 32 << 20;
/// The most functions that are shown as inlined at one instruction.
pub(crate) const MAX_INLINE_DEPTH: usize = 64;

/// Maps an instruction of a rewritten module to the source code that it was compiled from.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LineTable {
    /// Sorted by offset. Each row applies up to the offset of the next.
    pub rows: Vec<LineRow>,
    pub locations: Vec<SourceLocation>,
    /// The names of functions and files.
    pub texts: Vec<Box<str>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LineRow {
    /// From the start of the rewritten module.
    pub offset_bytes: u32,
    /// An index into `locations`, or `None` for code that has no debug information.
    pub location: Option<u32>,
}

/// A position in a function's source.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SourceLocation {
    /// The function and the file are indices into `texts`.
    pub function: u32,
    pub file: u32,
    /// The line and the column are zero if they are not known.
    pub line: u32,
    pub column: u32,
    /// If the function was inlined, the index of the location that called it.
    pub caller: Option<u32>,
}

/// One of the source functions that an instruction is inside.
pub(crate) struct SourceFrame<'a> {
    pub function: &'a str,
    pub file: &'a str,
    pub line: u32,
    pub column: u32,
    /// False for the outermost, which is a function of the module.
    pub is_inlined: bool,
}

impl LineTable {
    /// The functions that the instruction at `offset_bytes` is inside, innermost first.
    pub(crate) fn frames_at(&self, offset_bytes: usize) -> impl Iterator<Item = SourceFrame<'_>> {
        let after = self.rows.partition_point(|row| row.offset_bytes as usize <= offset_bytes);
        let location = |index: Option<u32>| self.locations.get(index? as usize);
        let innermost = self.rows[..after].last().and_then(|row| location(row.location));
        let text = |index: u32| self.texts.get(index as usize).map_or("", |text| text);
        let locations = std::iter::successors(innermost, move |inner| location(inner.caller));
        locations.take(MAX_INLINE_DEPTH).map(move |location| SourceFrame {
            function: text(location.function),
            file: text(location.file),
            line: location.line,
            column: location.column,
            is_inlined: location.caller.is_some(),
        })
    }

    /// The memory that it takes.
    pub(crate) fn size_bytes(&self) -> usize {
        let text_bytes: usize = self.texts.iter().map(|text| text.len()).sum();
        size_of_val(&*self.rows)
            + size_of_val(&*self.locations)
            + size_of_val(&*self.texts)
            + text_bytes
    }
}
