//! Tracks the packs that wait in this node's memory until they can be stored.

use std::{collections::BTreeMap, sync::atomic::AtomicBool};

use kiln_types::AttemptId;
use parking_lot::Mutex;

use super::{Store, WriteTerms};

/// A node should take no more work while this much waits in its memory.
const MAX_WAITING_BYTES: usize = 256 << 20;
/// A pack counts for at least this much, since a whole attempt waits with it.
const MIN_WEIGHT_BYTES: usize = 1 << 20;

/// The attempt on whose behalf packs are stored. They stop waiting once this is dropped.
#[derive(Default)]
pub(super) struct WriteOwner {
    pub attempt: std::sync::OnceLock<AttemptId>,
    /// Once this is set, its packs fail at once if there is no space for them.
    pub fails_when_full: AtomicBool,
    pub terms: std::sync::OnceLock<WriteTerms>,
}

impl WriteOwner {
    pub fn attempt(&self) -> Option<AttemptId> {
        self.attempt.get().copied()
    }

    pub fn terms(&self) -> WriteTerms {
        self.terms.get().copied().unwrap_or_default()
    }
}

/// What a pack waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Awaited {
    DiskSpace,
    /// Shard 0's answer to whether it fits in its user's quota, or room there.
    Quota,
}

/// The total weight of the waiting packs, in bytes, by attempt and cause.
#[derive(Default)]
pub(super) struct WaitingWrites(Mutex<BTreeMap<(Option<AttemptId>, Awaited), usize>>);

/// Counts one pack in [`WaitingWrites`] until it is dropped.
pub(super) struct WaitingWrite<'a> {
    all: &'a WaitingWrites,
    key: (Option<AttemptId>, Awaited),
    weight_bytes: usize,
}

impl WaitingWrites {
    pub fn enter(
        &self,
        attempt: Option<AttemptId>,
        awaited: Awaited,
        size_bytes: usize,
    ) -> WaitingWrite<'_> {
        let (key, weight_bytes) = ((attempt, awaited), size_bytes.max(MIN_WEIGHT_BYTES));
        *self.0.lock().entry(key).or_default() += weight_bytes;
        WaitingWrite { all: self, key, weight_bytes }
    }

    /// Whether the packs that wait for a quota have half of what would back the node up.
    pub fn is_half_full(&self) -> bool {
        let all = self.0.lock();
        let weights = all.iter().filter(|((_, awaited), _)| *awaited == Awaited::Quota);
        weights.map(|(_, weight_bytes)| weight_bytes).sum::<usize>() > MAX_WAITING_BYTES / 2
    }

    fn has(&self, attempt: AttemptId, awaited: Awaited) -> bool {
        self.0.lock().contains_key(&(Some(attempt), awaited))
    }
}

impl Drop for WaitingWrite<'_> {
    fn drop(&mut self) {
        let mut weights_bytes = self.all.0.lock();
        weights_bytes.entry(self.key).and_modify(|total| *total -= self.weight_bytes);
        weights_bytes.retain(|_, total| *total > 0);
    }
}

impl Store {
    /// Whether anything that `attempt` has written waits for disk space.
    pub fn awaits_disk_space(&self, attempt: AttemptId) -> bool {
        self.node.waiting_writes.has(attempt, Awaited::DiskSpace)
    }

    /// Whether anything that `attempt` has written waits for disk space, or for shard 0 to check
    /// its user's quota.
    pub fn has_waiting_writes(&self, attempt: AttemptId) -> bool {
        self.awaits_disk_space(attempt) || self.awaits_quota(attempt)
    }

    /// Whether anything that `attempt` has written waits for shard 0, or for room in its user's quota.
    pub fn awaits_quota(&self, attempt: AttemptId) -> bool {
        self.node.waiting_writes.has(attempt, Awaited::Quota)
    }

    /// Whether so many writes wait that the node should take no more work.
    pub fn is_backed_up(&self) -> bool {
        self.node.waiting_writes.0.lock().values().sum::<usize>() > MAX_WAITING_BYTES
    }
}
