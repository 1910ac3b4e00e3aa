//! A file, a folder or a symlink.

use std::{collections::BTreeMap, sync::Arc};

use kiln_format::times::PathKey;

use super::{Pages, hard_links::Tables, origins::OriginId};
use crate::{HostItem, ObjectId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FsNodeId(pub(super) usize);

pub(crate) struct FsNode {
    /// It derives from where the node first was, and never from its bytes. Clang treats two headers
    /// with the same inode as one file.
    pub(crate) inode: PathKey,
    /// How many names lead to it.
    pub(crate) links: u32,
    /// How many descriptors lead to it.
    pub(super) opens: u32,
    /// Whether the guest made it, changed its bytes, or gave it a further name.
    pub(super) is_written: bool,
    /// Where it first was, unless the guest made it.
    pub(super) origin: Option<OriginId>,
    /// Each is `None` while it is the time of what was stored.
    pub(crate) accessed_ns: Option<u64>,
    pub(crate) modified_ns: Option<u64>,
    /// Whether the guest gave that time.
    pub(crate) has_chosen_time: bool,
    /// The permissions that the guest gave it. They last as long as the attempt, except the executable bit.
    pub(super) chosen_mode: Option<u16>,
    pub(crate) body: NodeData,
}

pub(crate) enum NodeData {
    File { content: FileData, executable: bool },
    Folder(FolderData),
    Symlink(Arc<str>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileType {
    File,
    Folder,
    Symlink,
}

pub(crate) enum FileData {
    Stored(ObjectId),
    Written(Pages),
}

pub(crate) struct FolderData {
    /// The stored tree beneath this folder. It supplies the names that are not in `names`.
    pub(super) tree: Option<ObjectId>,
    /// Whether all of the tree's names are in `names` by now.
    pub(super) is_listed: bool,
    pub(super) names: BTreeMap<Arc<str>, NameBinding>,
    /// None for the root, and once the folder has been removed.
    pub(super) parent: Option<FsNodeId>,
    /// Whether it is a preopened folder, or above one. The C library sends every path that begins
    /// with a preopened folder's to that node, so it must stay where it is.
    pub(super) is_fixed: bool,
    pub(super) tables: Tables,
    /// Whether its tree has been asked for a table of hard links.
    pub(super) knows_own_table: bool,
}

/// What a folder knows about one name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum NameBinding {
    /// The name comes from the folder's stored tree.
    Stored(FsNodeId),
    /// The name is a mount point. It is in neither the stored tree nor the guest's output.
    Mounted(FsNodeId),
    /// Like `Mounted`, but nothing below it is output either.
    Scratch(FsNodeId),
    /// The guest created this name, or moved or linked something to it.
    Written(FsNodeId),
    /// Like `Written`, but the stored tree is known to lack the name, so removing it leaves nothing.
    Added(FsNodeId),
    /// The guest removed this name. The marker hides the name in the stored tree, like an overlay
    /// whiteout.
    Removed,
}

/// The memory that is charged for a name. It takes about 100 bytes in its folder, and several times
/// that while the folder is being stored.
pub(super) fn name_bytes(name: &str) -> u64 {
    768 + name.len() as u64
}

impl FsNode {
    pub(super) fn new(inode: PathKey, body: NodeData) -> Self {
        Self {
            inode,
            links: 0,
            opens: 0,
            is_written: false,
            origin: None,
            accessed_ns: None,
            modified_ns: None,
            has_chosen_time: false,
            chosen_mode: None,
            body,
        }
    }

    pub(crate) fn kind(&self) -> FileType {
        match self.body {
            NodeData::File { .. } => FileType::File,
            NodeData::Folder(_) => FileType::Folder,
            NodeData::Symlink(_) => FileType::Symlink,
        }
    }

    /// Its permissions. Until they are set, they are those of a native command's mounts.
    pub(crate) fn mode(&self) -> u16 {
        self.chosen_mode.unwrap_or(match self.body {
            NodeData::File { executable: false, .. } => 0o644,
            NodeData::File { executable: true, .. } | NodeData::Folder(_) => 0o755,
            NodeData::Symlink(_) => 0o777,
        })
    }

    pub(crate) fn set_mode(&mut self, mode: u16) {
        self.chosen_mode = Some(mode);
        if let NodeData::File { executable, .. } = &mut self.body {
            *executable = mode & 0o100 != 0;
        }
    }

    /// The memory that is charged for this node, besides its place in the table of nodes.
    pub(super) fn size_bytes(&self) -> u64 {
        match &self.body {
            NodeData::File { content: FileData::Written(pages), .. } => pages.size_bytes(),
            NodeData::File { content: FileData::Stored(_), .. } => 0,
            NodeData::Folder(folder) => folder.names.keys().map(|name| name_bytes(name)).sum(),
            NodeData::Symlink(target) => target.len() as u64,
        }
    }
}

impl NodeData {
    pub(crate) fn empty_file() -> Self {
        Self::File { content: FileData::Written(Pages::default()), executable: false }
    }
}

impl From<HostItem> for NodeData {
    fn from(item: HostItem) -> Self {
        match item {
            HostItem::File { blob, executable } => {
                Self::File { content: FileData::Stored(blob), executable }
            }
            HostItem::Folder(tree) => Self::Folder(FolderData {
                tree: Some(tree),
                is_listed: false,
                ..FolderData::empty()
            }),
            HostItem::Symlink(target) => Self::Symlink(target.into()),
        }
    }
}

impl From<FolderData> for NodeData {
    fn from(folder: FolderData) -> Self {
        Self::Folder(folder)
    }
}

impl FolderData {
    pub(crate) fn empty() -> Self {
        Self {
            tree: None,
            is_listed: true,
            names: BTreeMap::new(),
            parent: None,
            is_fixed: false,
            tables: Tables::default(),
            knows_own_table: false,
        }
    }
}

impl NameBinding {
    pub(super) fn node(self) -> Option<FsNodeId> {
        match self {
            Self::Stored(id)
            | Self::Mounted(id)
            | Self::Scratch(id)
            | Self::Written(id)
            | Self::Added(id) => Some(id),
            Self::Removed => None,
        }
    }
}
