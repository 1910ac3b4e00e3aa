//! The three kinds of record, and how each is hashed and stored.

use bytes::Bytes;
use kiln_format::{Chunk, Hash, MerkleNode};
use kiln_types::Handle;
use serde::{Deserialize, Serialize};

const COMPRESSION_LEVEL: i32 = 1;
/// A page came in one message, and the other records are far smaller.
const MAX_PLAIN_BYTES: usize = 2 * kiln_net::MAX_FRAME_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Chunk,
    Node,
    Page,
}

/// Chunks and nodes have the hashes that they have in a cluster. A node is without its links to packs.
pub(crate) enum Record {
    Chunk(Chunk),
    Node(MerkleNode),
    Page(Page),
}

/// What is kept of a [`kiln_protocol::backup::JobPage`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    pub section: Bytes,
    pub outputs: Vec<Handle>,
    pub logs: Vec<Handle>,
}

/// What a data file's index says of one record.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Label {
    pub hash: Hash,
    pub kind: Kind,
    /// It is compressed, with Zstandard, only if that made it shorter.
    pub plain_bytes: u32,
    pub stored_bytes: u32,
}

/// A record as a data file has it.
pub(crate) struct Encoded {
    pub label: Label,
    pub bytes: Vec<u8>,
}

impl Record {
    pub fn encode(&self) -> Encoded {
        let (kind, plain) = match self {
            Self::Chunk(chunk) => (Kind::Chunk, Ok(chunk.bytes().to_vec())),
            Self::Node(node) => (Kind::Node, postcard::to_stdvec(node)),
            Self::Page(page) => (Kind::Page, postcard::to_stdvec(page)),
        };
        let plain = plain.expect("plain data always encodes");
        let (hash, plain_bytes) = (self.hash(&plain), plain.len() as u32);
        let compressed = zstd::bulk::compress(&plain, COMPRESSION_LEVEL).ok();
        let bytes = compressed.filter(|it| it.len() < plain.len()).unwrap_or(plain);
        Encoded {
            label: Label { hash, kind, plain_bytes, stored_bytes: bytes.len() as u32 },
            bytes,
        }
    }

    fn hash(&self, plain: &[u8]) -> Hash {
        match self {
            Self::Chunk(chunk) => chunk.hash(),
            Self::Node(node) => kiln_format::node_hash(node, plain),
            Self::Page(_) => blake3::derive_key("kiln 2027-01 backup page", plain),
        }
    }

    /// The hashes of the records that it cannot do without.
    pub fn children(&self) -> Vec<Hash> {
        match self {
            Self::Chunk(_) => Vec::new(),
            Self::Node(node) => node.parts().flatten().map(|it| it.hash).collect(),
            Self::Page(page) => page.outputs.iter().chain(&page.logs).map(|it| it.hash).collect(),
        }
    }
}

impl Label {
    /// The record, if `stored` is what this names.
    pub fn decode(&self, stored: &[u8]) -> Option<Record> {
        let plain = Bytes::from(match self.stored_bytes < self.plain_bytes {
            true => zstd::bulk::decompress(stored, MAX_PLAIN_BYTES.min(self.plain_bytes as usize))
                .ok()?,
            false => stored.to_vec(),
        });
        let record = match self.kind {
            Kind::Chunk => Record::Chunk(Chunk::new(plain.clone())),
            Kind::Node => Record::Node(postcard::from_bytes(&plain).ok()?),
            Kind::Page => Record::Page(postcard::from_bytes(&plain).ok()?),
        };
        (record.hash(&plain) == self.hash).then_some(record)
    }
}
