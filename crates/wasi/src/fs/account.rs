//! Counts what the file system keeps in memory against the task's limit.

use kiln_types::{Failure, FailureKind};

use crate::{Halt, WasiHost};

/// The most names that a file system may have. They are freed one by one with no checkpoint, and
/// freeing five million took 1.8 s of the 2 s that a cancel is allowed.
const MAX_NAMES: usize = 1_500_000;

/// The file system's memory use. What a call frees is given back to the task as that call ends,
/// so a tool may write and delete any amount of scratch files.
#[derive(Default)]
pub(crate) struct MemoryAccount {
    used_bytes: u64,
    charged_bytes: u64,
    name_count: usize,
}

impl MemoryAccount {
    pub(crate) fn charge(&mut self, host: &mut impl WasiHost, size_bytes: u64) -> Result<(), Halt> {
        let used_bytes = self.used_bytes.saturating_add(size_bytes);
        if used_bytes > self.charged_bytes {
            host.charge(used_bytes - self.charged_bytes)?;
            self.charged_bytes = used_bytes;
        }
        self.used_bytes = used_bytes;
        Ok(())
    }

    /// Tells the host of what has been released.
    pub(crate) fn settle(&mut self, host: &mut impl WasiHost) {
        if self.charged_bytes > self.used_bytes {
            host.release(self.charged_bytes - self.used_bytes);
            self.charged_bytes = self.used_bytes;
        }
    }

    pub(super) fn add_name(&mut self) -> Result<(), Halt> {
        self.name_count += 1;
        if self.name_count > MAX_NAMES {
            let message =
                format!("the task made, found or listed over {MAX_NAMES} files; split it");
            return Err(Failure::new(FailureKind::MemoryLimit, message).into());
        }
        Ok(())
    }

    pub(super) fn remove_names(&mut self, count: usize) {
        self.name_count -= count;
    }

    pub(crate) fn release(&mut self, size_bytes: u64) {
        debug_assert!(size_bytes <= self.used_bytes, "more was given back than was taken");
        self.used_bytes = self.used_bytes.saturating_sub(size_bytes);
    }
}
