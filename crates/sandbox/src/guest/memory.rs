//! The limit on memory, which covers linear memory and what the node keeps on the guest's behalf.

use std::sync::Arc;

use kiln_types::{Failure, FailureKind};
use wasmtime::{ResourceLimiter, Result};

use crate::{Host, MAX_MEMORY_BYTES, engine::MAX_TABLE_ELEMENTS};

/// The host hears of growth in steps of a WebAssembly page.
const STEP_BYTES: u64 = 64 << 10;

pub(super) struct Memory {
    host: Arc<dyn Host>,
    limit_bytes: u64,
    size_bytes: u64,
}

impl Memory {
    pub(super) fn new(host: Arc<dyn Host>, limit_bytes: u64) -> Self {
        Self { host, limit_bytes: limit_bytes.min(MAX_MEMORY_BYTES), size_bytes: 0 }
    }

    /// The size with `more_bytes` added, if that is within the limit.
    pub(super) fn with_more(&self, more_bytes: usize) -> Result<u64, Failure> {
        let size_bytes = self.size_bytes.saturating_add(more_bytes as u64);
        if size_bytes > self.limit_bytes {
            let advice = match self.limit_bytes {
                MAX_MEMORY_BYTES => "no task can have more, so stream its data or split it",
                _ => "use less, or raise `memory`",
            };
            let limit = self.limit_bytes;
            let message = format!("the task wanted {size_bytes} bytes, over its {limit}; {advice}");
            return Err(Failure::new(FailureKind::MemoryLimit, message));
        }
        Ok(size_bytes)
    }

    pub(super) fn grow(&mut self, by_bytes: usize) -> Result<(), Failure> {
        let size_bytes = self.with_more(by_bytes)?;
        if size_bytes / STEP_BYTES > self.size_bytes / STEP_BYTES {
            self.host.memory_grew(size_bytes);
        }
        self.size_bytes = size_bytes;
        Ok(())
    }
}

impl ResourceLimiter for Memory {
    /// Fails the task, where returning false would leave it to abort without saying why.
    fn memory_growing(&mut self, now: usize, wanted: usize, own: Option<usize>) -> Result<bool> {
        if own.is_some_and(|own| wanted > own && (own as u64) < self.limit_bytes) {
            return Ok(false);
        }
        self.grow(wanted.saturating_sub(now))?;
        Ok(true)
    }

    fn table_growing(&mut self, _now: usize, wanted: usize, _own: Option<usize>) -> Result<bool> {
        Ok(wanted <= MAX_TABLE_ELEMENTS)
    }
}
