//! What leaders tell each other: their users' demand, the tasks that have run, and the slow nodes.
//!
//! Each tells only the hub, and the hub tells each the sum of the rest, so the calls grow with the
//! shards and not with their square. All of it is a hint, and none is sent while there is no work.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiln_placement::Run;
use kiln_protocol::ShareNews;
use kiln_types::{NodeId, ShardId};
use tokio::time::Instant;

use super::Leader;

const HUB: ShardId = ShardId(0);
const SHARE_EVERY: Duration = Duration::from_millis(150);
/// What a shard said of its users and of slow nodes is forgotten after this long.
const LASTS: Duration = Duration::from_secs(1);
/// More than this between two calls are not passed on.
const MAX_UNSHARED_RUNS: usize = 10_000;

pub(super) struct News {
    shared_at: Instant,
    unshared_runs: Vec<Run>,
    /// When each shard was last heard, and the nodes that it found slow.
    heard: BTreeMap<ShardId, (Instant, Vec<NodeId>)>,
}

impl News {
    pub(super) fn new() -> Self {
        Self { shared_at: Instant::now(), unshared_runs: Vec::new(), heard: BTreeMap::new() }
    }
}

impl Leader {
    pub(crate) fn hear_news(&mut self, ShareNews { from, usage, runs, slow, .. }: ShareNews) {
        self.news.heard.insert(from, (Instant::now(), slow));
        self.dispatch.placement.shares.hear(from, usage);
        runs.into_iter().for_each(|run| self.note_run(run, self.shard == HUB));
    }

    pub(super) fn note_run(&mut self, run: Run, pass_on: bool) {
        self.dispatch.placement.history.note(run);
        if pass_on && self.news.unshared_runs.len() < MAX_UNSHARED_RUNS {
            self.news.unshared_runs.push(run);
        }
    }

    pub(super) fn share_news(&mut self, now: Instant) {
        let (placement, news) = (&mut self.dispatch.placement, &mut self.news);
        for (shard, _) in news.heard.extract_if(.., |_, (at, _)| *at + LASTS < now) {
            placement.shares.hear(shard, Vec::new());
        }
        placement.shares.tick(placement.farm.places());
        if now < news.shared_at + SHARE_EVERY {
            return;
        }
        news.shared_at = now;
        let found_slow = self.dispatch.stragglers.slow_nodes(now);
        let heard_slow = news.heard.values().flat_map(|(_, slow)| slow);
        let all_slow: BTreeSet<_> = heard_slow.chain(&found_slow).copied().collect();
        let (slow, told) = if self.shard == HUB {
            let others = ShardId::all(self.leaders.shard_count()).filter(|&to| to != HUB);
            (all_slow.iter().copied().collect(), placement.shares.usage_besides(others))
        } else {
            (found_slow, vec![(HUB, placement.shares.usage())])
        };
        placement.farm.set_slow(all_slow);
        let runs = std::mem::take(&mut news.unshared_runs);
        for (to, usage) in told {
            if !(usage.is_empty() && runs.is_empty() && slow.is_empty()) {
                let (runs, slow) = (runs.clone(), slow.clone());
                self.notify(ShareNews { from: self.shard, to, usage, runs, slow });
            }
        }
    }
}
