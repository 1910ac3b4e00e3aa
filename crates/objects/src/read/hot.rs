//! Keeps in memory the chunks that are read again and again, such as a compiler's common headers.
//!
//! A read from the disk costs a system call, a copy and a hash. Promise 3 still holds here, since
//! only bytes that have been verified are kept, and nothing can change them.

use bytes::Bytes;
use kiln_format::{Hash, RecentMap};
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};

const BUDGET_BYTES: u64 = 64 << 20;
/// About what an entry takes besides its bytes.
const ENTRY_BYTES: u64 = 160;
const EXPECTED_CHUNKS: usize = 4096;
/// A chunk is cached on this read. The number is above two, because a reader that streams a blob
/// touches some chunks twice.
const READS_TO_ADMIT: u8 = 4;
const COUNTED_CHUNKS: usize = 14_000;

pub(super) struct HotChunks(Mutex<HotState>);

struct HotState {
    chunks: Cache<Hash, Bytes, ChunkWeigher>,
    /// How often other chunks have been read recently, by the start of their hashes.
    read_counts: RecentMap<[u8; 8], u8>,
}

#[derive(Clone)]
struct ChunkWeigher;

impl Weighter<Hash, Bytes> for ChunkWeigher {
    fn weight(&self, _: &Hash, chunk: &Bytes) -> u64 {
        ENTRY_BYTES + chunk.len() as u64
    }
}

impl Default for HotChunks {
    fn default() -> Self {
        let chunks = Cache::with_weighter(EXPECTED_CHUNKS, BUDGET_BYTES, ChunkWeigher);
        Self(Mutex::new(HotState { chunks, read_counts: RecentMap::new(COUNTED_CHUNKS) }))
    }
}

impl HotChunks {
    pub(super) fn get(&self, hash: &Hash) -> Option<Bytes> {
        self.0.lock().chunks.get(hash).cloned()
    }

    pub(super) fn has(&self, hash: &Hash) -> bool {
        self.0.lock().chunks.contains_key(hash)
    }

    /// Notes that a chunk has been read from the disk, and verified.
    pub(super) fn note_read(&self, hash: &Hash, chunk: &Bytes) {
        let (mut state, key) = (self.0.lock(), std::array::from_fn(|index| hash[index]));
        match state.read_counts.remove(&key).unwrap_or(0) + 1 {
            // A copy, since a slice would keep a larger buffer alive.
            READS_TO_ADMIT => state.chunks.insert(*hash, Bytes::copy_from_slice(chunk)),
            count => _ = state.read_counts.insert(key, count),
        }
    }
}

#[test]
fn only_chunks_that_are_read_often_are_kept_and_no_more_than_the_budget() {
    let (hot, chunk) = (HotChunks::default(), Bytes::from(vec![0; 1 << 20]));
    let read = |number, times| (0..times).for_each(|_| hot.note_read(&[number; 32], &chunk));
    let kept_count = || (0..=255).filter_map(|number| hot.get(&[number; 32])).count();
    (0..100).for_each(|number| read(number, 2));
    assert_eq!(kept_count(), 0);
    (100..200).for_each(|number| read(number, READS_TO_ADMIT));
    assert!((32..64).contains(&kept_count()));
}
