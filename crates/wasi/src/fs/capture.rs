//! Turns files and folders into stored objects. This is the only way in which a guest's writes
//! leave its file system.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use kiln_format::hard_links::{TABLE, Table, add_file};
use kiln_types::{Failure, FailureKind};

use super::{
    FileData, FileSystem, FsNodeId, NodeData, Pages, node::NameBinding, paths::MAX_PATH_BYTES,
};
use crate::{Errno, Halt, HostEntry, HostItem, ObjectId, Result, WasiHost};

/// Which of a folder's contents to store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Capture {
    /// What the guest made, changed or moved there, and the folders that lead to it.
    Changes,
    /// All that the guest would see there.
    Whole,
}

/// One frame of the explicit stack of folders that are being stored. Recursion would not do, since
/// a guest can nest folders deeper than the node's stack allows.
struct CaptureFrame {
    name: Arc<str>,
    path_bytes: usize,
    capture: Capture,
    /// The names that are still to be stored, in reverse order.
    to_visit: Vec<(Arc<str>, NameBinding)>,
    entries: Vec<HostEntry>,
    /// The files below it that have several names, by their nodes.
    linked: BTreeMap<usize, LinkedPaths>,
}

#[derive(Default)]
struct LinkedPaths {
    /// From the folder at which the capture began.
    paths: Vec<String>,
    /// How many of this folder's entries lead to the file.
    entry_count: usize,
}

impl CaptureFrame {
    fn add_linked(&mut self, file: usize, mut paths: Vec<String>) {
        let linked = self.linked.entry(file).or_default();
        if linked.paths.len() < paths.len() {
            std::mem::swap(&mut linked.paths, &mut paths);
        }
        linked.paths.extend(paths);
        linked.entry_count += 1;
    }

    async fn store(&mut self, host: &mut impl WasiHost) -> Result<ObjectId, Halt> {
        let (mut entries, mut table) = (std::mem::take(&mut self.entries), Table::new());
        for linked in self.linked.values_mut().filter(|it| it.entry_count > 1) {
            host.checkpoint().await?;
            linked.paths.sort_unstable();
            add_file(&mut table, linked.paths.iter().map(|it| &it[self.path_bytes..]));
        }
        if !table.is_empty() {
            let row = |(name, to)| HostEntry { name, item: HostItem::Symlink(to) };
            let item =
                HostItem::Folder(host.make_tree(table.into_iter().map(row).collect()).await?);
            let index = entries.partition_point(|it| *it.name < *TABLE);
            entries.insert(index, HostEntry { name: TABLE.into(), item });
        }
        host.make_tree(entries).await
    }
}

impl FileSystem {
    pub(crate) async fn capture_file(
        &self,
        host: &mut impl WasiHost,
        id: FsNodeId,
    ) -> Result<ObjectId> {
        match &self[id].body {
            NodeData::File { content: FileData::Stored(blob), .. } => Ok(*blob),
            NodeData::File { content: FileData::Written(pages), .. } => {
                Ok(host.make_blob(pages.pieces()).await?)
            }
            _ => Err(Errno::Isdir.into()),
        }
    }

