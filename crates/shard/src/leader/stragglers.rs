//! Finds attempts that are stuck on a slow or sick node, and gives each a twin elsewhere.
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

/// A node is slow if its tasks take this many times as long as their jobs' typical ones.
const SLOW: f64 = 3.0;
/// How much of a node's record the latest task makes up.
const RECENCY: f64 = 0.15;
/// On any node, an attempt is stuck after this many times its job's longest.
const STUCK: u32 = 3;
const STUCK_AFTER_AT_LEAST: Duration = Duration::from_secs(1);
/// A job's typical task is unknown until this many have finished.
const SAMPLES: u32 = 8;
/// Shorter tasks are mostly overhead, and say nothing of a node.
const NOISE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Stragglers {
    /// Attempts that have no children and no twin.
    running: BTreeMap<AttemptId, (NodeId, Instant)>,
    jobs: HashMap<JobId, Norm>,
    /// The logarithm of how much longer than typical each node has taken lately.
    slowness: HashMap<NodeId, f64>,
}

/// What a job's finished tasks took.
#[derive(Default)]
struct Norm {
    count: u32,
    sum_of_logs: f64,
    longest: Duration,
}

impl Norm {
    fn log_of_typical(&self) -> Option<f64> {
        (self.count >= SAMPLES).then(|| self.sum_of_logs / f64::from(self.count))
    }
}

fn log_of(took: Duration) -> f64 {
    took.max(NOISE).as_secs_f64().ln()
}

impl Stragglers {
    pub(super) fn began(&mut self, attempt: AttemptId, node: NodeId, now: Instant) {
        self.running.insert(attempt, (node, now));
    }

    /// The attempt can no longer be given a twin.
    pub(super) fn forget(&mut self, attempt: AttemptId) {
        self.running.remove(&attempt);
    }

    pub(super) fn forget_job(&mut self, job: JobId) {
        self.jobs.remove(&job);
    }

    pub(super) fn finished(&mut self, attempt: AttemptId, now: Instant) {
        let Some((node, since)) = self.running.remove(&attempt) else { return };
        let (norm, took) = (self.jobs.entry(attempt.task.job).or_default(), now - since);
        if let Some(typical) = norm.log_of_typical() {
            let slowness = self.slowness.entry(node).or_default();
            *slowness += RECENCY * (log_of(took) - typical - *slowness);
        }
        if !self.slowness.get(&node).is_some_and(|&slowness| slowness > SLOW.ln()) {
            norm.longest = norm.longest.max(took);
        }
        norm.count += 1;
        norm.sum_of_logs += log_of(took);
    }

    pub(super) fn is_slow(&self, node: NodeId) -> bool {
        self.slowness.get(&node).is_some_and(|&slowness| slowness > SLOW.ln())
    }

    /// The attempts that deserve a twin, and their nodes.
    pub(super) fn find(&self, now: Instant) -> Vec<(AttemptId, NodeId)> {
        let straggles = |job: JobId, node: NodeId, age: Duration| {
            let norm = self.jobs.get(&job)?;
            let is_late = log_of(age) > norm.log_of_typical()?;
            let is_stuck = age > STUCK_AFTER_AT_LEAST.max(norm.longest * STUCK);
            Some(is_stuck || is_late && self.is_slow(node))
        };
        let all =
            self.running.iter().map(|(&attempt, &(node, since))| (attempt, node, now - since));
        let found = all.filter(|&(id, node, age)| straggles(id.task.job, node, age) == Some(true));
        found.map(|(attempt, node, _)| (attempt, node)).collect()
    }
}

#[cfg(test)]
mod tests;
