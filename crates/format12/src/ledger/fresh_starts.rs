//! Gets a job past lost data that no recomputation can put back.
//!
//! Its task may give other bytes each time, as a native tool may, and others may have used the old ones. So
//! the nearest task that is above both its maker and whoever needs it makes a *fresh start*: it runs again,
//! and all its children get new ids. The old ones keep their outcomes (promise 1), and their names never
//! show (promise 2). Cached ones are reused as usual, which checks that their results are still stored.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::{AttemptId, TaskId, WriterId};
use serde::{Deserialize, Serialize};

use crate::ledger::{Effect, Job, Ledger, TaskState, attempts::AttemptExit};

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
    /// Whether it has ever gone on without data that was lost.
    pub fn has_started_afresh(&self) -> bool {
        !self.fresh_starts.made.is_empty()
    }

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
            |id: TaskId| self.tasks[&id].is_replaced || self.tasks[&id].decided().is_some();
        if self.lineage(needer).any(is_over) {
            return None;
        }
        let above_maker = BTreeSet::from_iter(self.lineage(maker));
        self.lineage(needer)
            .find(|id| above_maker.contains(id) && self.tasks[id].recomputes.is_none())
            .filter(|&id| !self.fresh_starts.made.contains(&(writer, id)))
    }
}

impl Ledger {
    /// One fault often loses many writers' packs. The first fresh start ends every attempt below it, so
    /// what those have asked for comes to nothing.
    pub(crate) fn start_afresh(&mut self, needer: AttemptId, writer: WriterId) -> Option<()> {
        let job = self.job(needer.task.job).filter(|_| self.is_live(needer))?;
        let id = job.fresh_start_for(needer.task, writer)?;
        for live in job.tasks[&id].live().to_vec() {
            self.displace(AttemptId { task: id, number: live.number }, AttemptExit::Fenced);
        }
        self.discard_transcripts(&[id]);
        let job = self.job_mut(id.job)?;
        job.fresh_starts.made.insert((writer, id));
        for child in job.tasks[&id].children.clone() {
            job.tasks[&child].is_replaced = true;
        }
        let task = &mut job.tasks[&id];
        task.cancelled.clear();
        task.disowned.renew_all();
        task.note_progress();
        if task.state == TaskState::Parked {
            task.state = TaskState::Waiting;
            self.effects.push(Effect::Ready(id));
        }
        self.cancel_children(id)
    }
}
