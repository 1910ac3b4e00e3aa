//! Follows which of a job's commands wait for a slot.

use std::collections::BTreeMap;

use kiln_protocol::watch::{GetTasks, PendingReason, Select, TaskStatus, TasksPage, WhyQueued};
use kiln_types::TaskId;

use crate::Job;

/// A job's queued commands, as they were last listed. Each listing asks only for what has changed.
#[derive(Default)]
pub struct Backlog {
    version: u32,
    /// Each with its name, by its index in the job.
    queued: BTreeMap<u32, (TaskId, String)>,
}

impl Job {
    /// How many of its tasks have slots, if any other is queued.
    pub async fn slots_while_queued(&self) -> Option<u64> {
        let job = self.page(0, u32::MAX).await?.job;
        (job.queued() > 0).then_some(job.running)
    }

    /// The commands that wait for a slot, with their names. There are none if the last one waits for
    /// anything else, such as a colleague's equal command.
    pub async fn waiting(&self, backlog: &mut Backlog) -> Option<Vec<(TaskId, String)>> {
        let (mut next, mut version) = (Some(0), None);
        while let Some(from) = next {
            let page = self.page(backlog.version, from).await?;
            (next, version) = (page.next, version.or(Some(page.job.version)));
            // The root's own children are batches.
            for task in page.tasks.into_iter().filter(|it| it.parent.is_some_and(|at| at != 0)) {
                match task.history.status {
                    TaskStatus::Queued => {
                        backlog.queued.insert(task.index, (task.id, task.call.entrypoint))
                    }
                    _ => backlog.queued.remove(&task.index),
                };
            }
        }
        backlog.version = version?;
        let task = backlog.queued.values().next_back()?.0;
        let reason = self.client.leaders().call(&WhyQueued { task }).await.ok()?.ok()??;
        matches!(reason, PendingReason::Slot { .. })
            .then(|| backlog.queued.values().cloned().collect())
    }

    async fn page(&self, since: u32, from: u32) -> Option<TasksPage> {
        let call = GetTasks { job: self.id, select: Select::All, since, from };
        self.client.leaders().call(&call).await.ok()?.ok()
    }
}
