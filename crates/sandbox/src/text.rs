//! Bounds the length of text that comes from a guest or a module.

use std::fmt::{self, Write};

/// A symbol in Rust's v0 scheme can make the demangler read all of itself again for each byte that
/// it prints. So this bounds the product of the two lengths.
const MAX_DEMANGLING_STEPS: usize = 500_000;
const MAX_MESSAGE_BYTES: usize = 4096;
/// The longest function name or file name in a backtrace.
pub(crate) const MAX_NAME_BYTES: usize = 200;

/// Truncates the message of a failure or a refusal.
pub(crate) fn shorten(message: String) -> String {
    truncate_middle(message, MAX_MESSAGE_BYTES)
}

/// Truncates `text` by removing its middle. An error that has passed through many parents has its
/// cause at the end.
pub(crate) fn truncate_middle(text: String, max_bytes: usize) -> String {
    const GAP: &str = " ... ";
    if text.len() <= max_bytes {
        return text;
    }
    let half = (max_bytes - GAP.len()) / 2;
    let head = text.floor_char_boundary(half);
    let tail = text.ceil_char_boundary(text.len() - half);
    [&text[..head], GAP, &text[tail..]].concat()
}

/// Demangles a symbol, and removes its hash and the scopes that the SDK's macro puts around a task.
/// Text that is not a symbol is only truncated.
pub(crate) fn readable_name(symbol: &str) -> String {
    let is_v0 = symbol.trim_start_matches('_').starts_with('R');
    let max_bytes = if is_v0 { MAX_DEMANGLING_STEPS / symbol.len() } else { usize::MAX };
    let mut bounded = BoundedText { text: String::new(), max_bytes };
    let is_whole = write!(bounded, "{:#}", rustc_demangle::demangle(symbol)).is_ok();
    let name = bounded.text + if is_whole { "" } else { " ..." };
    truncate_middle(
        name.replace("::_::KilnTask::", "::").replace("::_::KilnBody::", "::"),
        MAX_NAME_BYTES,
    )
}

/// Fails once it is full, which stops whatever is writing to it.
struct BoundedText {
    text: String,
    max_bytes: usize,
}

impl Write for BoundedText {
    fn write_str(&mut self, more: &str) -> fmt::Result {
        let fitting = &more[..more.floor_char_boundary(self.max_bytes - self.text.len())];
        self.text += fitting;
        if fitting.len() == more.len() { Ok(()) } else { Err(fmt::Error) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_symbol_that_is_costly_to_print_is_cut_short_at_once() {
        let back_to = |at: usize| {
            const DIGITS: &[u8] = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
            let digits = [62 * 62, 62, 1].map(|unit| char::from(DIGITS[(at - 1) / unit % 62]));
            format!("B{}_", String::from_iter(digits))
        };
        // Each level prints the one before it twice, and the first has a long part that is not printed.
        let (mut path, mut last) = (format!("IC1aMIC1a{}Eh", "h".repeat(1_000)), 4);
        for _ in 0..20 {
            let twice = back_to(last).repeat(2);
            last = path.len();
            path += &format!("T{twice}E");
        }
        let name = readable_name(&format!("_R{path}E"));
        assert!(name.starts_with("a::<") && name.ends_with(" ..."), "{name}");
        assert_eq!(readable_name("_RNvC4game4cook"), "game::cook");
    }
}
