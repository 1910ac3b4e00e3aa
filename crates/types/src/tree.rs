//! What a tree holds.

use crate::Object;

/// One name in a folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// One component of a path: never empty, `.` or `..`, and without `/` or NUL.
    pub name: String,
    /// What it stands for.
    pub item: Item,
}

/// What a name stands for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// A blob.
    File {
        /// Its bytes.
        object: Object,
        /// Its executable bit.
        executable: bool,
    },
    /// Another tree.
    Folder(Object),
    /// A path, which Kiln itself never follows.
    Symlink(String),
}
