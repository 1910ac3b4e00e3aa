//! Gives each path one spelling.

use std::borrow::Cow;

/// `path` without empty names, `.`, or a `..` that follows a name. Like Ninja, it does not ask
/// whether that name is a symlink.
pub fn canonical(path: &str) -> String {
    canonical_or_same(path).into_owned()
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
