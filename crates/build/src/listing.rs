//! What a listing of a folder tells of each thing in it.

use std::ops::Deref;

use rustix::fs::FileType;
use serde::{Deserialize, Serialize};

/// It can be used as its name, by which it is also sorted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    /// Programs that walk folders go by this, and look no closer.
    kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Kind {
    Folder,
    Symlink,
    Other,
}

impl Entry {
    pub fn new(name: &str, mode: u32) -> Self {
        let kind = FileType::from_raw_mode(mode);
        Self { name: name.into(), kind: Kind::new(kind.is_dir(), kind.is_symlink()) }
    }

    /// `None` if it is gone, or its name is not UTF-8.
    pub fn of(entry: &std::fs::DirEntry) -> Option<Self> {
        let (name, kind) = (entry.file_name().into_string().ok()?, entry.file_type().ok()?);
        Some(Self { name, kind: Kind::new(kind.is_dir(), kind.is_symlink()) })
    }
}

impl Kind {
    fn new(is_folder: bool, is_symlink: bool) -> Self {
        match (is_folder, is_symlink) {
            (true, _) => Self::Folder,
            (_, true) => Self::Symlink,
            _ => Self::Other,
        }
    }
}

impl Deref for Entry {
    type Target = str;

    fn deref(&self) -> &str {
        &self.name
    }
}
