//! Congestion control for a job's spawns on their way into a shard's log.
//!
//! Whatever a leader has been sent delays every other job, and no node knows how many others are
//! sending. So a job's *credit* on each node begins small, doubles while the log answers promptly, and
//! otherwise halves. All nodes together then keep only a short queue at the leader.

use std::time::Duration;

use tokio::time::Instant;

const LEAST_SPAWNS: usize = 16;
const MAX_SPAWNS: usize = 2_048;
/// A parent earns one more for this many children, so that others' load cannot hold a wide one to the least.
const CHILDREN_PER_EARNED: usize = 8;
const MAX_EARNED: usize = 256;
/// A round trip is prompt unless it is this much longer than the shortest.
const MAX_QUEUEING: Duration = Duration::from_millis(10);
/// The shortest round trip is forgotten over this long, in case the replicas' disks have become slower.
const SHORTEST_LASTS: Duration = Duration::from_secs(60);

pub(super) struct SpawnCredit {
    spawns: usize,
    shortest: Option<(Duration, Instant)>,
    changed: Instant,
}

impl Default for SpawnCredit {
    fn default() -> Self {
        Self { spawns: LEAST_SPAWNS, shortest: None, changed: Instant::now() }
    }
}

impl SpawnCredit {
    /// How many spawns a job may have under way, for a parent of it with `child_count` to add one.
    pub(super) fn spawns(&self, child_count: usize) -> usize {
        self.spawns + MAX_EARNED.min(child_count / CHILDREN_PER_EARNED)
    }

    /// The longest round trip that is prompt, if any has been seen.
    pub(super) fn prompt_within(&self) -> Option<Duration> {
        self.shortest.map(|(took, _)| took + MAX_QUEUEING.max(took))
    }

    /// A spawn that was `queued` then has been applied, while its job had `used` under way.
    pub(super) fn on_applied(&mut self, queued: Instant, used: usize) {
        let (now, took) = (Instant::now(), queued.elapsed());
        if self.shortest.is_none_or(|(least, at)| took <= least || now > at + SHORTEST_LASTS) {
            self.shortest = Some((took, now));
        }
        // A spawn from before the last change says nothing of it.
        if queued < self.changed {
            return;
        }
        if Some(took) > self.prompt_within() || used < self.spawns / 8 {
            self.spawns = LEAST_SPAWNS.max(self.spawns / 2);
        } else if used >= self.spawns / 2 {
            self.spawns = MAX_SPAWNS.min(self.spawns * 2);
        }
        self.changed = now;
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn many_nodes_together_keep_a_leader_busy_with_only_a_short_queue() {
    let (commit, per_spawn) = (Duration::from_millis(1), Duration::from_micros(30));
    for node_count in [1, 8, 30] {
        let mut credit = SpawnCredit::default();
        for round in 0..100 {
            let (queued, used) = (Instant::now(), credit.spawns(0));
            let queue = per_spawn * node_count * used as u32;
            assert!(queue < 3 * MAX_QUEUEING && (round < 6 || queue > 4 * commit), "{queue:?}");
            tokio::time::advance(commit + queue).await;
            credit.on_applied(queued, used);
        }
    }
}
