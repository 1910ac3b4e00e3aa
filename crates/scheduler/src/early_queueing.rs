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
    /// A child is queued early only if nothing else waits.
    pub(crate) fn expect_child(
        &mut self,
        ledger: &Ledger,
        parent: AttemptId,
        spawn: &Spawn,
        now: Instant,
    ) {
        let Some(job) = ledger.job(parent.task.job) else { return };
        if self.placement.shares.waiting() == 0
            && job.counts.parents <= MANY_PARENTS
            && ledger.task(spawn.child).is_none()
            && ledger.roster().check_eligible(&spawn.spec.options).is_ok()
        {
            let waiting =
                WaitingTask::new(spawn.child, &job.user, &spawn.spec, &spawn.near, &spawn.hint);
            self.enqueue(waiting, &spawn.spec, job.reuse, spawn.equivalent, now);
        }
    }

    /// A job's root is queued early whatever else waits.
    pub(crate) fn expect_root(&mut self, ledger: &Ledger, job: &Submission, now: Instant) {
        if ledger.would_accept(job) {
            let waiting =
                WaitingTask::new(job.job.root(), &job.user, &job.spec, &[], &Hint::default());
            self.enqueue(waiting, &job.spec, job.reuse, None, now);
        }
    }

    /// Drops a task that was queued when it was proposed, if the ledger has not made it after all.
    pub(crate) fn forget_if_refused(&mut self, ledger: &Ledger, task: TaskId) {
        if ledger.task(task).is_none() {
            self.forget(task);
        }
    }
}
