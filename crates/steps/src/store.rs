//! How stored files and folders are reached.

use std::rc::Rc;

use crate::Result;

/// A [`Store`]'s number for a file's content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlobId(pub usize);

/// A [`Store`]'s number for a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TreeId(pub usize);

/// What a name in a folder stands for.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Item {
    File { blob: BlobId, executable: bool },
    Folder(TreeId),
    Symlink(Rc<str>),
}

/// Reads and makes objects.
pub trait Store {
    /// A folder's entries, in order of name, with its [`HARD_LINKS`](crate::HARD_LINKS).
    fn list(&self, tree: TreeId) -> Result<Vec<(String, Item)>>;
    /// Makes a folder.
    fn make_tree(&self, entries: Vec<(&str, Item)>) -> Result<TreeId>;
    /// Makes a file's content.
    fn make_blob(&self, bytes: &[u8]) -> Result<BlobId>;
}
