//! Trees: folders of blobs.

use std::collections::BTreeMap;

use crate::{Blob, Error, Object, Result, overlap, payload, sys};

/// How many entries the host lists at a time.
const PAGE_LEN: usize = 1024;
/// A file with a longer path could be neither looked up nor written to a disk.
pub(crate) const MAX_PATH_BYTES: usize = 4095;
/// Listings leave out a folder of this name, if it is a table of hard links.
const HARD_LINKS: &str = ".kiln-hard-links";

/// A stored folder that never changes. Holding it grants all that is inside it.
#[derive(Clone, Copy)]
pub struct Tree {
    id: sys::ObjectId,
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
            if path.len() > MAX_PATH_BYTES {
                return Err(Error::data("a path in a tree may take 4,095 bytes".into()));
            }
            match path.split_once('/') {
                Some((top, rest)) => {
                    folders.entry(top.into()).or_default().push((rest.into(), content));
                }
                None => entries.push((path, content)),
            }
        }
        for (name, paths) in folders {
            entries.push((name, Content::Folder(Self::build(paths)?)));
        }
        for (name, content) in &entries {
            if name == HARD_LINKS && matches!(content, Content::Folder(it) if it.size_bytes() == 0)
            {
                let why = "a folder called `.kiln-hard-links` could be taken for Kiln's own";
                return Err(Error::data(why.into()));
            }
        }
        Self::from_entries_and_table(entries)
    }

    /// Makes one folder, whose entries may include a table of hard links. It is for Kiln's own guests.
    #[doc(hidden)]
    pub fn from_entries_and_table(entries: Vec<(String, Content)>) -> Result<Self> {
        let raw = |(name, content): (_, Content)| sys::Entry { name, content: content.into_raw() };
        let entries = Vec::from_iter(entries.into_iter().map(raw));
        sys::make_tree(&entries).map(Self::from_raw).map_err(Error::data)
    }

    /// The total length of its files. Nearly any edit changes it, and a cached task then runs again.
    pub fn size_bytes(&self) -> u64 {
        sys::length(self.id, u64::MAX)
    }

    /// What is at `path`, found without listing the tree. Needs `read`.
    pub async fn get(&self, path: &str) -> Result<Option<Content>> {
        overlap::yield_before_read(|| sys::prefetch_path(self.id, path)).await;
        Ok(sys::lookup(self.id, path).map_err(Error::data)?.map(Content::from_raw))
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
            let is_last = page.len() < PAGE_LEN;
            entries.extend(page.into_iter().map(|sys::Entry { name, content }| Entry {
                name,
                content: Content::from_raw(content),
            }));
            if is_last {
                return Ok(entries);
            }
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
                    name: [&entry.name, "/", &inner.name].concat(),
                    ..inner
                }));
            }
            found.push(entry);
        }
        Ok(found)
    }

    /// Every file at any depth, in the order of [`walk`](Self::walk). Needs `read`.
    pub async fn files(&self) -> Result<impl Iterator<Item = Blob> + use<>> {
        let mut files = Vec::new();
        let mut to_visit = vec![Content::Folder(*self)];
        while let Some(content) = to_visit.pop() {
            match content {
                Content::File { blob, .. } => files.push(blob),
                Content::Folder(folder) => {
                    to_visit.extend(folder.entries().await?.into_iter().rev().map(|it| it.content));
                }
                Content::Symlink(_) => {}
            }
        }
        Ok(files.into_iter())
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
            Self::File { blob, executable: false } => sys::Content::File(blob.id()),
            Self::File { blob, executable: true } => sys::Content::Executable(blob.id()),
            Self::Folder(tree) => sys::Content::Folder(tree.id),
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

#[test]
fn a_path_that_is_too_long_to_fetch_is_refused() {
    let is_made = |name: &str| {
        let path = "folder/".repeat(584) + name;
        crate::testing::run(async move { Tree::from_paths([(path, Blob::from_bytes(b"")?)]) })
            .is_ok()
    };
    assert!(is_made("seven.c") && !is_made("eighth.c"));
}
