//! The inputs that are put in the overlay's upper layer before a command starts.
//!
//! An overlay that has no privilege behaves as Linux does only for what is in that layer. Copying all
//! inputs up would read them all, so a command runs again with those that it turned out to need there.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    os::{fd::BorrowedFd, unix::fs::MetadataExt},
    path::Path,
};

use kiln_format::hard_links::{Row, path_key};
use kiln_observation::{ObjectId, Recorder};
use kiln_types::Item;
use rustix::fs::{OFlags, XattrFlags, fsetxattr};

use crate::{Ending, Limit, Output, Source, SourceError, protocol::Need};

/// Roughly what is kept for a path, beside its bytes.
const PATH_BYTES: u64 = 64;
/// An attribute of the files that process 1 has copied up. An overlay hides those with this prefix.
pub(crate) const MARK: &str = "user.overlay.kiln-input";

/// A mounted file that has several names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkedFile {
    /// Where its table's paths start. This is empty, or ends with a `/`.
    pub(crate) folder: String,
    /// The key of its first name.
    pub(crate) first: String,
    pub(crate) table: ObjectId,
}

/// An input that must be copied up before a command may change it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fragile {
    /// An overlay would copy it up under only the name through which it is written.
    Linked(LinkedFile),
    /// The path of a file that is mapped for reading. The mapping would keep the old bytes.
    Mapped(String),
    /// The path of a folder that is renamed. That would take many steps, and make it another folder.
    Folder(String),
    /// This is no input, but is likewise found by one run and mended in the next.
    Sandbox(Need),
}

/// The files and folders that are copied up before a command starts. They count as written.
#[derive(Default)]
pub(crate) struct CopiedUp {
    /// Each with its paths.
    inputs: BTreeMap<Fragile, Vec<String>>,
    size_bytes: u64,
}

impl CopiedUp {
    pub(crate) fn has(&self, input: &Fragile) -> bool {
        self.inputs.contains_key(input)
    }

    pub(crate) fn files(&self) -> Vec<Vec<String>> {
        let files =
            self.inputs.iter().filter(|it| matches!(it.0, Fragile::Linked(_) | Fragile::Mapped(_)));
        files.map(|it| it.1.clone()).collect()
    }

    pub(crate) fn folders(&self) -> Vec<String> {
        let folders = self.inputs.iter().filter(|it| matches!(it.0, Fragile::Folder(_)));
        folders.flat_map(|it| it.1.clone()).collect()
    }

    /// Adds the inputs that spoiled a run, and says whether it must be repeated.
    pub(crate) async fn add_spoiled(
        &mut self,
        output: &mut Output,
        source: &dyn Source,
        limit_bytes: u64,
    ) -> Result<bool, SourceError> {
        let known_count = self.inputs.len();
        for input in std::mem::take(&mut output.spoiled) {
            let paths = match &input {
                Fragile::Linked(file) => {
                    names(file, &mut output.recorder, source, limit_bytes).await?
                }
                Fragile::Mapped(path) | Fragile::Folder(path) => vec![path.clone()],
                Fragile::Sandbox(_) => Vec::new(),
            };
            self.size_bytes += paths.iter().map(|it| PATH_BYTES + it.len() as u64).sum::<u64>();
            if self.size_bytes + output.recorder.size_bytes() as u64 > limit_bytes {
                (output.ending, output.changes) =
                    (Ending::Exceeded(Limit::Memory), Default::default());
                return Ok(false);
            }
            self.inputs.insert(input, paths);
        }
        Ok(self.inputs.len() > known_count)
    }
}

/// A file's paths. It stops once they and the recorder are over the limit.
async fn names(
    file: &LinkedFile,
    recorder: &mut Recorder,
    source: &dyn Source,
    limit_bytes: u64,
) -> Result<Vec<String>, SourceError> {
    let (mut next, mut paths, mut size_bytes) = (Some(file.first.clone()), Vec::new(), 0);
    while size_bytes + recorder.size_bytes() as u64 <= limit_bytes
        && let Some(key) = next
        && let Some(path) = text(recorder, source, file.table, &path_key(&key)).await?
        && let path = format!("{}{path}", file.folder)
        && paths.last() < Some(&path)
    {
        size_bytes += PATH_BYTES + path.len() as u64;
        paths.push(path);
        let row = text(recorder, source, file.table, &key).await?;
        next = row.and_then(|it| Row::parse(&it)?.next);
    }
    Ok(paths)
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
pub(crate) fn copy_up(paths: &[String], upper: BorrowedFd) {
    let mut firsts = HashMap::new();
    for path in paths.iter().map(|it| Path::new("/").join(it)) {
        let Some(file) = path.symlink_metadata().ok().filter(|it| it.is_file()) else { continue };
        let first = firsts.entry(file.ino()).or_insert_with(|| path.clone());
        // A failed read or a lack of memory ends the command by itself.
        _ = match *first == path {
            true => {
                fs::set_permissions(&path, file.permissions()).and_then(|()| mark(upper, &path))
            }
            false => fs::remove_file(&path).and_then(|()| link(first, &path)),
        };
    }
}

fn mark(upper: BorrowedFd, path: &Path) -> std::io::Result<()> {
    let file =
        crate::changes::open(upper, path.strip_prefix("/").unwrap_or(path), OFlags::empty())?;
    Ok(fsetxattr(file, MARK, b"", XattrFlags::empty())?)
}

fn link(old: &Path, new: &Path) -> std::io::Result<()> {
    let [(from, old), (to, new)] = [old, new].map(crate::helper::shared_memory::bypass);
    Ok(rustix::fs::linkat(from, old, to, new, rustix::fs::AtFlags::empty())?)
}