    /// Also adds to `moves`, if that is given, the stored entries that have another name by now.
    pub(crate) async fn capture_folder(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        capture: Capture,
        mut moves: Option<&mut Pages>,
    ) -> Result<ObjectId> {
        if let Some(tree) = self.untouched_tree(id).filter(|_| capture == Capture::Whole) {
            return Ok(tree);
        }
        let mut visit = self.visit(host, id, "".into(), 0, capture).await?;
        let mut ancestors: Vec<CaptureFrame> = Vec::new();
        // A file with many names is hashed once.
        let mut blobs = HashMap::new();
        loop {
            host.checkpoint().await?;
            let Some((name, known)) = visit.to_visit.pop() else {
                let Some(parent) = ancestors.pop() else {
                    return Ok(visit.store(host).await?);
                };
                let mut done = std::mem::replace(&mut visit, parent);
                if done.capture == Capture::Whole || !done.entries.is_empty() {
                    let item = HostItem::Folder(done.store(host).await?);
                    done.linked.into_iter().for_each(|(file, it)| visit.add_linked(file, it.paths));
                    visit.entries.push(HostEntry { name: done.name.to_string(), item });
                }
                continue;
            };
            let Some((id, capture)) = self.wanted(known, visit.capture) else { continue };
            let path =
                || ancestors.iter().chain([&visit]).skip(1).map(|it| &*it.name).chain([&*name]);
            if capture == Capture::Whole {
                let path = self.note(host, (id, known), path(), moves.as_deref_mut())?;
                path.into_iter().for_each(|path| visit.add_linked(id.0, vec![path]));
            } else if self[id].modified_ns.is_some() {
                // A folder's new time is listed, whether or not the folder is in the result.
                self.note_left(host, (id, known), path())?;
            }
            let tree = self.untouched_tree(id).filter(|_| !self.may_link_outside(id));
            let item = match (&self[id].body, tree) {
                (NodeData::Folder(_), None) => {
                    let path_bytes = visit.path_bytes + name.len() + 1;
                    let inner = self.visit(host, id, name, path_bytes, capture).await?;
                    ancestors.push(std::mem::replace(&mut visit, inner));
                    continue;
                }
                _ if capture == Capture::Changes => continue,
                (NodeData::Folder(_), Some(tree)) => HostItem::Folder(tree),
                (NodeData::Symlink(target), _) => HostItem::Symlink(target.to_string()),
                (&NodeData::File { executable, .. }, _) => {
                    let blob = match blobs.get(&id.0) {
                        Some(&blob) => blob,
                        None => self.capture_file(host, id).await?,
                    };
                    blobs.insert(id.0, blob);
                    HostItem::File { blob, executable }
                }
            };
            visit.entries.push(HostEntry { name: name.to_string(), item });
        }
    }

    /// Notes a move, and returns the path if it is one of a file's several names.
    fn note<'a>(
        &mut self,
        host: &mut impl WasiHost,
        (id, name): (FsNodeId, NameBinding),
        path: impl Iterator<Item = &'a str> + Clone,
        moves: Option<&mut Pages>,
    ) -> Result<Option<String>, Halt> {
        self.note_left(host, (id, name), path.clone())?;
        if let (NameBinding::Written(_) | NameBinding::Added(_), Some(moves)) = (name, moves) {
            self.note_move(host, id, path.clone(), moves)?;
        }
        if self[id].links < 2 || matches!(self[id].body, NodeData::Folder(_)) {
            return Ok(None);
        }
        let path = Vec::from_iter(path).join("/");
        self.account.charge(host, 3 * path.len() as u64)?;
        Ok(Some(path))
    }

    /// The node that a name leads to, and how much of it to store.
    fn wanted(&self, name: NameBinding, of_folder: Capture) -> Option<(FsNodeId, Capture)> {
        match name {
            NameBinding::Scratch(id) if of_folder == Capture::Whole && !self.is_unused(id) => {
                Some((id, Capture::Whole))
            }
            NameBinding::Removed | NameBinding::Scratch(_) => None,
            NameBinding::Written(id) | NameBinding::Added(id) => Some((id, Capture::Whole)),
            NameBinding::Stored(id) | NameBinding::Mounted(id) if self.is_changed(id) => {
                Some((id, Capture::Whole))
            }
            NameBinding::Stored(id) | NameBinding::Mounted(id) => Some((id, of_folder)),
        }
    }

    /// A folder's tree, if the guest has never looked inside it.
    fn untouched_tree(&self, id: FsNodeId) -> Option<ObjectId> {
        self.folder(id).ok().filter(|it| it.names.is_empty() && !it.is_listed)?.tree
    }

    async fn visit(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        name: Arc<str>,
        path_bytes: usize,
        capture: Capture,
    ) -> Result<CaptureFrame> {
        if path_bytes > MAX_PATH_BYTES {
            let message =
                format!("the task left a folder whose path is over {MAX_PATH_BYTES} bytes");
            return Err(Halt::from(Failure::new(FailureKind::Misuse, message)).into());
        }
        if capture == Capture::Whole {
            self.load(host, id).await?;
        }
        let names = self.folder(id)?.names.iter().rev();
        let to_visit = names.map(|(name, known)| (name.clone(), *known)).collect();
        Ok(CaptureFrame {
            name,
            path_bytes,
            capture,
            to_visit,
            entries: Vec::new(),
            linked: BTreeMap::new(),
        })
    }
}
