//! Finds attempts that are stuck on a slow or sick node, so that each gets a twin elsewhere.
//! Placement, and leadership, keep away from the nodes that are found to be slow.
//!
//! Nobody says how long a task should take, and in a build the longest takes ten times the typical
//! one. So being slow is not enough to be suspected. Either the *node* has been slow at many tasks,
//! or the attempt has outlasted every sibling that has finished, several times over.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use kiln_types::{AttemptId, JobId, NodeId};
use tokio::time::Instant;

/// A node is slow if its tasks compute for this many times as long as they should.
const SLOW: f64 = 3.0;
/// How much of a node's record the latest task makes up.
const RECENCY: f64 = 0.15;
/// A slow node may be given no work, and so no way to clear its name.
const SLOW_LASTS: Duration = Duration::from_secs(30);
/// On any node, an attempt is stuck after this many times its job's longest.
const STUCK: u32 = 3;
const STUCK_AFTER_AT_LEAST: Duration = Duration::from_secs(1);
/// A job's typical task is unknown until this many have finished.
const SAMPLES: u32 = 8;
/// It follows about this many of the latest, since a job's later steps may all be longer.
const RECENT_SAMPLES: u32 = 256;
/// Shorter tasks are mostly overhead, and say nothing of a node.
const NOISE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Stragglers {
    /// Attempts that have no children and no twin.
    running: BTreeMap<AttemptId, Running>,
    jobs: HashMap<JobId, Norm>,
    /// The logarithm of how much longer than it should each node has taken lately.
    slowness: HashMap<NodeId, f64>,
    /// The nodes for which that is too much, and when it last was.
    slow: BTreeMap<NodeId, Instant>,
}

struct Running {
    node: NodeId,
    since: Instant,
    /// From an earlier build, or zero.
    expected: Duration,
}

/// What a job's finished tasks took.
#[derive(Default)]
struct Norm {
    count: u32,
    mean_of_logs: f64,
    longest: Duration,
}

impl Norm {
    /// How long a task should take: what is `expected` of it, or else what is typical.
    fn log_of_due(&self, expected: Duration) -> Option<f64> {
        let due = if expected.is_zero() { self.mean_of_logs } else { log_of(expected) };
        (self.count >= SAMPLES).then_some(due)
    }
}

fn log_of(took: Duration) -> f64 {
    took.max(NOISE).as_secs_f64().ln()
}

impl Stragglers {
    pub(super) fn began(&mut self, id: AttemptId, node: NodeId, expected: Duration, now: Instant) {
        self.running.insert(id, Running { node, since: now, expected });
    }

    /// The attempt can no longer be given a twin.
    pub(super) fn forget(&mut self, attempt: AttemptId) {
        self.running.remove(&attempt);
    }

    pub(super) fn forget_job(&mut self, job: JobId) {
        self.jobs.remove(&job);
    }

    /// `computed` leaves out its waits for data and for a slot, which are not its node's fault.
    pub(super) fn finished(&mut self, attempt: AttemptId, computed: Duration, now: Instant) {
        let Some(Running { node, since, expected }) = self.running.remove(&attempt) else { return };
        let norm = self.jobs.entry(attempt.task.job).or_default();
        if let Some(due) = norm.log_of_due(expected) {
            let slowness = self.slowness.entry(node).or_default();
            *slowness += RECENCY * (log_of(computed) - due - *slowness);
            match *slowness > SLOW.ln() {
                true => self.slow.insert(node, now),
                false => self.slow.remove(&node),
            };
        }
        if !self.slow.contains_key(&node) {
            norm.longest = norm.longest.max(now - since);
        }
        norm.count = (norm.count + 1).min(RECENT_SAMPLES);
        norm.mean_of_logs += (log_of(computed) - norm.mean_of_logs) / f64::from(norm.count);
    }

    pub(super) fn is_slow(&self, node: NodeId) -> bool {
        self.slow.contains_key(&node)
    }

    pub(super) fn slow_nodes(&mut self, now: Instant) -> Vec<NodeId> {
        self.slow.retain(|_, seen| now < *seen + SLOW_LASTS);
        self.slow.keys().copied().collect()
    }

    /// The attempts that deserve a twin, and their nodes.
    pub(super) fn find(&self, now: Instant) -> Vec<(AttemptId, NodeId)> {
        let straggles = |job: JobId, &Running { node, since, expected }: &Running| {
            let (norm, age) = (self.jobs.get(&job)?, now - since);
            let due = norm.log_of_due(expected)?;
            let is_stuck = age > STUCK_AFTER_AT_LEAST.max(norm.longest.max(expected) * STUCK);
            Some(is_stuck || self.is_slow(node) && log_of(age) > due)
        };
        let found = self.running.iter().filter(|(id, it)| straggles(id.task.job, it) == Some(true));
        found.map(|(&attempt, running)| (attempt, running.node)).collect()
    }
}

#[cfg(test)]
mod tests;
