//! Counts the chunks that were fetched ahead, and how many of them a task then read.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kiln_format::{Hash, Link, RecentMap};
use parking_lot::Mutex;

/// Up to twice this many prefetched chunks are tracked, in about 5 MB. A chunk that is forgotten
/// before it is read counts as never read.
const KEPT_CHUNKS: usize = 220_000;

/// How much of what was fetched ahead has been of use.
pub struct PrefetchCounts {
    /// The prefetched chunks that have not been read, by a prefix of their hashes.
    chunks: Mutex<RecentMap<u64, ()>>,
    /// Bytes of chunks that were fetched before anyone asked to read them.
    pub fetched_bytes: AtomicU64,
    /// How many of those have been read.
    pub read_bytes: AtomicU64,
}

impl Default for PrefetchCounts {
    fn default() -> Self {
        let chunks = Mutex::new(RecentMap::new(KEPT_CHUNKS));
        Self { chunks, fetched_bytes: 0.into(), read_bytes: 0.into() }
    }
}

impl PrefetchCounts {
    /// Counts a chunk that is being fetched ahead.
    pub fn note_fetch(&self, chunk: &Link) {
        self.chunks.lock().insert(key(&chunk.part.hash), ());
        self.fetched_bytes.fetch_add(chunk.part.len_bytes, Relaxed);
    }

    /// Whether a chunk was fetched ahead, and no task has asked for it since.
    pub fn is_unread(&self, hash: &Hash) -> bool {
        self.chunks.lock().peek(&key(hash)).is_some()
    }

    /// Counts a read of a prefetched chunk. If the chunk was evicted before the read, the prefetch
    /// was still wasted, and does not count.
    pub fn note_read(&self, chunk: &Link, is_still_here: impl FnOnce() -> bool) {
        let was_unread = self.chunks.lock().remove(&key(&chunk.part.hash)).is_some();
        if was_unread && is_still_here() {
            self.read_bytes.fetch_add(chunk.part.len_bytes, Relaxed);
        }
    }
}

fn key(hash: &Hash) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}
