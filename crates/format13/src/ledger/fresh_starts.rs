//! Gets a job past lost data that no recomputation can put back.
//!
//! Its task may give other bytes each time, as a native tool may, and others may have used the old ones. So
//! the nearest task that is above both its maker and whoever needs it makes a *fresh start*: it begins a new try
//! (`tries.rs`). Cached children are reused as usual, which checks that their results are still stored.

use crate::ledger::{Job, Ledger, tries::Setback};
use crate::types::{AttemptId, TaskId, WriterId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FreshStarts {
    /// Maps each writer of children's arguments to their parent, whether or not that attempt was accepted.
    givers: BTreeMap<WriterId, TaskId>,
    /// Which task has made one for which loss. If that did not help, nor would another.
    made: BTreeSet<(WriterId, TaskId)>,
}

impl FreshStarts {
    pub(crate) fn note_givers(&mut self, writers: Vec<WriterId>, parent: TaskId) {
        self.givers.extend(writers.into_iter().map(|writer| (writer, parent)));
    }

    /// Call this when the job has ended.
    pub(crate) fn close(&mut self) {
        self.givers.clear();
    }
}

impl Job {
    /// The task and its ancestors, nearest first.
    pub fn lineage(&self, id: TaskId) -> impl Iterator<Item = TaskId> {
        let first = self.tasks.contains_key(&id).then_some(id);
        std::iter::successors(first, |it| self.tasks[it].parent)
    }

    /// The task that must make a fresh start if `needer` cannot have `writer`'s packs.
    pub fn fresh_start_for(&self, needer: TaskId, writer: WriterId) -> Option<TaskId> {
        let giver = self.fresh_starts.givers.get(&writer).copied();
        // Of a reused result, only the writer of its root is known. The rest may be any task's.
        let of_reused = (self.counts.reused > 0).then(|| needer.job.root());
        let maker = giver.or_else(|| Some(self.recomputations(writer)?.original)).or(of_reused)?;
        let is_over =
            |id: TaskId| !self.tasks[&id].is_wanted() || self.tasks[&id].decided().is_some();
        if self.lineage(needer).any(is_over) {
            return None;
        }
        let above_maker = BTreeSet::from_iter(self.lineage(maker));
        self.lineage(needer)
            .find(|id| above_maker.contains(id) && self.tasks[id].recomputes.is_none())
            // No client starts again, but the child that it added can.
            .and_then(|id| match self.is_open() && id.is_root() {
                true => self.lineage(needer).find(|it| self.tasks[it].depth == 1),
                false => Some(id),
            })
            .filter(|id| self.tasks[id].recomputes.is_none())
            .filter(|&id| !self.fresh_starts.made.contains(&(writer, id)))
    }
}

impl Ledger {
    /// One fault often loses many writers' packs. The first fresh start ends every attempt below it, so
    /// what those have asked for comes to nothing.
    pub(crate) fn start_afresh(&mut self, needer: AttemptId, writer: WriterId) {
        let job = self.job(needer.task.job).filter(|_| self.is_live(needer));
        let Some(id) = job.and_then(|it| it.fresh_start_for(needer.task, writer)) else { return };
        let job = self.live_job_mut(id.job);
        job.fresh_starts.made.insert((writer, id));
        job.tasks[&id].note_progress();
        self.try_again(id, Setback::LostData);
    }
}
