//! Explains why a task has no node yet, and how far it has got.

use kiln_ledger::{Ledger, Task, TaskState};
use kiln_protocol::{TaskProgress, watch::PendingReason};
use kiln_types::TaskId;

use crate::{Needs, Scheduler, reuse::open_tasks, waiting::may_wait_for_others};

/// At most this many absent nodes are named in an explanation.
const NAMED_NODES: usize = 5;

impl Scheduler {
    /// Why the task is still in the queue, or `None` if it is not. Of the nodes that are away, it
    /// names only those for whose name `may_return` holds.
    pub fn pending_reason(
        &self,
        ledger: &Ledger,
        id: TaskId,
        task: &Task,
        may_return: impl Fn(&str) -> bool,
    ) -> Option<PendingReason> {
        if task.state != TaskState::Waiting {
            return None;
        }
        if ledger.is_short_of_room(id.job) {
            return Some(PendingReason::Room);
        }
        if let Some(name) = ledger.seats().awaited_by(id) {
            return Some(PendingReason::Seat(name.into()));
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
            let away = away.iter().filter(|node| may_return(&node.info.name));
            let away = away.take(NAMED_NODES).map(|node| node.info.name.clone()).collect();
            let Needs { labels, memory_bytes } = needs;
            return Some(PendingReason::Node { labels, memory_bytes, away });
        }
        let slots = up.iter().map(|node| u64::from(node.info.slots)).sum();
        Some(PendingReason::Slot { slots, queued: self.waiting() })
    }

    /// How far a task has got, for an equal task of `user`'s that may wait for its result.
    pub fn progress(&self, ledger: &Ledger, user: &str, id: TaskId) -> TaskProgress {
        let is_foreign = ledger.job(id.job).is_some_and(|job| *job.user != *user);
        let queued = |job_tasks, Needs { labels, memory_bytes }| TaskProgress::Queued {
            job_tasks,
            labels,
            memory_bytes,
            is_foreign,
        };
        let Some(task) = ledger.task(id) else {
            return if self.is_pending(id) {
                queued(0, Needs::default())
            } else {
                TaskProgress::Gone
            };
        };
        match task.state {
            TaskState::Ended(_) => TaskProgress::Gone,
            // Its job may be waiting for the asker's to end.
            _ if ledger.is_short_of_room(id.job) => TaskProgress::Gone,
            // The asker may have the seat that it waits for.
            _ if ledger.seats().awaited_by(id).is_some() => TaskProgress::Gone,
            TaskState::Waiting if self.reuse.is_making_way(id) && !is_foreign => TaskProgress::Gone,
            // It is behind nothing yet, and cannot be recalled until it is.
            TaskState::Waiting if self.reuse.is_pending(id) => queued(0, Needs::default()),
            TaskState::Waiting if !self.assigning.contains(&id) => {
                queued(open_tasks(ledger, id), Needs::of(&task.spec))
            }
            _ => TaskProgress::Running { may_wait: may_wait_for_others(task), is_foreign },
        }
    }
}
