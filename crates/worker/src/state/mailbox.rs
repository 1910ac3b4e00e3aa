//! The outcomes that one attempt has yet to collect.
//!
//! A guest may await any number of large results and never look at them. So beyond a small amount
//! the node remembers only which tasks have ended, and fetches their outcomes when the guest asks.

use std::collections::VecDeque;

use kiln_protocol::session::SMALL_OUTCOME_BYTES;
use kiln_types::{Outcome, TaskId};

const MAX_KEPT_BYTES: usize = 1 << 20;
/// What remembering one task costs, besides its outcome.
const ENTRY_BYTES: usize = 128;
/// How far ahead to look for outcomes to fetch together.
const FETCH_ENTRIES: usize = 1024;

#[derive(Default)]
pub(crate) struct Mailbox {
    /// In the order that they ended.
    entries: VecDeque<(TaskId, Option<Outcome>)>,
    kept_bytes: usize,
}

impl Mailbox {
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        (self.kept_bytes + ENTRY_BYTES * self.entries.len()) as u64
    }

    pub(crate) fn push(&mut self, task: TaskId, outcome: Option<&Outcome>) {
        let has_room = self.kept_bytes < MAX_KEPT_BYTES;
        let outcome = outcome.filter(|it| has_room || it.size_bytes() <= SMALL_OUTCOME_BYTES);
        self.kept_bytes += outcome.map_or(0, Outcome::size_bytes);
        self.entries.push_back((task, outcome.cloned()));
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
