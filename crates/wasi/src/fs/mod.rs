//! One attempt's file system: mounted trees, read lazily, under a layer of writes in memory.
//!
//! Both are in one table of nodes. A stored file or folder gets a node when it is first looked up,
//! and changes are made to that node. `paths` resolves paths, `folders` and `files` read and
//! write nodes, `names` changes which names lead to them, `times` dates them, and `capture` stores
//! what was written.

mod account;
mod capture;
mod files;
mod folders;
mod hard_links;
mod left_times;
mod names;
mod node;
mod observed;
mod origins;
mod pages;
mod paths;
mod times;

use std::{
    collections::BTreeSet,
    ops::{Index, IndexMut},
};

pub(crate) use account::MemoryAccount;
pub(crate) use capture::Capture;
pub(crate) use folders::DirEntry;
use kiln_format::times::PathKey;
pub(crate) use names::DEVICE_FOLDER;
pub(crate) use node::{FileData, FileType, FolderData, FsNode, FsNodeId, NodeData};
pub(crate) use pages::Pages;
pub use pages::Pieces;
pub(crate) use paths::{FinalSymlink, PathBase, ResolvedPath};
pub(crate) use times::Times;

use crate::{Halt, WasiHost};

/// The most that one step of a long read or write moves between checkpoints.
pub(crate) const STEP_BYTES: usize = 1 << 20;
pub(crate) const ROOT: FsNodeId = FsNodeId(0);

pub(crate) struct FileSystem {
    nodes: Vec<FsNode>,
    /// The indices in `nodes` that can be reused, because no name and no descriptor refers to them.
    free: Vec<FsNodeId>,
    /// How many files, folders and symlinks have been made. Each takes its inode from this.
    made_count: u64,
    origins: Vec<origins::Origin>,
    /// The entries of the mounts that have lost their first names.
    displaced: Vec<origins::OriginId>,
    hard_links: hard_links::HardLinks,
    /// The rows of the list of what the guest looked at, if that was asked for.
    observed: Option<BTreeSet<String>>,
    /// What has been stored as the result, if its times were asked for.
    left: Option<Vec<left_times::Left>>,
    pub(crate) account: MemoryAccount,
    pub(crate) times: Times,
}

impl FileSystem {
    pub(crate) fn new(times: Times) -> Self {
        let root = FsNode { links: 1, ..FsNode::new(PathKey::root(), FolderData::empty().into()) };
        Self {
            nodes: vec![root],
            free: Vec::new(),
            made_count: 0,
            origins: Vec::new(),
            displaced: Vec::new(),
            hard_links: Default::default(),
            observed: None,
            left: None,
            account: MemoryAccount::default(),
            times,
        }
    }

    /// Makes a node that has no name yet.
    pub(crate) fn make(
        &mut self,
        host: &mut impl WasiHost,
        body: NodeData,
    ) -> Result<FsNodeId, Halt> {
        self.made_count += 1;
        // No stored file has an empty name, so this cannot be the inode of one.
        let inode = PathKey(self.made_count).child("");
        let id = self.insert(host, FsNode { is_written: true, ..FsNode::new(inode, body) })?;
        self.touch(host, id);
        Ok(id)
    }

    fn insert(&mut self, host: &mut impl WasiHost, node: FsNode) -> Result<FsNodeId, Halt> {
        self.account.charge(host, node.size_bytes())?;
        if let Some(id) = self.free.pop() {
            self[id] = node;
            return Ok(id);
        }
        // The table never shrinks, and may be half empty.
        self.account.charge(host, 2 * size_of::<FsNode>() as u64)?;
        self.nodes.push(node);
        Ok(FsNodeId(self.nodes.len() - 1))
    }

    /// Counts a descriptor's reference to a node, which keeps it alive even once it has no name.
    pub(crate) fn open(&mut self, id: FsNodeId) {
        self[id].opens += 1;
    }

    pub(crate) fn close(&mut self, id: FsNodeId) {
        self[id].opens -= 1;
        self.free_if_unreachable(id);
    }

    /// Frees a node that has no name and no descriptor, so a deleted scratch file is never stored.
    /// A folder is always empty by the time that it is freed.
    fn free_if_unreachable(&mut self, id: FsNodeId) {
        if self[id].links == 0 && self[id].opens == 0 {
            let node = std::mem::replace(
                &mut self[id],
                FsNode::new(PathKey(0), NodeData::Symlink("".into())),
            );
            self.account.release(node.size_bytes());
            if let NodeData::Folder(folder) = node.body {
                self.account.remove_names(folder.names.len());
            }
            self.free.push(id);
        }
    }
}

impl Index<FsNodeId> for FileSystem {
    type Output = FsNode;

    fn index(&self, id: FsNodeId) -> &FsNode {
        &self.nodes[id.0]
    }
}

impl IndexMut<FsNodeId> for FileSystem {
    fn index_mut(&mut self, id: FsNodeId) -> &mut FsNode {
        &mut self.nodes[id.0]
    }
}
