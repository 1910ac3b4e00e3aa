//! What a tree holds.

use std::sync::Arc;

use crate::{Object, ObjectKind};

/// Each folder above an object, from the nearest up, with the name in it that leads to the object.
pub type Ancestors<'a, 'b> = &'a mut dyn Iterator<Item = (&'b Object, &'b Arc<str>)>;

/// One name in a folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TreeEntry {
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

/// A blob becomes a file that is not executable.
impl From<Object> for Item {
    fn from(object: Object) -> Self {
        match object.handle.kind {
            ObjectKind::Blob => Self::File { object, executable: false },
            ObjectKind::Tree => Self::Folder(object),
        }
    }
}
