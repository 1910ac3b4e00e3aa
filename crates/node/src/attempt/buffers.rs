//! The memory that the store holds for an attempt: what it has written until that is on a disk, and
//! the lists of what it may read next.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use kiln_store::{ReadAhead, Scratch};
use kiln_worker::Attempt;

/// About the most that an unfinished blob buffers while it looks for a chunk boundary.
const WRITER_BYTES: u64 = 512 << 10;
/// Changes are reported in steps of this size, so that small writes need not take the worker's
/// lock.
const STEP_BYTES: u64 = 1 << 20;

/// Keeps the node's count of an attempt's memory up to date with its buffers.
pub(crate) struct Buffers {
    attempt: Arc<Attempt>,
    scratch: Scratch,
    /// Holds the small blobs that do not fit in the guest's handles. Which those are depends on timing,
    /// and most are never needed again, so they must not share the attempt's own packs.
    pub(crate) spilled: OnceLock<Scratch>,
    ahead: Arc<ReadAhead>,
    open_writers: AtomicU64,
    charged_bytes: AtomicU64,
}

/// Counts one blob as unfinished, until it is dropped.
pub(crate) struct OpenWriter(pub(crate) Arc<Buffers>);

impl Buffers {
    pub(crate) fn new(attempt: Arc<Attempt>, scratch: Scratch, ahead: Arc<ReadAhead>) -> Arc<Self> {
        let (spilled, open_writers, charged_bytes) = Default::default();
        Arc::new(Self { attempt, scratch, spilled, ahead, open_writers, charged_bytes })
    }

    pub(crate) fn open_writer(self: &Arc<Self>) -> OpenWriter {
        self.open_writers.fetch_add(1, Relaxed);
        OpenWriter(self.clone())
    }

    /// Reports the buffers' size to the worker. Call this after each write, prefetch hint or joined
    /// result.
    pub(crate) fn charge(&self) {
        let writers_bytes = WRITER_BYTES * self.open_writers.load(Relaxed);
        let written_bytes =
            self.scratch.memory_bytes() + self.spilled.get().map_or(0, Scratch::memory_bytes);
        let exact_bytes = written_bytes + writers_bytes + self.ahead.memory_bytes();
        let size_bytes = exact_bytes / STEP_BYTES * STEP_BYTES;
        if self.charged_bytes.swap(size_bytes, Relaxed) != size_bytes {
            self.attempt.set_buffered(size_bytes);
        }
    }
}

impl Drop for OpenWriter {
    fn drop(&mut self) {
        self.0.open_writers.fetch_sub(1, Relaxed);
    }
}
