//! A job that runs one task of another again.
//!
//! A task handle cannot leave its job. So for each that the task was given, the new job starts with
//! a stand-in: a task that has ended as that one did.

use crate::ledger::{Effect, Job, Submission, Task, TaskState, restarts::Weight, room::TASK_BYTES};
use crate::types::{Outcome, Spec, TaskId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A task that is in a new job only to be joined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandIn {
    id: TaskId,
    spec: Arc<Spec>,
    outcome: Outcome,
}

impl Submission {
    /// About what the job takes in the ledger at first.
    pub(crate) fn size_bytes(&self) -> u64 {
        let stand_ins =
            self.stand_ins.iter().map(|it| it.spec.size_bytes() + it.outcome.size_bytes());
        let root = self.spec.size_bytes() + self.options.size_bytes();
        stand_ins.chain([root]).map(|it| TASK_BYTES + it as u64).sum()
    }
}

impl Job {
    pub(crate) fn add_stand_in(&mut self, StandIn { id, spec, outcome }: StandIn) -> Effect {
        self.counts.ended += 1;
        let weight = Weight { size_bytes: outcome.size_bytes() as u64, ..Weight::default() };
        let (parent, state) = (Some(id.job.root()), TaskState::Ended(outcome));
        let (end_number, task) = (self.number_end(), Task::new(spec));
        self.add_task(id, Task { parent, depth: 1, state, is_tainted: true, end_number, ..task });
        self.add_weight(id, weight);
        Effect::Ended(id)
    }
}
