//! Ends a task, and cancels whatever is unfinished below it.
//!
//! For a million tasks that takes seconds, in which the shard would serve nobody. So in a large job
//! it is done by a *sweep*: a series of [`LedgerCommand::Sweep`](crate::ledger::LedgerCommand::Sweep), with other
//! commands between them. A task gets its outcome only after all its descendants have theirs, so once it
//! can be joined, nothing below it can be assigned.

use crate::ledger::{Job, Ledger, TaskState, attempts::AttemptExit};
use crate::types::{AttemptId, JobId, Outcome, TaskId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
/// A job of up to this many tasks needs no sweep. Cancelling all of them takes about 0.1 s.
pub(crate) const SMALL_JOB_TASKS: u64 = 32_768;

/// How many tasks one step of a sweep looks at.
const STEP_TASKS: usize = 4_096;

/// A job's walks take turns of this many tasks, so that a small cancel does not wait for a large one.
const TURN_TASKS: usize = 64;

/// For each job that is being swept, a walk for each task whose end began one.
pub(crate) type Sweeps = BTreeMap<JobId, VecDeque<Walk>>;

/// The stack of a walk down a subtree.
type Walk = Vec<SweepCursor>;

/// A task whose first `unvisited` children are yet to be cancelled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SweepCursor {
    parent: TaskId,
    unvisited: usize,
}

impl Ledger {
    /// Whether some task of this job is yet to be cancelled because one above it has ended.
    pub fn is_being_swept(&self, job: JobId) -> bool {
        self.sweeps.contains_key(&job)
    }

    /// Whether the job's root has its outcome and only waits for the sweep to finish. The ledger
    /// assigns no task of such a job, and ignores its attempts' events.
    pub fn is_ending(&self, job: JobId) -> bool {
        self.is_being_swept(job)
            && self.task(job.root()).is_some_and(|root| matches!(root.state, TaskState::Ending(_)))
    }

    /// Gives a task its outcome, unless it has one, and cancels its unfinished descendants. This is
    /// the fence of promise 4: once the task has its outcome, no task in the subtree can be assigned,
    /// and no attempt in it is live.
    pub(crate) fn end(&mut self, id: TaskId, outcome: Outcome) {
        let cursor = self.end_one_task(id, outcome);
        self.begin_sweep(id.job, cursor);
    }

    /// Cancels the children that a task has now. It goes on, and may spawn others meanwhile.
    pub(crate) fn cancel_children(&mut self, parent: TaskId) {
        let task = self.task(parent).filter(|it| it.has_open_children());
        let cursor = task.map(|it| SweepCursor { parent, unvisited: it.children.len() });
        self.begin_sweep(parent.job, cursor);
    }

    fn begin_sweep(&mut self, job: JobId, cursor: Option<SweepCursor>) {
        if let Some(cursor) = cursor {
            self.sweeps.entry(job).or_default().push_back(vec![cursor]);
        }
        let is_small = |job: &Job| job.counts.tasks <= SMALL_JOB_TASKS;
        if self.is_being_swept(job) && self.job(job).is_some_and(is_small) {
            self.sweep_at_most(job, usize::MAX);
        }
    }

    pub(crate) fn sweep(&mut self, job: JobId) {
        self.sweep_at_most(job, STEP_TASKS);
    }

    fn sweep_at_most(&mut self, job: JobId, budget_tasks: usize) {
        let Some(mut walks) = self.sweeps.remove(&job) else { return };
        for _ in 0..budget_tasks / TURN_TASKS {
            let Some(mut walk) = walks.pop_front() else { break };
            (0..TURN_TASKS).for_each(|_| self.advance(&mut walk));
            walks.extend((!walk.is_empty()).then_some(walk));
        }
        // One walk may have ended the root while another had only ended tasks left to leave.
        if !walks.is_empty() && self.outcome(job.root()).is_none() {
            self.sweeps.insert(job, walks);
        }
    }

    /// Cancels one more child of the task on top of `walk`, or leaves that task.
    fn advance(&mut self, walk: &mut Walk) {
        let Some(cursor) = walk.last_mut() else { return };
        let id = cursor.parent;
        if let Some(child) = self.next_child(cursor) {
            return walk.extend(self.end_one_task(child, Outcome::Cancelled));
        }
        walk.pop();
        // If a child is still open, another walk is below it, and comes up here afterwards.
        let Some(task) = self.task(id).filter(|task| !task.has_open_children()) else { return };
        if let TaskState::Ending(outcome) = &task.state {
            let above = task.parent.filter(|_| walk.is_empty());
            walk.extend(above.map(|parent| SweepCursor { parent, unvisited: 0 }));
            self.record_outcome(id, outcome.clone());
        }
    }

    fn next_child(&self, cursor: &mut SweepCursor) -> Option<TaskId> {
        let parent = self.task(cursor.parent).filter(|parent| parent.has_open_children())?;
        cursor.unvisited = cursor.unvisited.checked_sub(1)?;
        parent.children.get(cursor.unvisited).copied()
    }

    /// Fences a task and decides its outcome. Returns a cursor if it has children to cancel.
    fn end_one_task(&mut self, id: TaskId, outcome: Outcome) -> Option<SweepCursor> {
        let task = self.task(id)?;
        if task.decided().is_some() {
            return None;
        }
        let cursor = SweepCursor { parent: id, unvisited: task.children.len() };
        let cursor = task.has_open_children().then_some(cursor);
        for live in task.live().to_vec() {
            self.drop_attempt(AttemptId { task: id, number: live.number }, AttemptExit::Fenced);
        }
        if cursor.is_some() {
            self.task_mut(id)?.state = TaskState::Ending(outcome);
        } else {
            self.record_outcome(id, outcome);
        }
        cursor
    }
}
