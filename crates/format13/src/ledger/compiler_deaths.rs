//! Fails a task whose module no node can compile, although none can prove that the module is at fault.
//!
//! A compiler that is killed, stalls, or is refused memory by its machine may do better elsewhere or
//! later. So the task is given a long time, and tries many nodes.

use crate::ledger::{Ledger, Task, attempts::AttemptExit};
use crate::types::{AttemptId, Failure, NodeId, Refusal};
use serde::{Deserialize, Serialize};
use std::time::Duration;
const MAX_SPENT: Duration = Duration::from_secs(600);

/// It must have tried this many nodes, or all that could run it.
const ENOUGH_NODES: usize = 16;

/// Where the compiler has died of a task's module, and how long those attempts took.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CompilerDeaths {
    nodes: Vec<NodeId>,
    spent: Duration,
}

impl Task {
    /// The first few nodes whose compilers have died of its module.
    pub fn nodes_that_cannot_compile_it(&self) -> &[NodeId] {
        self.compiler_deaths.as_ref().map_or(&[], |deaths| &deaths.nodes)
    }
}

impl Ledger {
    pub(crate) fn note_compiler_death(&mut self, attempt: AttemptId, spent: Duration) {
        let Some(task) = self.task_mut(attempt.task) else { return };
        let node = task.live().iter().find(|it| it.number == attempt.number).map(|it| it.node.id);
        let CompilerDeaths { nodes, spent: total } =
            &mut **task.compiler_deaths.get_or_insert_default();
        nodes.extend(node.filter(|node| nodes.len() < ENOUGH_NODES && !nodes.contains(node)));
        *total = total.saturating_add(spent);
        let is_late = *total >= MAX_SPENT;
        // A twin that is still live may have compiled it.
        let has_no_hope = |task: &Task| task.live().len() == 1 && self.has_tried_enough_nodes(task);
        if !(is_late && self.task(attempt.task).is_some_and(has_no_hope)) {
            return self.requeue(attempt, AttemptExit::Retired);
        }
        let reason = "for ten minutes the compiler has died of it on every node that has tried; \
                      their logs say how, and they may need more memory";
        self.end(attempt.task, Failure::from(Refusal::BadModule { reason: reason.into() }).into());
    }

    fn has_tried_enough_nodes(&self, task: &Task) -> bool {
        let (tried, options) = (task.nodes_that_cannot_compile_it(), &task.spec.options);
        let members = self.roster.members().map(|member| &member.info);
        let mut eligible =
            members.filter(|it| it.suits(&options.labels, options.limits.memory_bytes));
        tried.len() >= ENOUGH_NODES || eligible.all(|info| tried.contains(&info.node.id))
    }
}
