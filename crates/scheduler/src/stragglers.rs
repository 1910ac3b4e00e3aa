//! Finds attempts that are stuck on a slow or sick node, so that each gets a speculative attempt elsewhere.
//! Placement, and leadership, keep away from the nodes that are found to be slow.
//!
//! Nobody says how long a task should take, and in a build the longest takes ten times the typical
//! one. So being slow is not enough to be suspected. Either the *node* has been slow at many tasks,
//! or the attempt has outlasted every sibling that has finished, several times over.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_types::{AttemptId, JobId, NodeId};

/// A node is slow if its tasks compute for this many times as long as they should.
const SLOW: f64 = 3.0;
/// The weight of the latest task in a node's moving average of slowness.
const RECENCY: f64 = 0.15;
/// A finding that a node is slow expires after this long, because the node may get no tasks that
/// could disprove it.
const SLOW_LASTS: Duration = Duration::from_secs(30);
/// A guest chooses how long it takes, so it can make a healthy node look slow. One user's tasks
/// therefore keep work from only one node in this many, or from one on a smaller farm.
const NODES_PER_SLOW_FINDING: usize = 20;
/// On any node, an attempt is stuck after this many times its job's longest.
const STUCK: u32 = 3;
const STUCK_AFTER_AT_LEAST: Duration = Duration::from_secs(1);
/// A job's typical task is unknown until this many have finished.
const SAMPLES: u32 = 8;
/// A job's averages cover about this many of its latest tasks, because its later stages may all
/// take longer.
const RECENT_SAMPLES: u32 = 256;
/// Shorter tasks are mostly overhead, and say nothing of a node.
const NOISE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Stragglers {
    /// Attempts that have no children and no speculative attempt.
    running: BTreeMap<AttemptId, RunningAttempt>,
    jobs: HashMap<JobId, JobTimings>,
    /// The logarithm of how much longer than it should each node has taken lately.
    slowness: HashMap<NodeId, f64>,
    /// The nodes whose slowness is above [`SLOW`].
    slow: BTreeMap<NodeId, SlowFinding>,
}

/// When a node was last found to be slow, and by whose task.
struct SlowFinding {
    at: Instant,
    user: Arc<str>,
}

struct RunningAttempt {
    node: NodeId,
    since: Instant,
    /// How long its counterpart computed for in an earlier job, or zero if it has none.
    expected: Duration,
}

/// What a job's finished tasks took.
#[derive(Default)]
struct JobTimings {
    count: u32,
    mean_of_logs: f64,
    /// The logarithm of how much longer than expected they took. A new flag may slow them all.
    drift: f64,
    longest: Duration,
}

impl JobTimings {
    /// The logarithm of how long a task should take: its `expected` time corrected for drift, or
    /// else the job's typical time. It is `None` until enough tasks have finished.
    fn log_of_due(&self, expected: Duration) -> Option<f64> {
        let due =
            if expected.is_zero() { self.mean_of_logs } else { log_of(expected) + self.drift };
        (self.count >= SAMPLES).then_some(due)
    }
}

fn log_of(took: Duration) -> f64 {
    took.max(NOISE).as_secs_f64().ln()
}

impl Stragglers {
    pub(crate) fn began(&mut self, id: AttemptId, node: NodeId, expected: Duration, now: Instant) {
        self.running.insert(id, RunningAttempt { node, since: now, expected });
    }

    /// The attempt can no longer be given a speculative attempt.
    pub(crate) fn forget(&mut self, attempt: AttemptId) {
        self.running.remove(&attempt);
    }

    pub(crate) fn forget_job(&mut self, job: JobId) {
        self.jobs.remove(&job);
    }

    /// `computed` leaves out its waits for data and for a slot, which are not its node's fault.
    pub(crate) fn finished(
        &mut self,
        attempt: AttemptId,
        user: &Arc<str>,
        computed: Duration,
        now: Instant,
    ) {
        let Some(RunningAttempt { node, since, expected }) = self.running.remove(&attempt) else {
            return;
        };
        let timings = self.jobs.entry(attempt.task.job).or_default();
        if let Some(due) = timings.log_of_due(expected) {
            let slowness = self.slowness.entry(node).or_default();
            *slowness += RECENCY * (log_of(computed) - due - *slowness);
            match *slowness > SLOW.ln() {
                true => self.slow.insert(node, SlowFinding { at: now, user: user.clone() }),
                false => self.slow.remove(&node),
            };
        }
        if !self.slow.contains_key(&node) {
            timings.longest = timings.longest.max(now - since);
        }
        timings.count = (timings.count + 1).min(RECENT_SAMPLES);
        timings.mean_of_logs +=
            (log_of(computed) - timings.mean_of_logs) / f64::from(timings.count);
        if !expected.is_zero() {
            timings.drift +=
                (log_of(computed) - log_of(expected) - timings.drift) / f64::from(timings.count);
        }
    }

    pub(crate) fn is_slow(&self, node: NodeId) -> bool {
        self.slow.contains_key(&node)
    }

    /// Returns the slow nodes that placement should avoid, in a cluster of `node_count`.
    pub(crate) fn slow_nodes(&mut self, node_count: usize, now: Instant) -> Vec<NodeId> {
        self.slow.retain(|_, finding| now < finding.at + SLOW_LASTS);
        let mut found_by_user = BTreeMap::<_, Vec<_>>::new();
        for (&node, finding) in &self.slow {
            found_by_user.entry(&finding.user).or_default().push(node);
        }
        let slowest = |mut nodes: Vec<NodeId>| {
            nodes.sort_by(|a, b| self.slowness[b].total_cmp(&self.slowness[a]));
            nodes.into_iter().take(node_count.div_ceil(NODES_PER_SLOW_FINDING))
        };
        found_by_user.into_values().flat_map(slowest).collect()
    }

    /// The attempts that deserve a speculative attempt, and their nodes.
    pub(crate) fn find(&self, now: Instant) -> Vec<(AttemptId, NodeId)> {
        let straggles = |job: JobId, &RunningAttempt { node, since, expected }: &RunningAttempt| {
            let (timings, age) = (self.jobs.get(&job)?, now - since);
            let due = timings.log_of_due(expected)?;
            let is_stuck = age > STUCK_AFTER_AT_LEAST.max(timings.longest.max(expected) * STUCK);
            Some(is_stuck || self.is_slow(node) && log_of(age) > due)
        };
        let found = self.running.iter().filter(|(id, it)| straggles(id.task.job, it) == Some(true));
        found.map(|(&attempt, running)| (attempt, running.node)).collect()
    }
}

#[cfg(test)]
mod tests;
