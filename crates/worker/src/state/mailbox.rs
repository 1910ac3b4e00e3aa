//! The outcomes that one attempt has yet to collect.
//!
//! A guest may await any number of large results and never look at them. So beyond a small amount
//! the node remembers only which tasks have ended, and fetches their outcomes when the guest asks.

use std::{collections::BTreeMap, time::Duration};

use kiln_protocol::session::SMALL_OUTCOME_BYTES;
use kiln_types::{Outcome, TaskId};

const MAX_KEPT_BYTES: usize = 1 << 20;
/// What remembering one task costs, besides its outcome.
const ENTRY_BYTES: usize = 160;
/// How far ahead to look for outcomes to fetch together.
const FETCH_ENTRIES: usize = 1024;

/// The end of a task, with its place in the log's order.
pub(crate) struct HeardEnd {
    pub(crate) number: u64,
    pub(crate) task: TaskId,
    pub(crate) outcome: Outcome,
    /// What the shard's clock said at the end.
    pub(crate) shard_clock: Duration,
}

#[derive(Default)]
pub(crate) struct Mailbox {
    /// By the numbers of their ends.
    entries: BTreeMap<u64, Entry>,
    kept_bytes: usize,
}

struct Entry {
    task: TaskId,
    shard_clock: Duration,
    /// `None` if it must be fetched.
    outcome: Option<Outcome>,
}

impl Mailbox {
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn earliest(&self) -> Option<u64> {
        self.entries.keys().next().copied()
    }

    /// When the earliest of its tasks ended, by the shard's clock.
    pub(crate) fn earliest_time(&self) -> Option<Duration> {
        self.entries.values().next().map(|it| it.shard_clock)
    }

    pub(crate) fn latest(&self) -> Option<u64> {
        self.entries.keys().next_back().copied()
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        (self.kept_bytes + ENTRY_BYTES * self.entries.len()) as u64
    }

    pub(crate) fn push(
        &mut self,
        number: u64,
        task: TaskId,
        shard_clock: Duration,
        outcome: Option<&Outcome>,
    ) {
        let has_room = self.kept_bytes < MAX_KEPT_BYTES;
        let outcome = outcome.filter(|it| has_room || it.size_bytes() <= SMALL_OUTCOME_BYTES);
        self.kept_bytes += outcome.map_or(0, Outcome::size_bytes);
        let other =
            self.entries.insert(number, Entry { task, shard_clock, outcome: outcome.cloned() });
        debug_assert!(other.is_none(), "two ends of one job have the number {number}");
    }

    /// The tasks whose outcomes to fetch, if nothing can be collected without that.
    pub(crate) fn to_fetch(&self, through: u64) -> Vec<TaskId> {
        let mut ahead =
            self.entries.range(..=through).map(|it| it.1).take(FETCH_ENTRIES).peekable();
        if ahead.peek().is_some_and(|it| it.outcome.is_some()) {
            return Vec::new();
        }
        ahead.filter(|it| it.outcome.is_none()).map(|it| it.task).collect()
    }

    /// Removes the earliest entries, until it passes `through` or reaches one whose outcome is neither kept
    /// here nor in `fetched`.
    pub(crate) fn collect(
        &mut self,
        through: u64,
        mut fetched: BTreeMap<TaskId, Outcome>,
    ) -> Vec<HeardEnd> {
        let mut collected = Vec::new();
        while let Some(mut entry) = self.entries.first_entry().filter(|it| *it.key() <= through) {
            let (number, Entry { task, shard_clock, outcome: kept }) =
                (*entry.key(), entry.get_mut());
            self.kept_bytes -= kept.as_ref().map_or(0, Outcome::size_bytes);
            let Some(outcome) = kept.take().or_else(|| fetched.remove(task)) else { break };
            collected.push(HeardEnd { number, task: *task, outcome, shard_clock: *shard_clock });
            entry.remove();
        }
        collected
    }
}
