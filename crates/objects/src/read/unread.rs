//! Keeps chunks that were fetched ahead in memory until their first read, which usually comes within moments.
//!
//! That read would otherwise copy them out of the cache and hash them again. Promise 3 still holds, since
//! they were verified as they arrived, and nothing can change them. They are written to the cache all the same.

use std::{sync::Arc, time::Duration};

use ahash::HashMap;
use bytes::Bytes;
use kiln_format::Hash;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep},
};

/// When this is full, later chunks are left out, since readers go in order.
const BUDGET_BYTES: usize = 32 << 20;
/// A chunk that has waited this long is dropped within as long again.
const KEPT_FOR: Duration = Duration::from_secs(1);

pub(super) struct UnreadChunks {
    /// `None` while it is empty and nothing sweeps it.
    chunks: Mutex<Option<HashMap<Hash, UnreadChunk>>>,
    room: Arc<Semaphore>,
}

struct UnreadChunk {
    bytes: Bytes,
    came_at: Instant,
    /// A chunk keeps its whole reply in memory, so a batch is charged until its last chunk has gone.
    _batch: Arc<OwnedSemaphorePermit>,
}

impl Default for UnreadChunks {
    fn default() -> Self {
        Self { chunks: Mutex::default(), room: Semaphore::new(BUDGET_BYTES).into() }
    }
}

impl UnreadChunks {
    /// Keeps those of a batch's verified chunks that are unread, if there is room.
    pub fn keep(self: &Arc<Self>, batch: &[(Hash, Bytes)], is_unread: impl Fn(&Hash) -> bool) {
        let size_bytes: usize = batch.iter().map(|(_, chunk)| chunk.len()).sum();
        let Ok(room) = self.room.clone().try_acquire_many_owned(size_bytes as u32) else { return };
        let (room, came_at) = (Arc::new(room), Instant::now());
        for (hash, bytes) in batch.iter().filter(|(hash, _)| is_unread(hash)) {
            let start = || {
                tokio::spawn(self.clone().sweep_until_empty());
                HashMap::default()
            };
            let chunk = UnreadChunk { bytes: bytes.clone(), came_at, _batch: room.clone() };
            self.chunks.lock().get_or_insert_with(start).insert(*hash, chunk);
        }
    }

    pub fn take(&self, hash: &Hash) -> Option<Bytes> {
        Some(self.chunks.lock().as_mut()?.remove(hash)?.bytes)
    }

    async fn sweep_until_empty(self: Arc<Self>) {
        loop {
            sleep(KEPT_FOR).await;
            let sweep = |chunks: &mut HashMap<_, UnreadChunk>| {
                chunks.retain(|_, chunk| chunk.came_at.elapsed() < KEPT_FOR);
                chunks.is_empty()
            };
            if self.chunks.lock().take_if(sweep).is_some() {
                return;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_takes_room_until_its_last_unread_chunk_is_read_or_old() {
    let (unread, chunk) = (Arc::<UnreadChunks>::default(), Bytes::from(vec![0; BUDGET_BYTES / 4]));
    let keep = |numbers: [u8; 3]| {
        unread.keep(&numbers.map(|it| ([it; 32], chunk.clone())), |hash| hash[0] != 0)
    };
    let take = |number| unread.take(&[number; 32]).is_some();
    keep([0, 1, 2]);
    assert_eq!([0, 1, 1].map(take), [false, true, false]);
    keep([3, 4, 5]);
    assert_eq!([3, 2].map(take), [false, true]);
    keep([3, 4, 5]);
    assert!(take(3));
    sleep(3 * KEPT_FOR).await;
    assert!(!take(4));
    assert_eq!((unread.room.available_permits(), Arc::strong_count(&unread)), (BUDGET_BYTES, 1));
}
