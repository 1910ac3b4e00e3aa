//! Stores what a native command has left, as its result.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use kiln_command::CommandResult;
use kiln_format::hard_links::{self, TABLE, Table};
use kiln_native::{Change, ChangeKind, Changes, Output};
use kiln_sandbox::Host;
use kiln_types::{Failure, FailureKind, Item, Object, Payload, TreeEntry};

use super::{AttemptHost, NoResult};

/// The attempt can be stopped or preempted each time that it has stored this much.
const STEP_BYTES: usize = 1 << 20;

pub(super) async fn store(
    host: Arc<AttemptHost>,
    code: Option<u32>,
    output: Output,
    lists_links: bool,
) -> Result<Payload, NoResult> {
    let host = &*host;
    host.set_memory(output.usage.memory_bytes);
    let removed = output.changes.list().iter().filter(|it| it.kind == ChangeKind::Removed);
    let removed = String::from_iter(removed.flat_map(|it| [&it.path, "\0"]));
    let attributes_listed = attributes_listed(&output);
    let linked = linked_files(&output.changes);
    let (listed, tabled) = if lists_links { (linked, Vec::new()) } else { (Vec::new(), linked) };
    let mut result = CommandResult {
        code,
        stdout: store_bytes(host, output.stdout).await?,
        stderr: store_bytes(host, output.stderr).await?,
        files: store_tree(host, &output.changes, hard_links::tables(tabled)).await?,
        moves: None,
        compares_times: output.compares_times,
        removed: None,
        observed: None,
        hard_links: None,
        stdin_offset: output.stdin_offset,
        modes: None,
        has_empty_scratch: output.changes.scratch_sources().is_none(),
        scratch_sources: None,
        times: store_list(host, output.changes.times()).await?,
        edited: store_list(host, output.changes.edited()).await?,
        attributes_listed: store_list(host, &attributes_listed).await?,
        fifo: output.changes.fifo().map(String::from),
    };
    if !removed.is_empty() {
        result.removed = Some(store_bytes(host, removed.into()).await?);
    }
    if !listed.is_empty() {
        let list = String::from_iter(listed.iter().map(|paths| paths.join("\0") + "\0\0"));
        result.hard_links = Some(store_bytes(host, list.into()).await?);
    }
    let modes = String::from_iter(output.changes.modes().map(|(path, mode)| mode.row(path)));
    if !modes.is_empty() {
        result.modes = Some(store_bytes(host, modes.into()).await?);
    }
    if let Some(paths) = output.changes.scratch_sources() {
        result.scratch_sources = Some(store_bytes(host, paths.to_owned().into()).await?);
    }
    if let Some(observed) = output.observed {
        result.observed = Some(store_bytes(host, observed).await?);
    }
    if host.is_recording() {
        host.observed(output.recorder);
    }
    let (value, objects) = result.encode();
    Ok(Payload { value: value.into(), objects, tasks: Vec::new() })
}

/// The overlay asks for the attributes of all that it copies up. So this leaves out what has changed or leads to a
/// change, and what has been moved or removed.
fn attributes_listed(output: &Output) -> String {
    let (mut changed, mut removed) = (HashSet::new(), HashSet::new());
    for Change { path, kind } in output.changes.list() {
        changed.extend(Path::new(path).ancestors());
        removed.extend((*kind == ChangeKind::Removed).then_some(Path::new(path)));
    }
    let is_untouched =
        |path: &Path| !changed.contains(path) && !path.ancestors().any(|it| removed.contains(it));
    let listed = output.reached.attributes_listed.iter().filter(|it| is_untouched(Path::new(it)));
    listed.flat_map(|it| [it, "\0"]).collect()
}

fn linked_files(changes: &Changes) -> Vec<Vec<String>> {
    let mut files = BTreeMap::new();
    for Change { path, kind } in changes.list() {
        if let ChangeKind::HardLink(first) = kind {
            files.entry(first).or_insert_with(|| vec![first.clone()]).push(path.clone());
        }
    }
    files.into_values().collect()
}

/// Holes take no memory, so nothing else has bounded the files' lengths.
pub(super) fn check_size(output: &Output, limit_bytes: u64) -> Result<(), Failure> {
    let lengths = output.changes.list().iter().map(|change| match change.kind {
        ChangeKind::File { len_bytes, .. } => len_bytes,
        _ => 0,
    });
    let stream_bytes = (output.stdout.len() + output.stderr.len()) as u64;
    if lengths.fold(stream_bytes, u64::saturating_add) <= limit_bytes {
        return Ok(());
    }
    let message =
        format!("the command wrote over {limit_bytes} bytes; write less, or raise `writes`");
    Err(Failure::new(FailureKind::WriteLimit, message))
}

