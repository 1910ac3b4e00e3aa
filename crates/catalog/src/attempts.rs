//! Tracks what a user's largest attempts have written, so that nothing counts twice against a quota.
//!
//! That could happen in two ways. A recount and a node's report may both include the same pack. And
//! after a fault, or beside a straggler, a task writes again what another of its attempts has
//! written, which is garbage but takes some periods to be collected.

use std::{collections::BTreeMap, num::NonZeroU64};

use kiln_types::WriterId;
use serde::{Deserialize, Serialize};

/// The most attempts that are tracked for one user.
pub const MAX_TRACKED_ATTEMPTS: usize = 256;

/// Is common to those attempts of a task that would have been one, had the cluster not lost,
/// evicted or doubled any. At most one of them has its result accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(pub NonZeroU64);

/// All that one attempt has written so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptWrites {
    /// Its run.
    pub run: RunId,
    /// What the ids of its packs start with.
    pub writer: WriterId,
    /// What its packs count for.
    pub size_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TrackedAttempts {
    /// Each with the part of it that was charged after the current recount began.
    by_writer: BTreeMap<WriterId, (AttemptWrites, u64)>,
    /// What all but the largest attempt of each run have written.
    repeated_bytes: u64,
}

impl TrackedAttempts {
    pub(crate) fn repeated_bytes(&self) -> u64 {
        self.repeated_bytes
    }

    /// Takes in attempts' totals, each with the part that its node has not reported before. Returns
    /// how much of those parts has been charged already.
    pub(crate) fn report(&mut self, reports: &[(AttemptWrites, u64)]) -> u64 {
        let mut charged_bytes = 0;
        for &(writes, new_bytes) in reports {
            let none = (AttemptWrites { size_bytes: 0, ..writes }, 0);
            let (known, uncounted_bytes) = self.by_writer.entry(writes.writer).or_insert(none);
            let due_bytes = new_bytes.min(writes.size_bytes.saturating_sub(known.size_bytes));
            known.size_bytes = known.size_bytes.max(writes.size_bytes);
            *uncounted_bytes += due_bytes;
            charged_bytes += new_bytes - due_bytes;
        }
        self.settle();
        charged_bytes
    }

    pub(crate) fn begin_recount(&mut self) {
        self.by_writer.values_mut().for_each(|(_, uncounted_bytes)| *uncounted_bytes = 0);
    }

    /// Takes in what a recount has seen. Returns how much of that was also charged after it began.
    pub(crate) fn end_recount(&mut self, counted: &[AttemptWrites]) -> u64 {
        let counted = counted.iter().map(|&writes| (writes.writer, (writes, 0)));
        let reported = std::mem::replace(&mut self.by_writer, counted.collect());
        self.report(&Vec::from_iter(reported.into_values().filter(|it| it.1 > 0)))
    }

    /// Forgets the smallest attempts if there are too many, and works out what is repeated.
    fn settle(&mut self) {
        let mut all = Vec::from_iter(self.by_writer.values().map(|it| it.0));
        all.sort_unstable_by_key(|it| (std::cmp::Reverse(it.size_bytes), it.writer));
        for small in all.split_off(all.len().min(MAX_TRACKED_ATTEMPTS)) {
            self.by_writer.remove(&small.writer);
        }
        let mut runs = std::collections::BTreeSet::new();
        let repeats = all.iter().filter(|it| !runs.insert(it.run));
        self.repeated_bytes = repeats.map(|it| it.size_bytes).fold(0, u64::saturating_add);
    }
}
