//! The outcomes that one attempt has yet to collect.
//!
//! A guest may await any number of large results and never look at them. So beyond a small amount
//! the node remembers only which tasks have ended, and fetches their outcomes when the guest asks.

use std::collections::{BTreeMap, VecDeque};

use kiln_protocol::session::SMALL_OUTCOME_BYTES;
use kiln_types::{Outcome, TaskId};

const MAX_KEPT_BYTES: usize = 1 << 20;
/// What remembering one task costs, besides its outcome.
const ENTRY_BYTES: usize = 128;
/// How far ahead to look for outcomes to fetch together.
const FETCH_ENTRIES: usize = 1024;

#[derive(Default)]
pub(crate) struct Mailbox {
    /// In the order in which they will be collected.
    entries: VecDeque<(TaskId, Option<Outcome>)>,
    /// While the attempt is choosing which ends to hear of, the others, with their order of arrival.
    held: Option<BTreeMap<TaskId, (u64, Option<Outcome>)>>,
    arrival_count: u64,
    kept_bytes: usize,
}

impl Mailbox {
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        let count = self.entries.len() + self.held.as_ref().map_or(0, BTreeMap::len);
        (self.kept_bytes + ENTRY_BYTES * count) as u64
    }

    pub(crate) fn push(&mut self, task: TaskId, outcome: Option<&Outcome>) {
        let has_room = self.kept_bytes < MAX_KEPT_BYTES;
        let outcome = outcome.filter(|it| has_room || it.size_bytes() <= SMALL_OUTCOME_BYTES);
        self.kept_bytes += outcome.map_or(0, Outcome::size_bytes);
        self.arrival_count += 1;
        match &mut self.held {
            Some(held) => _ = held.insert(task, (self.arrival_count, outcome.cloned())),
            None => self.entries.push_back((task, outcome.cloned())),
        }
    }

    /// Holds back every end but those of `tasks`, until [`Self::select_all`]. Returns false if some of those
    /// have yet to come, and then holds back the others too.
    pub(crate) fn select(&mut self, tasks: &[TaskId]) -> bool {
        let held = self.held.get_or_insert_default();
        held.extend(self.entries.drain(..).zip(0..).map(|((task, it), at)| (task, (at, it))));
        if !tasks.iter().rev().all(|it| held.contains_key(it)) {
            return false;
        }
        self.entries.extend(tasks.iter().filter_map(|it| Some((*it, held.remove(it)?.1))));
        true
    }

    /// Lets all ends be collected, in the order in which they came.
    pub(crate) fn select_all(&mut self) {
        let mut held = Vec::from_iter(self.held.take().unwrap_or_default());
        held.sort_unstable_by_key(|&(_, (arrival, _))| arrival);
        self.entries.extend(held.into_iter().map(|(task, (_, outcome))| (task, outcome)));
    }

    /// The tasks whose outcomes to fetch, if nothing can be collected without that.
    pub(crate) fn to_fetch(&self) -> Option<Vec<TaskId>> {
        self.entries.front().filter(|(_, outcome)| outcome.is_none())?;
        let ahead = self.entries.iter().take(FETCH_ENTRIES);
        Some(ahead.filter(|(_, outcome)| outcome.is_none()).map(|&(task, _)| task).collect())
    }

    /// Removes entries from the front until it reaches one whose outcome is neither kept here nor
    /// next in `fetched`.
    pub(crate) fn collect(&mut self, fetched: Vec<Outcome>) -> Vec<(TaskId, Outcome)> {
        let (mut fetched, mut collected) = (fetched.into_iter(), Vec::new());
        while let Some((task, kept)) = self.entries.front_mut() {
            self.kept_bytes -= kept.as_ref().map_or(0, Outcome::size_bytes);
            let Some(outcome) = kept.take().or_else(|| fetched.next()) else { break };
            collected.push((*task, outcome));
            self.entries.pop_front();
        }
        if self.entries.is_empty() {
            self.entries.shrink_to(FETCH_ENTRIES);
        }
        collected
    }
}
