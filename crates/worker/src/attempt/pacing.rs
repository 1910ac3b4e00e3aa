//! Slows a job's parents down while its leader has far more of its tasks than slots (`scheduler/pacing.rs`).
//!
//! The pause comes before a child is looked up, since the lookups cost more than the commits do. A parent that
//! pauses is no load on its node, so the job's other tasks have its slot meanwhile.

use std::{collections::BTreeMap, time::Duration};

use kiln_types::{JobId, Stopped};
use tokio::time::{Instant, timeout_at};

use super::Attempt;
use crate::slots::AwayReason;

/// A paced job spawns this many children on a node in each [`TURN`], which is a thousand a second.
const CHILDREN_PER_TURN: usize = 32;
const TURN: Duration = Duration::from_millis(32);
/// A parent's first few children never wait.
const FREE_CHILDREN: usize = 8;
/// A parent whose turn is further off than this goes ahead, so that paused parents cannot pile up.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// The jobs of one shard that are paced on this node, each with when its next turn begins.
#[derive(Default)]
pub(crate) struct PacedJobs(BTreeMap<JobId, Instant>);

impl PacedJobs {
    /// The leader repeats this whenever it has applied some of the job's spawns.
    pub(crate) fn set(&mut self, job: JobId, is_paced: bool) {
        self.0.retain(|&id, next| if id == job { is_paced } else { next.elapsed() < LONGEST_WAIT });
        if is_paced {
            self.0.entry(job).or_insert_with(Instant::now);
        }
    }

    /// Returns when the turn begins, unless there is no need to wait.
    fn take_turn(&mut self, job: JobId) -> Option<Instant> {
        let now = Instant::now();
        let next = self.0.get_mut(&job).filter(|next| **next < now + LONGEST_WAIT)?;
        let begins = now.max(*next);
        *next = begins + TURN;
        (begins > now).then_some(begins)
    }
}

impl Attempt {
    /// Call this before each spawn, with the number of children so far.
    pub(super) async fn keep_pace(&self, child_count: usize) -> Result<(), Stopped> {
        if child_count % CHILDREN_PER_TURN != FREE_CHILDREN {
            return Ok(());
        }
        let job = self.id.task.job;
        let turn = self.shared.state.lock().outbox(self.shard).paced.take_turn(job);
        let Some(begins) = turn else { return Ok(()) };
        self.send_markers_if_due(Duration::MAX);
        self.release_slot(AwayReason::Waiting);
        let is_over = self.until_outbox(|outbox| !outbox.paced.0.contains_key(&job));
        _ = self.unless_stopped(timeout_at(begins, is_over)).await?;
        self.checkpoint().await
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn only_a_paced_jobs_parents_wait_and_only_so_many_of_them() {
    let (mut paced, [job, other]) = (PacedJobs::default(), [1, 2].map(|it| JobId([it; 16])));
    paced.set(job, true);
    let waits =
        Vec::from_iter((0..100).map(|_| paced.take_turn(job).map(|it| it - Instant::now())));
    assert_eq!(waits[..3], [None, Some(TURN), Some(2 * TURN)]);
    assert_eq!((waits[99], paced.take_turn(other)), (None, None));
    paced.set(job, false);
    assert!(paced.0.is_empty());
}
