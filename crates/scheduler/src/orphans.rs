//! Takes back the slots of orphans that are in their own job's way.
//!
//! An orphan may work until it is cancelled, and its parent no longer knows of it. Nothing can tell whether
//! that parent will yet ask for it, so it is not cancelled. It is put back in the queue, where it goes last.

use std::{
    collections::{BTreeMap, HashMap},
    time::{Duration, Instant},
};

use kiln_ledger::Ledger;
use kiln_types::{AttemptId, JobId, TaskId};

use crate::{Decision, shares::Shares};

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Orphans keep their slots until no task of their job has ended for this long, or one has been first in its queue.
const LEAST_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Orphans {
    reviewed_at: Option<Instant>,
    standstills: HashMap<JobId, Standstill>,
}

struct Standstill {
    ended_count: u64,
    /// The wanted tasks that have been first in their queues all along.
    stuck: Vec<TaskId>,
    since: Instant,
    /// It doubles each time that putting orphans out has not helped, so that they can still finish.
    patience: Duration,
}

impl Orphans {
    pub(crate) fn review(
        &mut self,
        ledger: &Ledger,
        shares: &Shares,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        if shares.waiting() == 0 || self.reviewed_at.is_some_and(|at| now < at + REVIEW_EVERY) {
            return;
        }
        self.reviewed_at = Some(now);
        let mut before = std::mem::take(&mut self.standstills);
        for job in ledger.unfinished_jobs().filter(|job| job.has_orphans()) {
            let Some(id) = job.tasks.first().map(|(root, _)| root.job) else { continue };
            let ended_count = job.counts.ended;
            let heads = shares.wanted_heads(&job.user, id, now);
            let has_wanted_task = !heads.is_empty();
            let lasting = before.remove(&id).and_then(|mut it| {
                it.stuck.retain(|task| heads.contains(task));
                (it.ended_count == ended_count || !it.stuck.is_empty()).then_some(it)
            });
            let new =
                Standstill { ended_count, stuck: heads, since: now, patience: LEAST_PATIENCE };
            let mut standstill = lasting.unwrap_or(new);
            if now >= standstill.since + standstill.patience && has_wanted_task {
                (standstill.since, standstill.patience) = (now, 2 * standstill.patience);
                let mut by_node = BTreeMap::<_, Vec<_>>::new();
                for task in job.running_orphans() {
                    for live in task.live() {
                        let attempt = AttemptId { task: task.id, number: live.number };
                        by_node.entry(live.node).or_default().push(attempt);
                    }
                }
                out.extend(
                    by_node
                        .into_iter()
                        .map(|(node, attempts)| Decision::Release { node, attempts }),
                );
            }
            self.standstills.insert(id, standstill);
        }
    }
}
