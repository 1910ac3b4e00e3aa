//! Remembers who waits for each task to end, besides its parent.

use std::collections::BTreeMap;

use kiln_protocol::JOIN_POLL;
use kiln_types::{NodeId, TaskId};
use tokio::{sync::oneshot, time::Instant};

pub(super) struct TaskWaiters {
    by_task: BTreeMap<TaskId, Waiters>,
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
        Self { by_task: BTreeMap::new(), pruned_at: now }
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

    /// Takes all who wait for a task that has ended.
    pub(super) fn take(&mut self, task: TaskId) -> Waiters {
        self.by_task.remove(&task).unwrap_or_default()
    }

    /// Now and then, forgets the clients that have stopped waiting. The rest need no bound here,
    /// because the network bounds how many calls each user has open.
    pub(super) fn tick(&mut self, now: Instant) {
        if now < self.pruned_at + JOIN_POLL {
            return;
        }
        self.pruned_at = now;
        self.by_task.retain(|_, waiters| {
            waiters.clients.retain(|client| !client.is_closed());
            waiters.clients.shrink_to_fit();
            !(waiters.clients.is_empty() && waiters.nodes.is_empty())
        });
    }
}
