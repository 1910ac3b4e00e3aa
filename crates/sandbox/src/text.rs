//! Bounds the length of text that comes from a guest or a module.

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
    let name = format!("{:#}", rustc_demangle::demangle(symbol));
    truncate_middle(
        name.replace("::_::KilnTask::", "::").replace("::_::KilnBody::", "::"),
        MAX_NAME_BYTES,
    )
}
