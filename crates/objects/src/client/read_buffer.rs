//! The memory that an upload reads files into. Chunks are slices of it, and it is recycled once
//! they have been packed, because fresh memory costs more in page faults than chunking does.

use std::{
    io::{self, Read},
    ops::Range,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;

const BUFFER_BYTES: usize = 4 << 20;

/// Small enough to be cut while it is still in the processor's cache.
const READ_BYTES: usize = 256 << 10;

/// Buffers that are free for reuse. It never has more than were once in use together, which the
/// upload's stages bound.
type BufferPool = Mutex<Vec<Vec<u8>>>;

/// The bytes of one batch.
#[derive(Default)]
pub(super) struct ReadBuffer {
    /// It grows as it is read into, so a small upload takes little.
    memory: Vec<u8>,
    uncut: Range<usize>,
    pool: Arc<BufferPool>,
}

/// Memory that chunks still refer to.
struct LentBuffer(Vec<u8>, Weak<BufferPool>);

impl ReadBuffer {
    pub fn is_full(&self) -> bool {
        self.uncut.end >= BUFFER_BYTES
    }

    /// Reads once, and returns how many bytes came.
    pub fn read_from(&mut self, source: &mut impl Read) -> io::Result<usize> {
        let room = self.uncut.end..self.uncut.end + READ_BYTES;
        self.memory.resize(self.memory.len().max(room.end), 0);
        loop {
            match source.read(&mut self.memory[room.clone()]) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
                Ok(len_bytes) => {
                    self.uncut.end += len_bytes;
                    return Ok(len_bytes);
                }
            }
        }
    }

    pub fn uncut(&self) -> &[u8] {
        &self.memory[self.uncut.clone()]
    }

    /// Returns where the chunk lies in what [`Self::take_cut`] will give.
    pub fn cut(&mut self, len_bytes: usize) -> Range<usize> {
        self.uncut.start += len_bytes;
        self.uncut.start - len_bytes..self.uncut.start
    }

    /// Returns the buffer with the chunks that have been cut, and moves the uncut rest to a new
    /// buffer.
    pub fn take_cut(&mut self) -> Bytes {
        let spare = self.pool.lock().pop();
        let mut next = spare.unwrap_or_else(|| Vec::with_capacity(BUFFER_BYTES + READ_BYTES));
        let len_bytes = self.uncut.len();
        next.resize(next.len().max(len_bytes), 0);
        next[..len_bytes].copy_from_slice(self.uncut());
        self.uncut = 0..len_bytes;
        let full = std::mem::replace(&mut self.memory, next);
        Bytes::from_owner(LentBuffer(full, Arc::downgrade(&self.pool)))
    }
}

impl AsRef<[u8]> for LentBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for LentBuffer {
    fn drop(&mut self) {
        if let Some(pool) = self.1.upgrade() {
            pool.lock().push(std::mem::take(&mut self.0));
        }
    }
}
