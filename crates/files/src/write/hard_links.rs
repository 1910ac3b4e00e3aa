//! Reads which names of a stored tree are one file.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use kiln_format::hard_links::{TABLE, Table, files_in};
use kiln_types::{Item, Object};

use super::Wanted;
use crate::{LocalFiles, Result};

/// A file that has several names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkedFile {
    number: usize,
    pub name_count: usize,
}

/// The file that each linked path stands for.
#[derive(Default)]
pub struct LinkedPaths(HashMap<PathBuf, LinkedFile>);

impl LinkedPaths {
    /// Folders must be added from the outside in, since an outer table has more of a file's names.
    pub fn add(&mut self, folder: &Path, files: Vec<Vec<String>>) {
        for paths in files {
            let file = LinkedFile { number: self.0.len(), name_count: paths.len() };
            paths.iter().for_each(|path| _ = self.0.entry(folder.join(path)).or_insert(file));
        }
    }

    pub fn file_at(&self, path: &Path) -> Option<LinkedFile> {
        self.0.get(path).copied()
    }
}

impl LocalFiles {
    /// The paths of each file that can be reached through several of a folder's entries. They come from
    /// the cluster, so they may be anything.
    pub async fn hard_links(&self, folder: &Object) -> Result<Vec<Vec<String>>> {
        let found = self.store.lookup(folder, TABLE).await?;
        let Some(Item::Folder(table)) = found.map(|it| it.item) else { return Ok(Vec::new()) };
        let rows = self.entries(&table).await?.into_iter().filter_map(|row| match row {
            (name, Wanted::Item(Item::Symlink(to))) => Some((name.into_string().ok()?, to)),
            _ => None,
        });
        let owned = |paths: Vec<&str>| paths.into_iter().map(String::from).collect();
        Ok(files_in(&Table::from_iter(rows)).map(owned).collect())
    }
}

/// Those of `paths` whose files have names that are not among them. Replacing one would part it from those.
pub fn linked_elsewhere<P: AsRef<Path>>(paths: impl Iterator<Item = P>) -> Vec<P> {
    use std::os::unix::fs::MetadataExt;
    let mut files = std::collections::BTreeMap::<_, Vec<P>>::new();
    for path in paths {
        if let Some(it) =
            path.as_ref().symlink_metadata().ok().filter(|it| it.is_file() && it.nlink() > 1)
        {
            files.entry((it.dev(), it.ino(), it.nlink())).or_default().push(path);
        }
    }
    files
        .into_iter()
        .filter(|((.., count), names)| (names.len() as u64) < *count)
        .flat_map(|it| it.1)
        .collect()
}
