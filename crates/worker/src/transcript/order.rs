//! The order in which earlier attempts heard of tasks' ends, for an attempt that has departed from them.
//!
//! It may still spawn most of the same children. If it hears of those in the same order, then branches
//! that go on to make equal calls make them in the same order, and so get their own children back.

use std::collections::BTreeMap;

use kiln_types::TaskId;

use super::step::{TaskKey, shorten};

/// Which wait reported an end, and its place in that report.
type Rank = (u32, u32);

#[derive(Default)]
pub(super) struct EarlierOrder {
    /// The ends that this attempt has yet to hear of.
    ranks: BTreeMap<TaskKey, Rank>,
    /// Those of them that it waits for.
    awaited: BTreeMap<Rank, TaskId>,
}

impl EarlierOrder {
    /// If a task is in several reports, the first counts.
    pub(super) fn new(reports: Vec<Vec<TaskKey>>) -> Self {
        let mut ranks = BTreeMap::new();
        for (number, report) in (0..).zip(reports) {
            for (place, key) in (0..).zip(report) {
                ranks.entry(key).or_insert((number, place));
            }
        }
        Self { ranks, awaited: BTreeMap::new() }
    }

    pub(super) fn reports(&self) -> Vec<Vec<TaskKey>> {
        let mut ranked = Vec::from_iter(self.ranks.iter().map(|(&key, &rank)| (rank, key)));
        ranked.sort_unstable();
        let reports = ranked.chunk_by(|(one, _), (other, _)| one.0 == other.0);
        reports.map(|report| report.iter().map(|&(_, key)| key).collect()).collect()
    }

    pub(super) fn len(&self) -> usize {
        self.ranks.len() + self.awaited.len()
    }

    pub(super) fn note_awaited(&mut self, task: TaskId) {
        self.awaited.extend(self.ranks.get(&shorten(task)).map(|&rank| (rank, task)));
    }

    pub(super) fn note_heard(&mut self, task: TaskId) {
        self.ranks.remove(&shorten(task)).and_then(|rank| self.awaited.remove(&rank));
    }

    /// The awaited tasks of the earliest report that has any.
    pub(super) fn next_report(&self) -> Option<Vec<TaskId>> {
        let (&(number, _), _) = self.awaited.first_key_value()?;
        Some(self.awaited.range(..=(number, u32::MAX)).map(|(_, &task)| task).collect())
    }
}
