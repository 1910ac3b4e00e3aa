//! Says why a task is still in the queue.

use kiln_ledger::{State as TaskState, Task};
use kiln_protocol::watch::Lack;
use kiln_types::TaskId;

use super::Leader;
use crate::state::State;

const NAMED_NODES: usize = 5;

impl Leader {
    pub(crate) fn lack(&self, state: &State, id: TaskId, task: &Task) -> Option<Lack> {
        if task.state != TaskState::Waiting {
            return None;
        }
        if self.dispatch.reuse.is_seeking(id) {
            return Some(Lack::EqualTask);
        }
        let options = &task.spec.options;
        let (labels, memory_bytes) = (options.labels.clone(), options.limits.memory_bytes);
        let nodes = state.ledger.roster().members();
        let (up, away): (Vec<_>, Vec<_>) = nodes
            .filter(|node| node.info.suits(&labels, memory_bytes))
            .partition(|node| node.is_in_service() && self.has_session(node.info.node.id));
        if up.is_empty() {
            let away = away.iter().take(NAMED_NODES).map(|node| node.info.name.clone()).collect();
            return Some(Lack::Node { labels, memory_bytes, away });
        }
        let slots = up.iter().map(|node| u64::from(node.info.slots)).sum();
        Some(Lack::Slot { slots, queued: self.dispatch.placement.shares.waiting() as u64 })
    }
}
