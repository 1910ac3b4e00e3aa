//! Cuts a stream of bytes into chunks. The sizes here are part of the format.

use bytes::{Bytes, BytesMut};
use fastcdc::v2020::FastCDC;

use crate::{Hash, chunk_hash};

/// A blob up to this size is a single chunk, so most outputs and source files take one fetch.
pub const MAX_CHUNK_BYTES: usize = 256 << 10;

pub(crate) const MIN_CUT_BYTES: usize = 8 << 10;
const MEAN_CUT_BYTES: usize = 32 << 10;
const MAX_CUT_BYTES: usize = 96 << 10;

/// A piece of a blob, with its hash.
#[derive(Clone, Debug)]
pub struct Chunk {
    pub(crate) hash: Hash,
    pub(crate) bytes: Bytes,
}

impl Chunk {
    /// Hashes `bytes`, which came from a [`Chunker`].
    pub fn new(bytes: Bytes) -> Self {
        Self { hash: chunk_hash(&bytes), bytes }
    }

    /// Its hash.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Its bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// Cuts one blob. The cuts do not depend on how the bytes arrive.
#[derive(Debug, Default)]
pub struct Chunker {
    uncut: BytesMut,
    has_cut: bool,
}

impl Chunker {
    /// Adds the next bytes, and returns the chunks that they complete.
    pub fn push(&mut self, bytes: &[u8]) -> Vec<Bytes> {
        self.uncut.extend_from_slice(bytes);
        self.has_cut |= self.uncut.len() > MAX_CHUNK_BYTES;
        match self.has_cut {
            true => self.cut_while_more_than(MAX_CUT_BYTES),
            false => Vec::new(),
        }
    }

    /// Returns the last chunks. There is always one, even for an empty blob.
    pub fn finish(mut self) -> Vec<Bytes> {
        match self.has_cut {
            true => self.cut_while_more_than(0),
            false => vec![self.uncut.freeze()],
        }
    }

    fn cut_while_more_than(&mut self, keep_bytes: usize) -> Vec<Bytes> {
        let mut chunks = Vec::new();
        while self.uncut.len() > keep_bytes {
            let cutter = FastCDC::new(&self.uncut, MIN_CUT_BYTES, MEAN_CUT_BYTES, MAX_CUT_BYTES);
            let (_, end) = cutter.cut(0, self.uncut.len());
            chunks.push(self.uncut.split_to(end).freeze());
        }
        chunks
    }
}
