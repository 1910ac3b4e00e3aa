//! Keeps a mounted file's names together when a command changes it.
//!
//! The view shows such a file as one inode. But an overlay that has no privilege copies a file up
//! under only the name through which it is written. Copying all of them up at the start would read
//! them all, so a command runs again with those copied up that it turned out to change.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
};

use kiln_format::hard_links::{Row, path_key};
use kiln_observation::{ObjectId, Recorder};
use kiln_types::Item;

use crate::{Ending, Limit, Output, Source, SourceError};

/// Roughly what is kept for a path, beside its bytes.
const PATH_BYTES: u64 = 64;

/// A mounted file that has several names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkedFile {
    /// Where its table's paths start. This is empty, or ends with a `/`.
    pub(crate) folder: String,
    /// The key of its first name.
    pub(crate) first: String,
    pub(crate) table: ObjectId,
}

/// The files and folders that are copied up before a command starts. They count as written.
#[derive(Default)]
pub(crate) struct CopiedUp {
    files: BTreeMap<LinkedFile, Vec<String>>,
    folders: BTreeSet<String>,
    size_bytes: u64,
}

impl CopiedUp {
    pub(crate) fn paths(&self) -> Vec<Vec<String>> {
        self.files.values().cloned().collect()
    }

    pub(crate) fn folders(&self) -> Vec<String> {
        self.folders.iter().cloned().collect()
    }

    /// Adds the folders that a run lost in `helper/rename.rs`, and says whether it must be repeated.
    pub(crate) fn add_lost_folders(&mut self, output: &Output, limit_bytes: u64) -> bool {
        let known_count = self.folders.len();
        for path in &output.lost_folders {
            self.size_bytes += PATH_BYTES + path.len() as u64;
            self.folders.insert(path.clone());
        }
        self.folders.len() > known_count && self.size_bytes <= limit_bytes
    }

    /// Adds the files whose names a run may have parted, and says whether it must be repeated.
    pub(crate) async fn add_parted(
        &mut self,
        output: &mut Output,
        source: &dyn Source,
        limit_bytes: u64,
    ) -> Result<bool, SourceError> {
        let known_count = self.files.len();
        for file in parted(output) {
            if self.files.contains_key(&file) {
                continue;
            }
            let (mut next, mut paths) = (Some(file.first.clone()), Vec::new());
            while let Some(key) = next
                && let Some(path) =
                    text(&mut output.recorder, source, file.table, &path_key(&key)).await?
                && let path = format!("{}{path}", file.folder)
                && paths.last() < Some(&path)
            {
                self.size_bytes += PATH_BYTES + path.len() as u64;
                if self.size_bytes + output.recorder.size_bytes() as u64 > limit_bytes {
                    (output.ending, output.changes) =
                        (Ending::Exceeded(Limit::Memory), Default::default());
                    return Ok(false);
                }
                paths.push(path);
                let row = text(&mut output.recorder, source, file.table, &key).await?;
                next = row.and_then(|it| Row::parse(&it)?.next);
            }
            self.files.insert(file, paths);
        }
        Ok(self.files.len() > known_count)
    }
}

/// A name that is gone may have been written first, or moved, by itself or with a folder above it.
/// An overlay looks a name up before any of that.
fn parted(output: &Output) -> Vec<LinkedFile> {
    if output.linked_names.is_empty() {
        return Vec::new();
    }
    let changed: HashSet<_> = output.changes.list().iter().map(|it| Path::new(&it.path)).collect();
    let is_changed = |path: &String| Path::new(path).ancestors().any(|it| changed.contains(it));
    output.linked_names.iter().filter(|it| is_changed(&it.0)).map(|it| it.1.clone()).collect()
}

async fn text(
    recorder: &mut Recorder,
    source: &dyn Source,
    table: ObjectId,
    name: &str,
) -> Result<Option<String>, SourceError> {
    tokio::task::consume_budget().await;
    let item = source.lookup(recorder.granted(table).ok_or("a table was not found")?, name).await?;
    let row = recorder.add_child(table, name, item.clone());
    recorder.observe_entry(row);
    Ok(if let Some(Item::Symlink(target)) = item { Some(target) } else { None })
}

/// Makes one file in the overlay's upper layer of those of these paths that the view shows as one.
/// Process 1 calls it, in the command's root.
pub(crate) fn copy_up(paths: &[String]) {
    let mut firsts = HashMap::new();
    for path in paths.iter().map(|it| Path::new("/").join(it)) {
        let Some(file) = path.symlink_metadata().ok().filter(|it| it.is_file()) else { continue };
        let first = firsts.entry(file.ino()).or_insert_with(|| path.clone());
        if *first != path {
            // A failed read or a lack of memory ends the command by itself.
            _ = fs::remove_file(&path).and_then(|()| fs::hard_link(first, &path));
        }
    }
}
