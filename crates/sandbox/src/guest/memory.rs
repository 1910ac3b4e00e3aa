//! The limit on memory, which covers linear memory and what the node keeps on the guest's behalf.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use kiln_types::{Failure, FailureKind, Stopped};
use wasmtime::{ResourceLimiter, Result};

use crate::{Host, MAX_MEMORY_BYTES, engine::MAX_TABLE_ELEMENTS};

/// The host is told of changes in steps of one WebAssembly page.
const STEP_BYTES: u64 = 64 << 10;
/// The blobs that are kept in their handles may take one part in this many of a guest's limit.
const INLINE_SHARE: u64 = 8;

/// All that the node holds for a guest. Only one thread uses it at a time.
pub(super) struct Footprint {
    host: Arc<dyn Host>,
    /// What the [`MemoryLimiter`] knows of.
    heap_bytes: AtomicU64,
    /// Its native stack, which differs from node to node and so cannot count against its limit.
    stack_bytes: AtomicU64,
}

impl Footprint {
    pub(super) fn new(host: Arc<dyn Host>) -> Self {
        Self { host, heap_bytes: 0.into(), stack_bytes: 0.into() }
    }

    pub(super) fn set_stack(&self, size_bytes: u64) {
        self.set(&self.stack_bytes, size_bytes / STEP_BYTES * STEP_BYTES);
    }

    fn set(&self, part: &AtomicU64, size_bytes: u64) {
        if part.swap(size_bytes, Relaxed) / STEP_BYTES != size_bytes / STEP_BYTES {
            self.host.set_memory(self.heap_bytes.load(Relaxed) + self.stack_bytes.load(Relaxed));
        }
    }
}

pub(super) struct MemoryLimiter {
    footprint: Arc<Footprint>,
    limit_bytes: u64,
    size_bytes: u64,
    /// The part of `size_bytes` that is outcomes which the guest has yet to take.
    outcomes_bytes: u64,
    /// The most that one host call has copied out of the guest. The node reserves that much in
    /// addition.
    arguments_bytes: u64,
    /// The bytes of the small blobs that are kept in their handles. That is the node's choice, so
    /// they do not count against the limit either.
    inline_bytes: u64,
    /// The part of `size_bytes` that is small blobs which the store refused, and why it did.
    refused: Option<(u64, Failure)>,
}

impl MemoryLimiter {
    pub(super) fn new(footprint: Arc<Footprint>, limit_bytes: u64) -> Self {
        Self {
            footprint,
            limit_bytes: limit_bytes.min(MAX_MEMORY_BYTES),
            size_bytes: 0,
            outcomes_bytes: 0,
            arguments_bytes: 0,
            inline_bytes: 0,
            refused: None,
        }
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns the size after adding `more_bytes`, or fails if that is over the limit.
    pub(super) fn size_with(&self, more_bytes: usize) -> Result<u64, Failure> {
        let size_bytes = self.size_bytes.saturating_add(more_bytes as u64);
        if size_bytes > self.limit_bytes {
            if let Some((refused_bytes, why)) = &self.refused
                && size_bytes.saturating_sub(*refused_bytes) <= self.limit_bytes
            {
                return Err(why.clone());
            }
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

    /// Charges for a host call's arguments, which the node keeps for as long as the call waits.
    /// They are checked against the limit separately, so that a guest whose memory is nearly full
    /// can still write.
    pub(super) fn charge_arguments(&mut self, size_bytes: usize) -> Result<(), Failure> {
        let size_bytes = size_bytes as u64;
        let limit = self.limit_bytes;
        if size_bytes > limit {
            let message = format!(
                "the task passed {size_bytes} bytes to one call, over its {limit}; raise `memory`"
            );
            return Err(Failure::new(FailureKind::MemoryLimit, message));
        }
        if size_bytes / STEP_BYTES > self.arguments_bytes / STEP_BYTES {
            self.arguments_bytes = size_bytes;
            self.report();
        }
        Ok(())
    }

    pub(super) fn set_outcomes(&mut self, size_bytes: usize) -> Result<(), Failure> {
        self.size_bytes -= std::mem::take(&mut self.outcomes_bytes);
        self.grow(size_bytes)?;
        self.outcomes_bytes = size_bytes as u64;
        Ok(())
    }

    /// Releases the charge for outcomes that the guest has taken. `left_bytes` is the size of those
    /// that remain.
    pub(super) fn release_outcomes(&mut self, left_bytes: usize) {
        let freed_bytes = self.outcomes_bytes.saturating_sub(left_bytes as u64);
        self.outcomes_bytes -= freed_bytes;
        self.size_bytes -= freed_bytes;
    }

    pub(super) fn grow(&mut self, by_bytes: usize) -> Result<(), Failure> {
        self.size_bytes = self.size_with(by_bytes)?;
        self.report();
        Ok(())
    }

    pub(super) fn shrink(&mut self, by_bytes: u64) {
        self.size_bytes -= by_bytes;
        self.report();
    }

    /// Call this before a small blob is charged to the guest, because the store has refused it.
    pub(super) fn note_refused(&mut self, len_bytes: u64, why: Failure) {
        self.refused.get_or_insert((0, why)).0 += len_bytes;
    }

    /// Whether another small blob may be kept in its handle.
    pub(super) fn may_inline(&self, len_bytes: usize) -> bool {
        self.inline_bytes + len_bytes as u64 <= self.limit_bytes / INLINE_SHARE
    }

    /// Counts a small blob for the node only, if it [`Self::may_inline`]. Returns whether it did.
    pub(super) fn add_inline(&mut self, len_bytes: usize) -> bool {
        let may_inline = self.may_inline(len_bytes);
        self.inline_bytes += if may_inline { len_bytes as u64 } else { 0 };
        may_inline
    }

    fn report(&self) {
        let size_bytes = self.size_bytes + self.arguments_bytes + self.inline_bytes;
        self.footprint.set(&self.footprint.heap_bytes, size_bytes);
    }
}

impl ResourceLimiter for MemoryLimiter {
    /// Growth past the task's limit fails the task. Returning false would make it abort without
    /// saying why.
    fn memory_growing(&mut self, now: usize, wanted: usize, own: Option<usize>) -> Result<bool> {
        if own.is_some_and(|own| wanted > own && (own as u64) < self.limit_bytes) {
            return Ok(false);
        }
        self.grow(wanted.saturating_sub(now))?;
        Ok(true)
    }

    /// Growth that the module or the task's limit forbids never gets this far, so the machine
    /// itself is out of memory. The attempt is stopped, because the task would otherwise fail
    /// through no fault of its own.
    fn memory_grow_failed(&mut self, _cause: wasmtime::Error) -> Result<()> {
        self.footprint.host.memory_refused(self.size_bytes);
        Err(Stopped.into())
    }

    fn table_growing(&mut self, now: usize, wanted: usize, own: Option<usize>) -> Result<bool> {
        if wanted > own.unwrap_or(usize::MAX).min(MAX_TABLE_ELEMENTS) {
            return Ok(false);
        }
        self.grow(wanted.saturating_sub(now) * size_of::<usize>())?;
        Ok(true)
    }
}
