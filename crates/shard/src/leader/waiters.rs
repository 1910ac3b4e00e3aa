//! Remembers who waits for each task to end, besides its parent.

use std::collections::BTreeMap;

use kiln_protocol::JOIN_POLL;
use kiln_types::{JobId, NodeId, TaskId};
use tokio::{sync::oneshot, time::Instant};

pub(super) struct TaskWaiters {
    by_task: BTreeMap<TaskId, Waiters>,
    /// The client of each open job, if it waits for any of the job's tasks.
    followers: BTreeMap<JobId, Vec<oneshot::Sender<()>>>,
    pruned_at: Instant,
}

/// Who waits for one task.
#[derive(Default)]
pub(super) struct Waiters {
    pub(super) nodes: Vec<NodeId>,
    pub(super) clients: Vec<oneshot::Sender<()>>,
}

impl TaskWaiters {
    pub(super) fn new(now: Instant) -> Self {
        Self { by_task: BTreeMap::new(), followers: BTreeMap::new(), pruned_at: now }
    }

    pub(super) fn add_node(&mut self, task: TaskId, node: NodeId) {
        let nodes = &mut self.by_task.entry(task).or_default().nodes;
        if !nodes.contains(&node) {
            nodes.push(node);
        }
    }

    pub(super) fn add_client(&mut self, task: TaskId, client: oneshot::Sender<()>) {
        self.by_task.entry(task).or_default().clients.push(client);
    }

    pub(super) fn add_follower(&mut self, job: JobId, client: oneshot::Sender<()>) {
        self.followers.entry(job).or_default().push(client);
    }

    /// Takes all who wait for a task that has ended.
    pub(super) fn take(&mut self, task: TaskId) -> Waiters {
        let mut waiters = self.by_task.remove(&task).unwrap_or_default();
        waiters.clients.extend(self.followers.remove(&task.job).into_iter().flatten());
        waiters
    }

    /// Now and then, forgets the clients that have stopped waiting. The rest need no bound here,
    /// because the network bounds how many calls each user has open.
    pub(super) fn tick(&mut self, now: Instant) {
        if now < self.pruned_at + JOIN_POLL {
            return;
        }
        self.pruned_at = now;
        self.followers.retain(|_, clients| {
            clients.retain(|client| !client.is_closed());
            !clients.is_empty()
        });
        self.by_task.retain(|_, waiters| {
            waiters.clients.retain(|client| !client.is_closed());
            waiters.clients.shrink_to_fit();
            !(waiters.clients.is_empty() && waiters.nodes.is_empty())
        });
    }
}
