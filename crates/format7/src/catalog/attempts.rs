//! Tracks what a user's largest attempts have written, so that nothing counts twice against a quota.
//!
//! That could happen in two ways. A recount and a node's report may both include the same pack. And
//! after a fault, or beside a straggler, a task writes again what another of its attempts has
//! written, which is garbage but takes some periods to be collected.
//!
//! The same totals show what a recount has missed, because it was still on its way to the catalog.

use std::{collections::BTreeMap, num::NonZeroU64};

use crate::types::WriterId;
use serde::{Deserialize, Serialize};

/// The most attempts that are tracked for one user.
pub(crate) const MAX_TRACKED_ATTEMPTS: usize = 256;

/// Is common to those attempts of a task that would have been one, had the cluster not lost,
/// evicted or doubled any. At most one of them has its result accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RunId(pub(crate) NonZeroU64);

impl RunId {
    /// The run of writes that only stand in for a guest's memory, or restore what is charged already.
    /// Nothing that outlasts their job leads to them.
    pub(crate) const TEMPORARY: Self = Self(NonZeroU64::MAX);

    /// All of a user's uploads that are charged after one recount has begun, and before the next,
    /// count as one attempt of this run.
    pub(crate) fn of_uploads(round: u64) -> Self {
        Self(NonZeroU64::MIN.saturating_add(round | 1 << 63))
    }

    /// What stands for the writer of such uploads, whose packs' ids have nothing in common.
    pub(crate) fn uploader(self) -> WriterId {
        let bytes = self.0.get().to_le_bytes();
        WriterId(std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0)))
    }
}

