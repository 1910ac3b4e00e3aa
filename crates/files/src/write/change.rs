//! What is to change at one path, and what may be there for that to happen.

use std::{
    ffi::{OsStr, OsString},
    fmt, io,
    path::{Path, PathBuf},
};

use kiln_types::{Handle, Item};
use rustix::fs::{FileType, Stat};

use super::access::Access;
use crate::{
    folder::Folder,
    local::{Verdict, handle_of},
};

/// What is at a path. It says nothing of what is inside a folder.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Content {
    /// The path is free.
    Nothing,
    /// A folder.
    Folder,
    /// A symlink with this target.
    Symlink(OsString),
    /// A file with these bytes.
    File(Handle),
    /// Something that no tree can hold, or that cannot be read.
    Other,
}

/// What a change may replace or remove.
#[derive(Clone, Debug, PartialEq)]
pub enum Found {
    /// Only this, which the command was shown. It may be the only copy.
    Shown(Content),
    /// Any file or symlink. A [`DownloadGuard`](super::DownloadGuard) sees that none is lost.
    AnyFile,
    /// Anything, with all that is in it.
    Anything,
}

/// What is to change at one path.
#[derive(Clone, Debug)]
pub struct Change {
    /// What may be there.
    pub found: Found,
    /// What is to be there. All that is in a folder that is to go needs a change of its own.
    pub left: Content,
    /// Where that is, from the staging folder. Without this, a folder is made empty, and a file
    /// stays as it is.
    pub staged: Option<PathBuf>,
    /// Who may use it.
    pub access: Access,
}

/// Why nothing was changed.
#[derive(Debug)]
pub enum Refusal {
    /// What is at this path is not what the command found.
    Changed(PathBuf),
    /// Another program has this file open for writing, and would go on writing to the old one.
    InUse(PathBuf),
    /// This error names the path.
    Failed(io::Error),
}

impl Content {
    /// What has this name in `folder`.
    pub(super) fn of(folder: &Folder, name: &OsStr) -> Self {
        let content = folder.type_of(name).ok().and_then(|kind| match kind {
            None => Some(Self::Nothing),
            Some(FileType::Directory) => Some(Self::Folder),
            Some(FileType::Symlink) => folder.link_target(name).ok()?.map(Self::Symlink),
            Some(FileType::RegularFile) => {
                let (handle, verdict) = handle_of(folder, name.as_ref(), None).ok()?;
                (verdict != Verdict::Torn).then_some(Self::File(handle))
            }
            Some(_) => None,
        });
        content.unwrap_or(Self::Other)
    }

    pub(super) fn at(root: &Folder, path: &Path) -> Self {
        match root.locate(path) {
            Ok((folder, name)) => Self::of(&folder, name),
            Err(error) if leads_nowhere(&error) => Self::Nothing,
            Err(_) => Self::Other,
        }
    }
}

impl From<&Item> for Content {
    fn from(item: &Item) -> Self {
        match item {
            Item::File { object, .. } => Self::File(object.handle),
            Item::Folder(_) => Self::Folder,
            Item::Symlink(target) => Self::Symlink(target.into()),
        }
    }
}

/// What stands for a symlink where a file has the hash in its handle.
pub fn hash_of_symlink(target: &OsStr) -> [u8; 32] {
    blake3::derive_key("kiln symlink's target", target.as_encoded_bytes())
}

/// Whether a path failed because a folder on its way is missing, or is no folder.
pub fn leads_nowhere(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

pub fn stat_at(root: &Folder, path: &Path) -> io::Result<Option<Stat>> {
    match root.locate(path) {
        Ok((folder, name)) => folder.stat(name),
        Err(error) if leads_nowhere(&error) => Ok(None),
        Err(error) => Err(error),
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (path, why) = match self {
            Self::Changed(path) => (path, "was changed while the command ran"),
            Self::InUse(path) => (path, "is open for writing in another program"),
            Self::Failed(error) => return error.fmt(f),
        };
        write!(f, "{} {why}, so nothing was written; run the command again", path.display())
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        Self::Failed(error)
    }
}

impl From<Refusal> for io::Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Failed(error) => error,
            other => Self::other(other.to_string()),
        }
    }
}
