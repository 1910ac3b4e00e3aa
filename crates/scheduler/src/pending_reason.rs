//! Explains why a task has no node yet, and how far it has got.

use kiln_ledger::{Ledger, Task, TaskState};
use kiln_protocol::{TaskProgress, watch::PendingReason};
use kiln_types::TaskId;

use crate::{Needs, Scheduler, reuse::open_tasks};

/// At most this many absent nodes are named in an explanation.
const NAMED_NODES: usize = 5;

impl Scheduler {
    /// Why the task is still in the queue, or `None` if it is not.
    pub fn pending_reason(
        &self,
        ledger: &Ledger,
        id: TaskId,
        task: &Task,
    ) -> Option<PendingReason> {
        if task.state != TaskState::Waiting {
            return None;
        }
        if self.reuse.is_pending(id) {
            return Some(PendingReason::EqualTask);
        }
        let needs = Needs::of(&task.spec);
        let takes_it =
            |node| self.quarantine.is_connected(node) && self.placement.farm.allows(node, &needs);
        let (up, away): (Vec<_>, Vec<_>) = (ledger.roster().members())
            .filter(|node| node.info.suits(&needs.labels, needs.memory_bytes))
            .partition(|node| node.is_in_service() && takes_it(node.info.node.id));
        if up.is_empty() {
            let away = away.iter().take(NAMED_NODES).map(|node| node.info.name.clone()).collect();
            let Needs { labels, memory_bytes } = needs;
            return Some(PendingReason::Node { labels, memory_bytes, away });
        }
        let slots = up.iter().map(|node| u64::from(node.info.slots)).sum();
        Some(PendingReason::Slot { slots, queued: self.waiting() })
    }

    /// How far a task has got, for an equal task of `user`'s that may wait for its result.
    pub fn progress(&self, ledger: &Ledger, user: &str, id: TaskId) -> TaskProgress {
        let is_foreign = ledger.job(id.job).is_some_and(|job| *job.user != *user);
        let queued = TaskProgress::Queued { job_tasks: open_tasks(ledger, id), is_foreign };
        match ledger.task(id).map(|task| &task.state) {
            Some(TaskState::Running(_) | TaskState::Parked | TaskState::Ending(_)) => {
                TaskProgress::Running { is_foreign }
            }
            Some(TaskState::Waiting) => queued,
            None if self.is_pending(id) => queued,
            Some(TaskState::Ended(_)) | None => TaskProgress::Gone,
        }
    }
}
