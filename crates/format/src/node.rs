//! The inner nodes of blobs and trees, and the links between them.

use kiln_types::{Handle, ObjectKind, PackId};
use serde::{Deserialize, Serialize};

use crate::{FormatError, Hash, MAX_CHUNK_BYTES, RecordKind, chunker::MIN_CUT_BYTES};

/// The most children or entries in one node.
pub(crate) const MAX_FAN_OUT: usize = 64;
/// The fewest in a node that is not the last of its level.
pub(crate) const MIN_FAN_OUT: usize = 16;

/// More than any object can need. Levels fall on the way down, so this bounds every walk.
const MAX_LEVEL: u8 = 20;

const MAX_NAME_BYTES: usize = 255;
pub(crate) const MAX_SYMLINK_BYTES: usize = 4095;

/// A reference to a child, as its parent's hash covers it: the child's hash and length, without its
/// location.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    /// The child's hash.
    pub hash: Hash,
    /// All the file bytes under it.
    pub len_bytes: u64,
}

/// What a name in a folder stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum EntryTarget {
    File { root: Part, executable: bool },
    Folder(Part),
    Symlink(String),
}

/// One name in a folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderEntry {
    /// One component of a path.
    pub name: String,
    /// What it stands for.
    pub target: EntryTarget,
}

/// What a node's hash covers. Its encoding starts with its kind, and includes every length.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum MerkleNode {
    /// Consecutive parts of a blob. At level 1 they are chunks.
    Blob { level: u8, parts: Vec<Part> },
    /// Consecutive names of a folder, in byte order. This is a tree's level 1.
    Leaf(Vec<FolderEntry>),
    /// Consecutive parts of a large folder, each with its first name.
    Branch { level: u8, parts: Vec<(String, Part)> },
}

/// What kind of record a link must lead to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LinkShape {
    /// Part of a blob, or of a tree.
    pub kind: ObjectKind,
    /// Its height in the Merkle tree, where chunks are level 0. It is `None` for a root that is not
    /// a chunk, since a handle does not give the level.
    pub level: Option<u8>,
}

/// All that is needed to fetch and check one chunk or node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    /// Its hash and length.
    pub part: Part,
    /// What it must be.
    pub shape: LinkShape,
    /// Where it is.
    pub pack: PackId,
}

/// A node, with the pack that each child is in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkedNode {
    pub(crate) node: MerkleNode,
    /// The pack of each part or entry. The value for a symlink is unused.
    pub(crate) packs: Vec<PackId>,
}

impl Link {
    /// The root of the object that `handle` names.
    pub fn root(handle: Handle, pack: PackId) -> Self {
        let Handle { kind, len_bytes, hash } = handle;
        let is_chunk = kind == ObjectKind::Blob && len_bytes <= MAX_CHUNK_BYTES as u64;
        let shape = LinkShape { kind, level: is_chunk.then_some(0) };
        Self { part: Part { hash, len_bytes }, shape, pack }
    }

    /// The handle of the object whose root this is.
    pub fn handle(&self) -> Handle {
        Handle { kind: self.shape.kind, len_bytes: self.part.len_bytes, hash: self.part.hash }
    }

    /// What sort of record is at the far end.
    pub fn record_kind(&self) -> RecordKind {
        if self.shape.level == Some(0) { RecordKind::Chunk } else { RecordKind::Node }
    }

    /// Checks that `linked`, which has the right hash, is also what this link says it is.
    pub fn admit(&self, linked: &LinkedNode) -> Result<(), FormatError> {
        let node = &linked.node;
        let fits = node.kind() == self.shape.kind
            && self.shape.level.is_none_or(|level| level == node.level())
            && node.len_bytes() == Some(self.part.len_bytes);
        fits.then_some(()).ok_or(FormatError::Malformed("a node is not what its parent says"))
    }
}

impl LinkedNode {
    /// The node.
    pub fn node(&self) -> &MerkleNode {
        &self.node
    }

    /// The link to the child at `index`. A symlink has none.
    pub fn child(&self, index: usize) -> Option<Link> {
        let pack = *self.packs.get(index)?;
        let root =
            |kind, Part { hash, len_bytes }| Link::root(Handle { kind, len_bytes, hash }, pack);
        let shape = LinkShape { kind: self.node.kind(), level: self.node.level().checked_sub(1) };
        match &self.node {
            MerkleNode::Blob { parts, .. } => Some(Link { part: *parts.get(index)?, shape, pack }),
            MerkleNode::Branch { parts, .. } => {
                Some(Link { part: parts.get(index)?.1, shape, pack })
            }
            MerkleNode::Leaf(entries) => match entries.get(index)?.target {
                EntryTarget::File { root: part, .. } => Some(root(ObjectKind::Blob, part)),
                EntryTarget::Folder(part) => Some(root(ObjectKind::Tree, part)),
                EntryTarget::Symlink(_) => None,
            },
        }
    }

