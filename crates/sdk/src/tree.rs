//! Trees: folders of blobs.

use std::collections::BTreeMap;

use crate::{Blob, Error, Result, payload, sys};

/// A stored folder that never changes. Holding it grants all that is inside it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Tree {
    id: sys::ObjectId,
    len_bytes: u64,
}

payload::object!(Tree);

/// One name in a tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The name, or from [`Tree::walk`] the whole path.
    pub name: String,
    /// What it stands for.
    pub content: Content,
}

/// What a tree's entry stands for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Content {
    /// A file.
    File {
        /// Its bytes.
        blob: Blob,
        /// Whether it may be run.
        executable: bool,
    },
    /// Another tree.
    Folder(Tree),
    /// A link to this path. Kiln never follows it.
    Symlink(String),
}

impl Tree {
    /// Makes a tree from paths, with the folders that they imply. Needs `write`.
    pub fn from_paths(
        paths: impl IntoIterator<Item = (impl Into<String>, impl Into<Content>)>,
    ) -> Result<Self> {
        Self::build(
            paths.into_iter().map(|(path, content)| (path.into(), content.into())).collect(),
        )
    }

    fn build(paths: Vec<(String, Content)>) -> Result<Self> {
        let mut entries = Vec::new();
        let mut folders = BTreeMap::<String, Vec<_>>::new();
        for (path, content) in paths {
            match path.split_once('/') {
                Some((top, rest)) => {
                    folders.entry(top.into()).or_default().push((rest.into(), content));
                }
                None => entries.push(sys::Entry { name: path, content: content.into_raw() }),
            }
        }
        for (name, paths) in folders {
            let content = sys::Content::Folder(Self::build(paths)?.raw());
            entries.push(sys::Entry { name, content });
        }
        sys::make_tree(&entries).map(Self::from_raw).map_err(Error::data)
    }

    /// The total length of its files.
    pub fn size_bytes(&self) -> u64 {
        self.len_bytes
    }

    /// What is at `path`, found without listing the tree. Needs `read`.
    pub async fn get(&self, path: &str) -> Result<Option<Content>> {
        let entry = sys::lookup(self.id, path).map_err(Error::data)?;
        Ok(entry.map(|entry| Content::from_raw(entry.content)))
    }

    /// The file at `path`. Needs `read`.
    pub async fn file(&self, path: &str) -> Result<Blob> {
        match self.get(path).await? {
            Some(Content::File { blob, .. }) => Ok(blob),
            _ => Err(Error::data(format!("the tree has no file `{path}`"))),
        }
    }

    /// The folder at `path`. Needs `read`.
    pub async fn folder(&self, path: &str) -> Result<Self> {
        match self.get(path).await? {
            Some(Content::Folder(tree)) => Ok(tree),
            _ => Err(Error::data(format!("the tree has no folder `{path}`"))),
        }
    }

    /// Its own entries, in order of name. Needs `read`.
    pub async fn entries(&self) -> Result<Vec<Entry>> {
        let mut entries = Vec::<Entry>::new();
        loop {
            let after = entries.last().map(|entry| entry.name.as_str());
            let page = sys::entries(self.id, after).map_err(Error::data)?;
            if page.is_empty() {
                return Ok(entries);
            }
            entries.extend(page.into_iter().map(|sys::Entry { name, content }| Entry {
                name,
                content: Content::from_raw(content),
            }));
        }
    }

    /// Every entry at any depth, named by its path. A folder precedes its contents. Needs `read`.
    pub async fn walk(&self) -> Result<Vec<Entry>> {
        let mut found = Vec::new();
        let mut to_visit = self.entries().await?;
        to_visit.reverse();
        while let Some(entry) = to_visit.pop() {
            if let Content::Folder(folder) = entry.content {
                let inside = folder.entries().await?.into_iter().rev();
                to_visit.extend(inside.map(|inner| Entry {
                    name: format!("{}/{}", entry.name, inner.name),
                    ..inner
                }));
            }
            found.push(entry);
        }
        Ok(found)
    }

    /// Every file at any depth, in the order of [`walk`](Self::walk). Needs `read`.
    pub async fn files(&self) -> Result<impl Iterator<Item = Blob> + use<>> {
        Ok(self.walk().await?.into_iter().filter_map(|entry| match entry.content {
            Content::File { blob, .. } => Some(blob),
            Content::Folder(_) | Content::Symlink(_) => None,
        }))
    }
}

impl Content {
    pub(crate) fn from_raw(content: sys::Content) -> Self {
        let file = |blob, executable| Self::File { blob: Blob::from_raw(blob), executable };
        match content {
            sys::Content::File(blob) => file(blob, false),
            sys::Content::Executable(blob) => file(blob, true),
            sys::Content::Folder(tree) => Self::Folder(Tree::from_raw(tree)),
            sys::Content::Symlink(target) => Self::Symlink(target),
        }
    }

    pub(crate) fn into_raw(self) -> sys::Content {
        match self {
            Self::File { blob, executable: false } => sys::Content::File(blob.raw()),
            Self::File { blob, executable: true } => sys::Content::Executable(blob.raw()),
            Self::Folder(tree) => sys::Content::Folder(tree.raw()),
            Self::Symlink(target) => sys::Content::Symlink(target),
        }
    }
}

impl From<Blob> for Content {
    fn from(blob: Blob) -> Self {
        Self::File { blob, executable: false }
    }
}

impl From<Tree> for Content {
    fn from(tree: Tree) -> Self {
        Self::Folder(tree)
    }
}
