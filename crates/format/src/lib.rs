//! The object format, with no I/O.
//!
//! An object is a Merkle tree whose leaves are content-defined *chunks* and whose inner parts are
//! *nodes*. Its handle depends on its bytes alone. Chunks and nodes are stored as *records* in
//! *packs*. Beside a node, outside its hash, its record says which pack each child is in, so the
//! location of an object's root is all that a reader needs.

mod builder;
mod chunker;
mod excerpt;
mod node;
mod pack;
mod packer;
mod recent;
mod record;
#[cfg(test)]
mod tests;

pub use builder::{BlobBuilder, TreeBuilder};
pub use chunker::{Boundaries, Chunk, Chunker, MAX_CHUNK_BYTES};
pub use excerpt::{Cut, Excerpt};
pub use node::{Link, Linked, Listed, Node, Part, Shape, Target};
pub use pack::{MAX_PACK_BYTES, Manifest, Pack, Slot};
pub use packer::Packer;
pub use recent::Recent;
pub use record::{RecordKind, chunk_hash};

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
