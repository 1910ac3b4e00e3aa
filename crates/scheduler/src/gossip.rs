//! Exchanges users' demand and the list of slow nodes with the other shards' schedulers.
//!
//! Each shard reports only to one *hub* shard, and the hub sends each shard the sum of all the others.
//! So the number of calls grows with the number of shards, and not with its square. Gossip is only a
//! hint, and none is sent while there is no work.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use kiln_protocol::Gossip;
use kiln_types::{NodeId, ShardId};

use crate::{Decision, Placement, Shares, Stragglers};

const HUB: ShardId = ShardId(0);
const SEND_EVERY: Duration = Duration::from_millis(150);
/// What another shard reported is forgotten after this long.
const EXPIRES_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct GossipExchange {
    shard: ShardId,
    shard_count: u16,
    sent_at: Instant,
    /// When each shard last reported, and the nodes that it found slow.
    heard: BTreeMap<ShardId, (Instant, Vec<NodeId>)>,
}

impl GossipExchange {
    pub(crate) fn new(shard: ShardId, shard_count: u16, now: Instant) -> Self {
        Self { shard, shard_count, sent_at: now, heard: BTreeMap::new() }
    }

    pub(crate) fn receive(&mut self, shares: &mut Shares, gossip: Gossip, now: Instant) {
        self.heard.insert(gossip.from, (now, gossip.slow));
        shares.set_remote_demand(gossip.from, gossip.usage);
    }

    /// Forgets old reports, brings placement up to date with the rest, and sends this shard's own.
    pub(crate) fn tick(
        &mut self,
        Placement { farm, shares, .. }: &mut Placement,
        stragglers: &mut Stragglers,
        node_count: usize,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        for (shard, _) in self.heard.extract_if(.., |_, (at, _)| *at + EXPIRES_AFTER < now) {
            shares.set_remote_demand(shard, Vec::new());
        }
        shares.tick(farm.slots(), now);
        if now < self.sent_at + SEND_EVERY {
            return;
        }
        self.sent_at = now;
        let found_slow = stragglers.slow_nodes(node_count, now);
        let heard_slow = self.heard.values().flat_map(|(_, slow)| slow);
        let all_slow: BTreeSet<_> = heard_slow.chain(&found_slow).copied().collect();
        let (slow, reports) = if self.shard == HUB {
            let others = ShardId::all(self.shard_count).filter(|&to| to != HUB);
            (all_slow.iter().copied().collect(), shares.usage_besides(others))
        } else {
            (found_slow, vec![(HUB, shares.usage())])
        };
        farm.set_slow(all_slow);
        for (to, usage) in reports {
            if !(usage.is_empty() && slow.is_empty()) {
                out.push(Decision::Gossip(Gossip {
                    from: self.shard,
                    to,
                    usage,
                    slow: slow.clone(),
                }));
            }
        }
    }
}
