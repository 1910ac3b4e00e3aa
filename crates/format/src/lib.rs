//! The object format, with no I/O.
//!
//! An object is a Merkle tree whose leaves are content-defined *chunks* and whose inner parts are
//! *nodes*. Its handle depends on its bytes alone. Chunks and nodes are stored as *records* in
//! *packs*. Beside a node, outside its hash, its record says which pack each child is in, so the
//! location of an object's root is all that a reader needs.

mod builder;
mod chunker;
pub mod compressed;
mod fingerprint;
#[cfg(test)]
mod fuzz;
pub mod hard_links;
pub mod image;
pub mod modes;
mod node;
mod pack;
mod packer;
mod range_proof;
mod recent;
mod record;
#[cfg(test)]
mod tests;
pub mod times;
mod upload_key;

pub use builder::{BlobBuilder, BlobHasher, TreeBuilder, blob_handle};
pub use chunker::{Boundaries, Chunk, Chunker, MAX_CHUNK_BYTES};
pub use fingerprint::Fingerprints;
pub use node::{EntryTarget, FolderEntry, Link, LinkShape, LinkedNode, MerkleNode, Part};
pub use pack::{MAX_PACK_BYTES, Pack, PackManifest, Pruned, RecordSlot};
pub use packer::Packer;
pub use range_proof::{ChunkProof, RangeProof};
pub use recent::RecentMap;
pub use record::{RecordKind, chunk_hash, node_hash};
pub use upload_key::UploadKey;

/// A BLAKE3 hash of a chunk or a node.
pub type Hash = [u8; 32];

/// Why bytes are not the record, pack or tree that they should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum FormatError {
    #[error("the bytes do not match their hash")]
    Corrupt,
    #[error("the object is malformed: {0}")]
    Malformed(&'static str),
    #[error(
        "{0:?} cannot be a name in a tree; use 1 to 255 bytes, without `/`, and not `.` or `..`"
    )]
    BadName(String),
    #[error("{0:?} is repeated or out of order in its folder")]
    Unordered(String),
    #[error("the symlink {0:?} needs a target of 1 to 4095 bytes")]
    BadSymlink(String),
}
