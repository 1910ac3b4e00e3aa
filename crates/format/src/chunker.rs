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
    boundaries: Boundaries,
}

impl Chunker {
    /// Adds the next bytes, and returns the chunks that they complete.
    pub fn push(&mut self, bytes: &[u8]) -> Vec<Bytes> {
        self.uncut.extend_from_slice(bytes);
        self.take(false)
    }

    /// Returns the last chunks. There is always one, even for an empty blob.
    pub fn finish(mut self) -> Vec<Bytes> {
        self.take(true)
    }

    fn take(&mut self, is_ended: bool) -> Vec<Bytes> {
        let next = || {
            let len_bytes = self.boundaries.next_len_bytes(&self.uncut, is_ended)?;
            Some(self.uncut.split_to(len_bytes).freeze())
        };
        std::iter::from_fn(next).collect()
    }
}

/// Says where one blob is cut, for a caller that keeps the bytes itself.
#[derive(Debug, Default)]
pub struct Boundaries {
    has_cut: bool,
}

impl Boundaries {
    /// The length of the chunk that `uncut` starts with, if that is certain. No more than
    /// [`MAX_CHUNK_BYTES`] are ever left uncut.
    pub fn next_len_bytes(&mut self, uncut: &[u8], is_ended: bool) -> Option<usize> {
        if !self.has_cut && uncut.len() <= MAX_CHUNK_BYTES {
            self.has_cut = is_ended;
            return is_ended.then_some(uncut.len());
        }
        self.has_cut = true;
        let cutter = || FastCDC::new(uncut, MIN_CUT_BYTES, MEAN_CUT_BYTES, MAX_CUT_BYTES);
        let least_bytes = if is_ended { 0 } else { MAX_CUT_BYTES };
        (uncut.len() > least_bytes).then(|| cutter().cut(0, uncut.len()).1)
    }
}
