//! Keeps room on the file system for one pack, however full other programs or new packs make it.
//!
//! Healing and pruning write the new copy before they erase the old one. Without this room, a full
//! file system could never free what is unused in its packs.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use rustix::fs::{FallocateFlags, fallocate};

/// The file grows in steps of this size.
const STEP_BYTES: u64 = 64 << 10;

/// A file as large as the largest pack here. Only the commit thread changes it.
pub(super) struct Reserve {
    path: PathBuf,
    wanted_bytes: AtomicU64,
    kept_bytes: AtomicU64,
}

impl Reserve {
    pub fn new(path: PathBuf) -> Self {
        Self { path, wanted_bytes: AtomicU64::new(0), kept_bytes: AtomicU64::new(0) }
    }

    /// Notes that a copy of this size may have to be replaced.
    pub fn allow_for(&self, size_bytes: u64) {
        self.wanted_bytes.fetch_max(size_bytes, Relaxed);
    }

    /// About how much more [`Self::fill`] would take.
    pub fn shortfall_bytes(&self, least_bytes: u64) -> u64 {
        self.wanted_bytes
            .load(Relaxed)
            .max(least_bytes)
            .saturating_sub(self.kept_bytes.load(Relaxed))
    }

    /// Takes the room that is wanted, or `least_bytes` if that is more. It blocks.
    pub fn fill(&self, least_bytes: u64) -> io::Result<()> {
        let wanted_bytes = self.wanted_bytes.load(Relaxed).max(least_bytes);
        if self.kept_bytes.load(Relaxed) < wanted_bytes {
            let size_bytes = wanted_bytes.next_multiple_of(STEP_BYTES) + STEP_BYTES;
            let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
            fallocate(&file, FallocateFlags::empty(), 0, size_bytes)?;
            self.kept_bytes.store(size_bytes - STEP_BYTES, Relaxed);
        }
        Ok(())
    }

    /// Gives the room back to the file system. It blocks.
    pub fn release(&self) {
        self.kept_bytes.store(0, Relaxed);
        _ = fs::remove_file(&self.path);
    }
}