/// All that one attempt has written so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AttemptWrites {
    /// Its run.
    pub(crate) run: RunId,
    /// What the ids of its packs start with.
    pub(crate) writer: WriterId,
    /// What its packs count for.
    pub(crate) size_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TrackedAttempts {
    by_writer: BTreeMap<WriterId, Tracked>,
    /// What all but the largest attempt of each run have written.
    repeated_bytes: u64,
    temporary_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tracked {
    writes: AttemptWrites,
    /// The part of it that was charged after the current recount began.
    uncounted_bytes: u64,
    /// The part that was charged in the period before, and that no recount has seen.
    earlier_bytes: u64,
    /// Whether it has asked before a write. What is only reported may have been written long ago.
    has_asked: bool,
    /// The part that is not in its user's usage as garbage could be. To forgive that would free
    /// something else.
    unpaid_bytes: u64,
}

impl Tracked {
    fn new(writes: AttemptWrites) -> Self {
        Self { writes, uncounted_bytes: 0, earlier_bytes: 0, has_asked: false, unpaid_bytes: 0 }
    }

    /// Raises its total. Returns how much of `new_bytes` that shows to be really new.
    fn grow(&mut self, total_bytes: u64, new_bytes: u64) -> u64 {
        let growth_bytes = total_bytes.saturating_sub(self.writes.size_bytes);
        let due_bytes = new_bytes.min(growth_bytes);
        self.writes.size_bytes += growth_bytes;
        self.unpaid_bytes += growth_bytes - due_bytes;
        due_bytes
    }
}

/// How a recount's figure differs from what was charged to tracked attempts.
#[derive(Default)]
pub(crate) struct Corrections {
    /// It has seen this much of what was charged after it began.
    pub(crate) seen_bytes: u64,
    /// It has missed this much of what was charged before.
    pub(crate) missed_bytes: u64,
}

impl TrackedAttempts {
    pub(crate) fn repeated_bytes(&self) -> u64 {
        self.repeated_bytes
    }

    pub(crate) fn temporary_bytes(&self) -> u64 {
        self.temporary_bytes
    }

    /// The uploads of `run`, as they will be after `more_bytes`.
    pub(crate) fn uploads_after(&self, run: RunId, more_bytes: u64) -> AttemptWrites {
        let known_bytes = self.by_writer.get(&run.uploader()).map_or(0, |it| it.writes.size_bytes);
        AttemptWrites {
            run,
            writer: run.uploader(),
            size_bytes: known_bytes.saturating_add(more_bytes),
        }
    }

    /// Takes back an upload that was charged after the current recount began.
    pub(crate) fn refund(&mut self, run: RunId, size_bytes: u64) {
        if let Some(known) = self.by_writer.get_mut(&run.uploader()) {
            known.writes.size_bytes = known.writes.size_bytes.saturating_sub(size_bytes);
            known.uncounted_bytes = known.uncounted_bytes.saturating_sub(size_bytes);
        }
    }

    /// Takes in attempts' totals, each with the part that its node has not reported before. Returns
    /// how much of those parts has been charged already.
    pub(crate) fn report(&mut self, reports: &[(AttemptWrites, u64)]) -> u64 {
        let mut charged_bytes = 0;
        for &(writes, new_bytes) in reports {
            let known = self.entry(writes);
            let due_bytes = known.grow(writes.size_bytes, new_bytes);
            known.uncounted_bytes += due_bytes;
            charged_bytes += new_bytes - due_bytes;
        }
        self.settle();
        charged_bytes
    }

    pub(crate) fn note_asked(&mut self, writer: WriterId) {
        self.by_writer.get_mut(&writer).into_iter().for_each(|known| known.has_asked = true);
    }

    fn entry(&mut self, writes: AttemptWrites) -> &mut Tracked {
        let none = Tracked::new(AttemptWrites { size_bytes: 0, ..writes });
        self.by_writer.entry(writes.writer).or_insert(none)
    }

    pub(crate) fn begin_recount(&mut self) {
        for known in self.by_writer.values_mut() {
            known.earlier_bytes = std::mem::take(&mut known.uncounted_bytes);
        }
    }

    /// Takes in what a recount has seen. If it `is_complete`, it has seen nothing of any other
    /// attempt that wrote in the period before it began.
    pub(crate) fn end_recount(
        &mut self,
        counted: &[AttemptWrites],
        unpaid_bytes: &BTreeMap<WriterId, u64>,
        is_complete: bool,
    ) -> Corrections {
        let counted = counted.iter().map(|&writes| {
            let unpaid_bytes = unpaid_bytes.get(&writes.writer).copied().unwrap_or(0);
            (writes.writer, Tracked { unpaid_bytes, ..Tracked::new(writes) })
        });
        let reported = std::mem::replace(&mut self.by_writer, counted.collect());
        let mut corrections = Corrections::default();
        for Tracked { writes, uncounted_bytes, earlier_bytes, has_asked, .. } in
            reported.into_values()
        {
            let is_counted =
                is_complete && has_asked || self.by_writer.contains_key(&writes.writer);
            let unseen_bytes = uncounted_bytes + if is_counted { earlier_bytes } else { 0 };
            if unseen_bytes > 0 {
                let known = self.entry(writes);
                let due_bytes = known.grow(writes.size_bytes, unseen_bytes);
                (known.uncounted_bytes, known.has_asked) =
                    (due_bytes.min(uncounted_bytes), has_asked);
                corrections.seen_bytes += uncounted_bytes - known.uncounted_bytes;
                corrections.missed_bytes += due_bytes - known.uncounted_bytes;
            }
        }
        self.settle();
        corrections
    }

    /// Forgets the smallest attempts if there are too many, and works out what is garbage.
    fn settle(&mut self) {
        let mut all = Vec::from_iter(self.by_writer.values().map(|it| it.writes));
        all.sort_unstable_by_key(|it| (std::cmp::Reverse(it.size_bytes), it.writer));
        for small in all.split_off(all.len().min(MAX_TRACKED_ATTEMPTS)) {
            self.by_writer.remove(&small.writer);
        }
        for it in &mut all {
            it.size_bytes = it.size_bytes.saturating_sub(self.by_writer[&it.writer].unpaid_bytes);
        }
        all.sort_unstable_by_key(|it| std::cmp::Reverse(it.size_bytes));
        let mut runs = std::collections::BTreeSet::new();
        (self.repeated_bytes, self.temporary_bytes) = (0, 0);
        for AttemptWrites { run, size_bytes, .. } in all {
            if run == RunId::TEMPORARY {
                self.temporary_bytes = self.temporary_bytes.saturating_add(size_bytes);
            } else if !runs.insert(run) {
                self.repeated_bytes = self.repeated_bytes.saturating_add(size_bytes);
            }
        }
    }
}