async fn store_tree(
    host: &AttemptHost,
    changes: &Changes,
    tables: BTreeMap<String, Table>,
) -> Result<Object, NoResult> {
    let mut tree = OpenFolders { host, tables, root: Vec::new(), inner: Vec::new() };
    let mut files = HashMap::<&str, Item>::new();
    for Change { path, kind } in changes.list() {
        let item = match kind {
            ChangeKind::Removed => continue,
            ChangeKind::Folder => {
                tree.enter(path).await?;
                continue;
            }
            &ChangeKind::File { len_bytes, executable } => {
                let object = store_file(host, changes, path, len_bytes).await?;
                files.entry(path).or_insert(Item::File { object, executable }).clone()
            }
            ChangeKind::HardLink(first) => files.get(&**first).cloned().ok_or(NoResult::Stopped)?,
            ChangeKind::Symlink(target) => {
                files.entry(path).or_insert(Item::Symlink(target.clone())).clone()
            }
        };
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
        tree.enter(folder).await?;
        tree.add(name, item);
    }
    tree.enter("").await?;
    tree.add_table().await?;
    Ok(host.make_tree(tree.root).await?)
}

/// The folders that lead to the latest change, each with its entries so far.
struct OpenFolders<'a> {
    host: &'a AttemptHost,
    /// The tables of hard links that are still to be stored, by their folders.
    tables: BTreeMap<String, Table>,
    root: Vec<TreeEntry>,
    inner: Vec<(&'a str, Vec<TreeEntry>)>,
}

impl<'a> OpenFolders<'a> {
    /// Stores the folders that do not lead to `path`, and opens those that do.
    async fn enter(&mut self, path: &'a str) -> Result<(), NoResult> {
        let names = path.split_terminator('/');
        let shared = self.inner.iter().zip(names.clone()).take_while(|(it, name)| it.0 == *name);
        let shared_count = shared.count();
        while self.inner.len() > shared_count {
            self.add_table().await?;
            let Some((name, entries)) = self.inner.pop() else { break };
            let folder = self.host.make_tree(entries).await?;
            self.add(name, Item::Folder(folder));
        }
        self.inner.extend(names.skip(shared_count).map(|name| (name, Vec::new())));
        Ok(())
    }

    /// Gives the innermost folder its table, if it has one.
    async fn add_table(&mut self) -> Result<(), NoResult> {
        let path = String::from_iter(self.inner.iter().flat_map(|it| [it.0, "/"]));
        if let Some(table) = self.tables.remove(&path) {
            let table = self.host.make_tree(hard_links::entries(table)).await?;
            self.add(TABLE, Item::Folder(table));
        }
        Ok(())
    }

    fn add(&mut self, name: &str, item: Item) {
        let entries = self.inner.last_mut().map_or(&mut self.root, |it| &mut it.1);
        entries.push(TreeEntry { name: name.into(), item });
    }
}

async fn store_file(
    host: &AttemptHost,
    changes: &Changes,
    path: &str,
    len_bytes: u64,
) -> Result<Object, NoResult> {
    let file = changes.open(path).map_err(unreadable)?;
    let piece = |start: u64| {
        let mut piece = vec![0; (len_bytes - start).min(STEP_BYTES as u64) as usize];
        file.read_exact_at(&mut piece, start).map(|()| piece.into())
    };
    store_pieces(host, (0..len_bytes).step_by(STEP_BYTES).map(piece)).await
}

async fn store_list(host: &AttemptHost, rows: &str) -> Result<Option<Object>, NoResult> {
    if rows.is_empty() {
        Ok(None)
    } else {
        store_bytes(host, rows.to_owned().into()).await.map(Some)
    }
}

async fn store_bytes(host: &AttemptHost, bytes: Bytes) -> Result<Object, NoResult> {
    let piece = |start| Ok(bytes.slice(start..bytes.len().min(start + STEP_BYTES)));
    store_pieces(host, (0..bytes.len()).step_by(STEP_BYTES).map(piece)).await
}

async fn store_pieces(
    host: &AttemptHost,
    pieces: impl Iterator<Item = io::Result<Bytes>>,
) -> Result<Object, NoResult> {
    let mut blob = host.create().await?;
    for piece in pieces {
        host.checkpoint().await?;
        blob.write(piece.map_err(unreadable)?).await?;
    }
    Ok(blob.finish().await?)
}

/// The files are in memory, so this is the machine's fault, and another may do better.
fn unreadable(error: io::Error) -> NoResult {
    tracing::warn!(%error, "cannot read what a native command wrote");
    NoResult::Stopped
}
