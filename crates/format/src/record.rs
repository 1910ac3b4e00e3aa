//! How chunks and nodes are hashed and laid out.
//!
//! A chunk's record is its bytes. A node's is `body, links, checksum`: the hash covers the body,
//! and the checksum covers the links, which differ from one stored copy of an object to another.

use std::sync::LazyLock;

use kiln_types::PackId;
use serde::{Deserialize, Serialize};

use crate::{FormatError, Hash, LinkedNode, MAX_CHUNK_BYTES, MerkleNode};

pub(crate) static CHUNK_KEY: LazyLock<Hash> =
    LazyLock::new(|| blake3::derive_key("kiln 2027-01 chunk", &[]));
static BLOB_KEY: LazyLock<Hash> = LazyLock::new(|| blake3::derive_key("kiln 2027-01 blob", &[]));
static TREE_KEY: LazyLock<Hash> = LazyLock::new(|| blake3::derive_key("kiln 2027-01 tree", &[]));

/// Enough for a leaf full of the longest symlinks.
pub(crate) const MAX_RECORD_BYTES: usize = 320 << 10;

/// The two sorts of record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecordKind {
    /// A piece of a blob.
    Chunk,
    /// An inner node, with its links.
    Node,
}

/// The hash of a chunk, which is also that of a blob no larger than one.
pub fn chunk_hash(bytes: &[u8]) -> Hash {
    blake3::keyed_hash(&CHUNK_KEY, bytes).into()
}

impl RecordKind {
    /// Whether `record` is intact, and is the one that `hash` names.
    pub fn verifies(self, hash: &Hash, record: &[u8]) -> bool {
        match self {
            Self::Chunk => record.len() <= MAX_CHUNK_BYTES && chunk_hash(record) == *hash,
            Self::Node => LinkedNode::decode(hash, record).is_ok(),
        }
    }
}

/// Most of a node's children share a few packs, so each is written once.
#[derive(Serialize, Deserialize)]
struct Links {
    distinct: Vec<PackId>,
    indexes: Vec<u8>,
}

pub(crate) struct EncodedRecord {
    pub hash: Hash,
    pub links_sum: u64,
    pub record: Vec<u8>,
}

impl LinkedNode {
    pub(crate) fn encode(&self) -> EncodedRecord {
        let mut distinct = self.packs.clone();
        distinct.sort_unstable();
        distinct.dedup();
        let index = |pack| distinct.partition_point(|other| other < pack) as u8;
        let links = Links { indexes: self.packs.iter().map(index).collect(), distinct };

        let mut record = postcard::to_stdvec(&self.node).expect("plain data always encodes");
        let hash = node_hash(&self.node, &record);
        let links = postcard::to_stdvec(&links).expect("plain data always encodes");
        let links_sum = links_sum(&hash, &links);
        record.extend(links.into_iter().chain(links_sum.to_le_bytes()));
        EncodedRecord { hash, links_sum, record }
    }

    /// Reads the record of the node that `hash` names.
    pub fn decode(hash: &Hash, record: &[u8]) -> Result<Self, FormatError> {
        let bounded = Some(record).filter(|record| record.len() <= MAX_RECORD_BYTES);
        let (rest, sum) = bounded.and_then(<[u8]>::split_last_chunk).ok_or(FormatError::Corrupt)?;
        let (node, links): (MerkleNode, _) =
            postcard::take_from_bytes(rest).or(Err(FormatError::Corrupt))?;
        let body = &rest[..rest.len() - links.len()];
        if node_hash(&node, body) != *hash || links_sum(hash, links).to_le_bytes() != *sum {
            return Err(FormatError::Corrupt);
        }
        node.check()?;
        let (Links { distinct, indexes }, padding) =
            postcard::take_from_bytes(links).or(Err(FormatError::Corrupt))?;
        if !padding.is_empty() || distinct.len() > indexes.len() {
            return Err(FormatError::Malformed("a node's links are padded"));
        }
        let packs: Option<Vec<_>> =
            indexes.iter().map(|&index| distinct.get(usize::from(index)).copied()).collect();
        let packs = packs.filter(|packs| packs.len() == node.fan_out());
        Ok(Self { node, packs: packs.ok_or(FormatError::Corrupt)? })
    }
}

/// The hash of a node, whose `body` is its encoding in postcard.
pub fn node_hash(node: &MerkleNode, body: &[u8]) -> Hash {
    let key = if matches!(node, MerkleNode::Blob { .. }) { &BLOB_KEY } else { &TREE_KEY };
    blake3::keyed_hash(key, body).into()
}

/// Never zero, which stands for a chunk.
pub(crate) fn links_sum(hash: &Hash, links: &[u8]) -> u64 {
    prefix(blake3::keyed_hash(hash, links).as_bytes()) | 1
}

pub(crate) fn prefix(hash: &Hash) -> u64 {
    hash.iter().take(8).fold(0, |sum, &byte| sum << 8 | u64::from(byte))
}
