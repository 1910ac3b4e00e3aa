//! Two rules that apply only to tasks that have children.
//!
//! A parent that restarts may find every slot held by its own children, which may never end unless
//! the parent cancels them. So after a short wait it is sent to a node where its job is computing,
//! and takes a slot from the job there.
//!
//! A parent stops counting towards its user's share when it spawns, because it will mostly wait. It
//! counts again while it computes. Otherwise its user would look idle, and nothing could preempt it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use kiln_ledger::Ledger;
use kiln_types::{AttemptId, NodeId, NodeRef, TaskId};

use crate::{Needs, Placement, Shares};

/// A restarted parent waits this long for a free slot, which is better and usually comes sooner.
const WAITS_FOR_FREE_SLOT: Duration = Duration::from_secs(1);
/// Each search for a node may look through the whole roster, so only a few are made at a time.
const SEARCHES_PER_TICK: usize = 4;

#[derive(Default)]
pub(crate) struct Parents {
    /// The waiting tasks that have unfinished children, each with when it counts as stuck.
    restarting: VecDeque<(Instant, TaskId)>,
    /// The parents that each node last reported to be computing.
    computing: BTreeMap<NodeId, Vec<AttemptId>>,
}

impl Parents {
    pub(crate) fn note_waiting(&mut self, task: TaskId, now: Instant) {
        self.restarting.push_back((now + WAITS_FOR_FREE_SLOT, task));
    }

    /// Finds nodes for some of the parents that have waited too long, and takes those out of the queue.
    pub(crate) fn place_stuck(
        &mut self,
        ledger: &Ledger,
        placement: &mut Placement,
        now: Instant,
    ) -> Vec<(TaskId, NodeRef)> {
        let (mut placed, mut searches) = (Vec::new(), 0);
        while searches < SEARCHES_PER_TICK
            && let Some((_, task)) = self.restarting.pop_front_if(|(due, _)| *due <= now)
        {
            if !placement.shares.is_waiting(task) {
                continue;
            }
            searches += 1;
            match place_beside_its_job(ledger, placement, task) {
                Some(node) => placed.push((task, node)),
                None => self.note_waiting(task, now),
            }
        }
        placed
    }

    /// Counts `parents` towards their users' shares, in place of those that `node` last reported.
    pub(crate) fn charge(
        &mut self,
        ledger: &Ledger,
        shares: &mut Shares,
        node: NodeId,
        parents: Vec<AttemptId>,
    ) {
        let computing = self.computing.entry(node).or_default();
        let is_live = |attempt: &&AttemptId| ledger.is_live(**attempt);
        for attempt in computing.iter().filter(is_live) {
            shares.release(attempt.task, node);
        }
        for attempt in parents.iter().filter(is_live) {
            if let Some(job) = ledger.job(attempt.task.job) {
                shares.charge(&job.user, attempt.task, node);
            }
        }
        *computing = parents;
    }
}

fn place_beside_its_job(ledger: &Ledger, placement: &mut Placement, id: TaskId) -> Option<NodeRef> {
    let (job, task) = (ledger.job(id.job)?, ledger.task(id)?);
    let computes = |attempt: &AttemptId| {
        attempt.task.job == id.job
            && job.tasks.get(&attempt.task).is_some_and(|it| !it.has_open_children())
    };
    let needs = Needs::of(&task.spec);
    let mut hosts = ledger.roster().members().filter(|it| it.attempts.iter().any(computes));
    let node = hosts.find_map(|it| placement.farm.reserve_busy(it.info.node.id, &needs))?;
    placement.shares.withdraw(id);
    placement.shares.charge(&job.user, id, node.id);
    Some(node)
}
