//! The inner nodes of blobs and trees, and the links between them.

use kiln_types::{Handle, Kind, PackId};
use serde::{Deserialize, Serialize};

use crate::{FormatError, Hash, MAX_CHUNK_BYTES, RecordKind, chunker::MIN_CUT_BYTES};

/// The most children or entries in one node.
pub(crate) const MAX_FAN_OUT: usize = 64;

/// More than any object can need. Levels fall on the way down, so this bounds every walk.
const MAX_LEVEL: u8 = 20;

const MAX_NAME_BYTES: usize = 255;
const MAX_SYMLINK_BYTES: usize = 4095;

/// A child, as its parent's hash covers it.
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
pub enum Target {
    File { root: Part, executable: bool },
    Folder(Part),
    Symlink(String),
}

/// One name in a folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// One component of a path.
    pub name: String,
    /// What it stands for.
    pub target: Target,
}

/// What a node's hash covers. Its encoding starts with its kind, and includes every length.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Node {
    /// Consecutive parts of a blob. At level 1 they are chunks.
    Blob { level: u8, parts: Vec<Part> },
    /// Consecutive names of a folder, in byte order. This is a tree's level 1.
    Leaf(Vec<Listed>),
    /// Consecutive parts of a large folder, each with its first name.
    Branch { level: u8, parts: Vec<(String, Part)> },
}

/// What a link's far end must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    /// Part of a blob, or of a tree.
    pub kind: Kind,
    /// Chunks are level 0. A handle does not say its root's level, unless that is a chunk.
    pub level: Option<u8>,
}

/// All that is needed to fetch and check one chunk or node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    /// Its hash and length.
    pub part: Part,
    /// What it must be.
    pub shape: Shape,
    /// Where it is.
    pub pack: PackId,
}

/// A node, with the pack that each child is in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Linked {
    pub(crate) node: Node,
    /// One for each part or entry. A symlink's means nothing.
    pub(crate) packs: Vec<PackId>,
}

impl Link {
    /// The root of the object that `handle` names.
    pub fn root(handle: Handle, pack: PackId) -> Self {
        let Handle { kind, len_bytes, hash } = handle;
        let is_chunk = kind == Kind::Blob && len_bytes <= MAX_CHUNK_BYTES as u64;
        let shape = Shape { kind, level: is_chunk.then_some(0) };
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
    pub fn admit(&self, linked: &Linked) -> Result<(), FormatError> {
        let node = &linked.node;
        let fits = node.kind() == self.shape.kind
            && self.shape.level.is_none_or(|level| level == node.level())
            && node.len_bytes() == Some(self.part.len_bytes);
        fits.then_some(()).ok_or(FormatError::Malformed("a node is not what its parent says"))
    }
}

impl Linked {
    /// The node.
    pub fn node(&self) -> &Node {
        &self.node
    }

    /// The link to the child at `index`. A symlink has none.
    pub fn child(&self, index: usize) -> Option<Link> {
        let pack = *self.packs.get(index)?;
        let root =
            |kind, Part { hash, len_bytes }| Link::root(Handle { kind, len_bytes, hash }, pack);
        let shape = Shape { kind: self.node.kind(), level: self.node.level().checked_sub(1) };
        match &self.node {
            Node::Blob { parts, .. } => Some(Link { part: *parts.get(index)?, shape, pack }),
            Node::Branch { parts, .. } => Some(Link { part: parts.get(index)?.1, shape, pack }),
            Node::Leaf(entries) => match entries.get(index)?.target {
                Target::File { root: part, .. } => Some(root(Kind::Blob, part)),
                Target::Folder(part) => Some(root(Kind::Tree, part)),
                Target::Symlink(_) => None,
            },
        }
    }

    /// The links to all its children, in order.
    pub fn children(&self) -> impl Iterator<Item = Link> {
        (0..self.packs.len()).filter_map(|index| self.child(index))
    }
}

impl Node {
    /// Whether it is part of a blob or of a tree.
    pub fn kind(&self) -> Kind {
        if matches!(self, Self::Blob { .. }) { Kind::Blob } else { Kind::Tree }
    }

    /// How far above the chunks or names it is.
    pub fn level(&self) -> u8 {
        match self {
            Self::Blob { level, .. } | Self::Branch { level, .. } => *level,
            Self::Leaf(_) => 1,
        }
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
            Self::Leaf(entries) => entries.iter().filter_map(Listed::part).try_fold(0, add),
        }
    }

    /// Anyone may upload any node under its true hash, so a good hash is not enough.
    pub(crate) fn check(&self) -> Result<(), FormatError> {
        let well_formed = match self {
            Self::Blob { level, parts } => {
                let max_bytes = if *level == 1 { MAX_CHUNK_BYTES as u64 } else { u64::MAX };
                // Tiny parts would let a small range cost a huge walk.
                let mut all_but_last = parts.iter().rev().skip(1);
                *level >= 1
                    && all_but_last.all(|part| part.len_bytes >= MIN_CUT_BYTES as u64)
                    && parts.iter().all(|part| (1..=max_bytes).contains(&part.len_bytes))
            }
            Self::Leaf(entries) => {
                entries.iter().try_for_each(Listed::check)?;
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

impl Listed {
    fn part(&self) -> Option<&Part> {
        match &self.target {
            Target::File { root: part, .. } | Target::Folder(part) => Some(part),
            Target::Symlink(_) => None,
        }
    }

    pub(crate) fn check(&self) -> Result<(), FormatError> {
        match &self.target {
            Target::Symlink(to)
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
