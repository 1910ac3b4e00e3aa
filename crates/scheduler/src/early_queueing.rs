//! A shortcut: queues a task as soon as its submit or spawn is *proposed*, and not once that has committed.
//!
//! The task's creation and its assignment then share one commit. If the ledger refuses the creation,
//! the assignment does nothing. Otherwise the task is already pending when `Effect::Ready` comes, and
//! is not queued twice.

use std::time::Instant;

use kiln_ledger::{Ledger, Submission};
use kiln_protocol::events::Spawn;
use kiln_types::{AttemptId, Hint, TaskId};

use crate::{Scheduler, WaitingTask, waiting::MANY_PARENTS};

impl Scheduler {
    /// A child is queued early only if nothing else waits. That includes its job's earlier children that
    /// are waiting for their commit, which it would otherwise overtake.
    pub(crate) fn expect_child(
        &mut self,
        ledger: &Ledger,
        parent: AttemptId,
        spawn: &Spawn,
        now: Instant,
    ) {
        let Some(job) = ledger.job(parent.task.job) else { return };
        if ledger.task(spawn.child).is_some() {
            return;
        }
        if self.placement.shares.waiting() > 0 || self.last_unqueued.contains_key(&parent.task.job)
        {
            self.last_unqueued.insert(parent.task.job, spawn.child);
        } else if job.counts.parents <= MANY_PARENTS
            && ledger.roster().check_eligible(&spawn.spec.options).is_ok()
        {
            let waiting =
                WaitingTask::new(spawn.child, &job.user, &spawn.spec, &spawn.near, &spawn.hint);
            self.enqueue(waiting, &spawn.spec, job.reuse, spawn.equivalent, now);
        }
    }

    /// A job's root is queued early whatever else waits, but not while two submits of its id are on
    /// their way. They may differ, and only the ledger knows which it will take.
    pub(crate) fn expect_root(&mut self, ledger: &Ledger, job: &Submission, now: Instant) {
        let submits = self.uncommitted_submits.entry(job.job.root()).or_default();
        *submits += 1;
        if *submits > 1 {
            self.forget_unless_made(ledger, job.job.root());
        } else if ledger.would_accept(job) && !job.spec.options.is_for_client() {
            let waiting =
                WaitingTask::new(job.job.root(), &job.user, &job.spec, &[], &Hint::default());
            self.enqueue(waiting, &job.spec, job.reuse, None, now);
        }
    }

    /// Drops a task that was queued when it was proposed, if the ledger has not made it after all.
    pub(crate) fn on_creation_committed(&mut self, ledger: &Ledger, task: TaskId) {
        if self.last_unqueued.get(&task.job) == Some(&task) {
            self.last_unqueued.remove(&task.job);
        }
        if let Some(submits @ 2..) = self.uncommitted_submits.remove(&task) {
            self.uncommitted_submits.insert(task, submits - 1);
        }
        self.forget_unless_made(ledger, task);
    }

    fn forget_unless_made(&mut self, ledger: &Ledger, task: TaskId) {
        if ledger.task(task).is_none() {
            self.forget(task);
        }
    }
}