    /// The links to all its children, in order.
    pub fn children(&self) -> impl Iterator<Item = Link> {
        (0..self.packs.len()).filter_map(|index| self.child(index))
    }
}

impl MerkleNode {
    /// Whether it is part of a blob or of a tree.
    pub fn kind(&self) -> ObjectKind {
        if matches!(self, Self::Blob { .. }) { ObjectKind::Blob } else { ObjectKind::Tree }
    }

    /// How far above the chunks or names it is.
    pub fn level(&self) -> u8 {
        match self {
            Self::Blob { level, .. } | Self::Branch { level, .. } => *level,
            Self::Leaf(_) => 1,
        }
    }

    /// What each of its entries or parts leads to. A symlink leads to nothing.
    pub fn parts(&self) -> impl Iterator<Item = Option<&Part>> {
        (0..self.fan_out()).map(move |index| match self {
            Self::Blob { parts, .. } => Some(&parts[index]),
            Self::Leaf(entries) => entries[index].part(),
            Self::Branch { parts, .. } => Some(&parts[index].1),
        })
    }

    pub(crate) fn fan_out(&self) -> usize {
        match self {
            Self::Blob { parts, .. } => parts.len(),
            Self::Leaf(entries) => entries.len(),
            Self::Branch { parts, .. } => parts.len(),
        }
    }

    /// `None` if the total overflows.
    pub(crate) fn len_bytes(&self) -> Option<u64> {
        let add = |sum: u64, part: &Part| sum.checked_add(part.len_bytes);
        match self {
            Self::Blob { parts, .. } => parts.iter().try_fold(0, add),
            Self::Branch { parts, .. } => parts.iter().map(|(_, part)| part).try_fold(0, add),
            Self::Leaf(entries) => entries.iter().filter_map(FolderEntry::part).try_fold(0, add),
        }
    }

    /// Anyone may upload any node under its true hash, so a good hash is not enough.
    pub(crate) fn check(&self) -> Result<(), FormatError> {
        let well_formed = match self {
            Self::Blob { level, parts } => {
                let max_bytes = if *level == 1 { MAX_CHUNK_BYTES as u64 } else { u64::MAX };
                // Tiny parts, or long chains of single ones, would let a small range cost a huge walk.
                let min_chunks =
                    (MIN_FAN_OUT as u64).saturating_pow(level.saturating_sub(1).into());
                let min_bytes = min_chunks.saturating_mul(MIN_CUT_BYTES as u64);
                let mut all_but_last = parts.iter().rev().skip(1);
                *level >= 1
                    && all_but_last.all(|part| part.len_bytes >= min_bytes)
                    && parts.iter().all(|part| (1..=max_bytes).contains(&part.len_bytes))
            }
            Self::Leaf(entries) => {
                entries.iter().try_for_each(FolderEntry::check)?;
                entries.is_sorted_by(|a, b| a.name < b.name)
            }
            Self::Branch { level, parts } => {
                parts.iter().try_for_each(|(name, _)| check_name(name))?;
                *level >= 2 && !parts.is_empty() && parts.is_sorted_by(|a, b| a.0 < b.0)
            }
        };
        let bounded = self.level() <= MAX_LEVEL && self.fan_out() <= MAX_FAN_OUT;
        (well_formed && bounded)
            .then_some(())
            .ok_or(FormatError::Malformed("a node breaks the rules"))
    }
}

impl FolderEntry {
    fn part(&self) -> Option<&Part> {
        match &self.target {
            EntryTarget::File { root: part, .. } | EntryTarget::Folder(part) => Some(part),
            EntryTarget::Symlink(_) => None,
        }
    }

    pub(crate) fn check(&self) -> Result<(), FormatError> {
        match &self.target {
            EntryTarget::Symlink(to)
                if to.is_empty() || to.len() > MAX_SYMLINK_BYTES || to.contains('\0') =>
            {
                Err(FormatError::BadSymlink(self.name.clone()))
            }
            _ => check_name(&self.name),
        }
    }
}

/// No name can lead out of its folder, which is half of what keeps `kiln get` inside its target.
fn check_name(name: &str) -> Result<(), FormatError> {
    let is_bad = matches!(name, "" | "." | "..")
        || name.len() > MAX_NAME_BYTES
        || name.contains(['/', '\0']);
    if is_bad { Err(FormatError::BadName(name.chars().take(300).collect())) } else { Ok(()) }
}
