//! A parent that starts again may find every slot held by its own children, which may never end
//! unless it cancels them. So it is sent to a node where its job computes, and takes a slot there.

use std::{collections::VecDeque, time::Duration};

use kiln_types::{AttemptId, NodeRef, TaskId};
use tokio::time::Instant;

use super::{Leader, dispatch::needs};
use crate::state::State;

/// A free slot is better, and usually comes sooner than this.
const WAITS_FOR_FREE_SLOT: Duration = Duration::from_secs(1);
/// Each may look through the whole roster.
const SEARCHES_PER_TICK: usize = 4;

/// The parents that began to wait for a node while they had unfinished children, oldest first.
#[derive(Default)]
pub(super) struct Parents(VecDeque<(Instant, TaskId)>);

impl Parents {
    pub(super) fn note_waiting(&mut self, task: TaskId) {
        self.0.push_back((Instant::now() + WAITS_FOR_FREE_SLOT, task));
    }
}

impl Leader {
    pub(super) fn place_stuck_parents(&mut self, state: &State, now: Instant) {
        let mut searches = 0;
        while searches < SEARCHES_PER_TICK
            && let Some((_, task)) = self.parents.0.pop_front_if(|(due, _)| *due <= now)
        {
            if !self.dispatch.placement.shares.is_waiting(task) {
                continue;
            }
            searches += 1;
            match self.place_beside_its_job(state, task) {
                Some(node) => self.propose_assignments(vec![(task, node)]),
                None => self.parents.note_waiting(task),
            }
        }
    }

    fn place_beside_its_job(&mut self, state: &State, id: TaskId) -> Option<NodeRef> {
        let (job, task) = (state.ledger.job(id.job)?, state.ledger.task(id)?);
        let computes = |attempt: &AttemptId| {
            attempt.task.job == id.job
                && job.tasks.get(&attempt.task).is_some_and(|it| !it.has_open_children())
        };
        let (placement, needs) = (&mut self.dispatch.placement, needs(&task.spec));
        let mut hosts =
            state.ledger.roster().members().filter(|it| it.attempts.iter().any(computes));
        let node = hosts.find_map(|it| placement.farm.reserve_busy(it.info.node.id, &needs))?;
        placement.shares.withdraw(id);
        placement.shares.charge(&job.user, id, node.id);
        Some(node)
    }
}
