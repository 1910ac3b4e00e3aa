//! Handles to stored objects, and what travels with them.

use crate::types::{HANDLE_BYTES, NodeRef, ParseError, ids::from_hex};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// The two kinds of object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ObjectKind {
    /// Bytes.
    Blob,
    /// Named files and folders.
    Tree,
}

/// Names an object by its content alone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handle {
    /// Blob or tree.
    pub kind: ObjectKind,
    /// A blob's length, or the total of a tree's files.
    pub len_bytes: u64,
    /// The root of its Merkle tree.
    pub hash: [u8; 32],
}

/// `blob-HASH-LENGTH` or `tree-HASH-LENGTH`.
impl fmt::Display for Handle {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let kind = if self.kind == ObjectKind::Blob { "blob" } else { "tree" };
        write!(f, "{kind}-{}-{}", hex::encode(self.hash), self.len_bytes)
    }
}

impl FromStr for Handle {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse = || {
            let (kind, rest) = text.split_once('-')?;
            let (hash, len_bytes) = rest.split_once('-')?;
            let kind = match kind {
                "blob" => ObjectKind::Blob,
                "tree" => ObjectKind::Tree,
                _ => return None,
            };
            Some(Self { kind, len_bytes: len_bytes.parse().ok()?, hash: from_hex(hash)? })
        };
        let expected = "a handle (blob-HASH-LENGTH or tree-HASH-LENGTH)";
        parse().ok_or_else(|| ParseError { text: text.into(), expected })
    }
}

/// A handle, with a hint of where its bytes are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    /// What it is.
    pub handle: Handle,
    /// Where to look first. Never part of the object's identity, and never trusted.
    pub home: Home,
}

impl Object {
    /// Roughly what it takes up in memory, and no less than it does in a message.
    pub fn size_bytes(&self) -> usize {
        const HOLDER_BYTES: usize = 48;
        HANDLE_BYTES
            + match &self.home {
                Home::Unknown => 0,
                Home::Inline(bytes) => bytes.len(),
                Home::Pack { holders, .. } => size_of::<PackId>() + HOLDER_BYTES * holders.len(),
            }
    }
}

impl From<Handle> for Object {
    fn from(handle: Handle) -> Self {
        Self { handle, home: Home::Unknown }
    }
}

/// Where an object's bytes are. Only the store looks inside.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Home {
    /// The location is unknown, so the reader must ask the catalog.
    Unknown,
    /// The bytes themselves, of which there are at most `MAX_INLINE_BYTES`, or
    /// `MAX_INLINE_LOG_BYTES` of a log.
    Inline(Bytes),
    /// Its root is in this pack, and says which packs the rest is in.
    Pack {
        /// The pack.
        pack: PackId,
        /// Who held it when the hint was made. If none of them answers, ask the catalog.
        holders: Vec<NodeRef>,
    },
}

/// Short hashes of the places where some objects' roots are. Like a Bloom filter, it has a few false
/// positives and no false negatives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RootTags {
    /// The tag of each object's pack, or of its handle if its pack is not known.
    Listed(Box<[u32]>),
    /// There are too many to list, so they could be anywhere.
    #[default]
    Any,
}

/// The id of a pack, which is a group of records that are stored, copied and collected together.
/// Its first bytes are a random [`WriterId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId(pub [u8; 16]);

/// The prefix that is common to the ids of all packs from one attempt or one upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId(pub [u8; 12]);

impl PackId {
    /// Who wrote it. The rest of the id counts that writer's packs.
    pub fn writer(self) -> WriterId {
        WriterId(std::array::from_fn(|index| self.0[index]))
    }
}

impl fmt::Display for PackId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// Says that each of these nodes has fsynced the same bytes. The ledger checks, as it commits a
/// spawn or a result, that two of them are still the incarnations named here.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Receipt {
    /// The nodes that confirmed.
    pub holders: Vec<NodeRef>,
}

/// Dates a hold, without a clock. Before the collector or the compactor looks for garbage, it
/// *opens* a new epoch, waits a period, and *closes* all earlier ones in every shard's log.
///
/// Whoever starts to use stored data notes the latest epoch, then holds the data, and sends that
/// epoch with the reference. A shard refuses a reference from a closed epoch, since the scan may
/// have missed it. So a stall can cost a retry, but never the data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HoldEpoch(pub u64);
