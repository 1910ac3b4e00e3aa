//! Gives each path one spelling.

use std::borrow::Cow;

/// `path` without empty names, `.`, or a `..` that follows a name. Like Ninja, it does not ask
/// whether that name is a symlink.
pub fn canonical(path: &str) -> String {
    canonical_or_same(path).into_owned()
}

/// The text that stands for a path which a compiler has named, and which may be any bytes. Each byte
/// that is not UTF-8 becomes a NUL, which no path has, and the character with that byte's number.
pub fn path_from_bytes(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes).map(Cow::Borrowed).unwrap_or_else(|_| {
        let chunks = bytes.utf8_chunks().flat_map(|chunk| {
            let escapes = chunk.invalid().iter().flat_map(|&it| ['\0', char::from(it)]);
            chunk.valid().chars().chain(escapes)
        });
        Cow::Owned(chunks.collect())
    })
}

/// Undoes [`path_from_bytes`].
pub fn path_to_bytes(path: &str) -> Cow<'_, [u8]> {
    let Some((start, escaped)) = path.split_once('\0') else { return path.as_bytes().into() };
    let rest = escaped.split('\0').flat_map(|piece| {
        let mut chars = piece.chars();
        chars.next().map(|it| it as u8).into_iter().chain(chars.as_str().bytes())
    });
    start.bytes().chain(rest).collect()
}

pub(crate) fn canonical_or_same(path: &str) -> Cow<'_, str> {
    let (root, rest) = path.split_at(usize::from(path.starts_with('/')));
    let mut names = rest.trim_start_matches("../").as_bytes().split(|&byte| byte == b'/');
    if names.all(|name| !matches!(name, b"" | b"." | b"..")) {
        return path.into();
    }
    let mut names = Vec::new();
    for name in rest.split('/').filter(|name| !matches!(*name, "" | ".")) {
        if name != ".." || names.pop_if(|last| *last != "..").is_none() {
            names.push(name);
        }
    }
    if names.is_empty() && root.is_empty() {
        return ".".into();
    }
    [root, &names.join("/")].concat().into()
}
