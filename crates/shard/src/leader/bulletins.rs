//! Chooses the cluster's relays, and tells every node of them and of this shard's replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use kiln_ledger::RosterMember;
use kiln_protocol::{Bulletin, NODES_PER_RELAY, Relay, session::Order};
use kiln_types::{NodeId, NodeInfo, ShardId};
use tokio::time::Instant;

use super::Leader;
use crate::state::ShardState;

/// While a farm starts, at most one in this many of the nodes that have come is made a relay. Otherwise all
/// relays would be on the machines that started first.
const CANDIDATES_PER_RELAY: usize = 16;
/// A node has a relay and a standby, and needs another to turn to at once when one of those fails.
const MIN_RELAYS: usize = 3;
/// Each change costs a message to every node.
const REVIEW_EVERY: Duration = Duration::from_secs(1);

impl Leader {
    /// Issues a bulletin if the last is out of date, or is an earlier leader's.
    pub(super) fn review_bulletin(&mut self, state: &ShardState, now: Instant) {
        if now < self.next_bulletin_at {
            return;
        }
        self.next_bulletin_at = now + REVIEW_EVERY;
        let shard = self.io.shard;
        let relays = if shard == ShardId(0) { self.choose_relays(state) } else { Vec::new() };
        let leaders = &self.io.leaders;
        let last = leaders.bulletin(shard);
        if last.is_none() && relays.is_empty() && !leaders.has_relays() {
            return;
        }
        let (leader, replicas) = (self.io.me, self.io.leadership.replica_addresses());
        let number = last.as_ref().map_or(0, |it| it.number);
        let next = Bulletin { shard, leader, number, replicas, relays };
        if last.as_deref() != Some(&next) {
            tracing::debug!(%shard, relays = ?next.relays, "issuing a bulletin");
            let next = Arc::new(Bulletin { number: number + 1, ..next });
            leaders.post(next.clone());
            self.sessions.order_all(&Order::Bulletin(next));
        }
    }

    /// Passes shard 0's bulletin on to a node, unless that has it.
    pub(super) fn send_relays(&mut self, node: NodeId, known_age: Option<(u64, u64)>) {
        if let Some(it) =
            self.io.leaders.bulletin(ShardId(0)).filter(|it| Some(it.age()) > known_age)
        {
            self.sessions.order(node, Order::Bulletin(it));
        }
    }

    fn choose_relays(&mut self, state: &ShardState) -> Vec<Relay> {
        let leaders = &self.io.leaders;
        // If this leader is swamped, other shards know better how large the farm is, and relays are its way out.
        let node_count =
            self.sessions.node_count().max(leaders.roster_size().unwrap_or(0) as usize);
        // A farm whose size hovers at the limit must not keep changing its mind.
        let limit = leaders.relay_above_nodes() >> u32::from(leaders.has_relays());
        // After a restart the roster is full of nodes that are still to start, or wait in line.
        let connected_count = self.sessions.connected_count();
        if node_count <= limit as usize
            || !leaders.has_relays() && connected_count <= limit as usize / 2
        {
            return Vec::new();
        }
        let bulletins = ShardId::all(leaders.shard_count()).filter_map(|it| leaders.bulletin(it));
        let (mut replicas, mut incumbents) = (BTreeSet::new(), BTreeSet::new());
        for bulletin in bulletins {
            replicas.extend(&bulletin.replicas);
            incumbents.extend(bulletin.relays.iter().map(|it| it.address));
        }
        replicas.extend(self.io.leadership.replica_addresses());
        let is_fit = |member: &&RosterMember| {
            let node = member.info.node;
            member.is_in_service()
                && !replicas.contains(&node.address)
                && !self.is_undialable(node)
                && self.scheduler.quarantine_reason(node.id).is_none()
        };
        let expected_count = node_count.max(connected_count + leaders.waiting_count() as usize);
        let most_count = incumbents.len().max(connected_count / CANDIDATES_PER_RELAY);
        let wanted_count = expected_count.div_ceil(NODES_PER_RELAY).min(most_count).max(MIN_RELAYS);
        // Nearly always the last choice stands, and no other node need be looked at.
        let roster = state.ledger.roster();
        let mut fit =
            Vec::from_iter(self.relays.iter().filter_map(|&it| roster.member(it)).filter(is_fit));
        if fit.len() < wanted_count || !fit.iter().map(|it| &it.info.node.address).eq(&incumbents) {
            fit = roster.members().filter(is_fit).collect();
        }
        let fit = fit.into_iter().map(|it| &it.info).collect();
        let chosen = choose(fit, &incumbents, wanted_count, |it| self.sessions.is_connected(it));
        self.relays = chosen.iter().map(|it| it.node.id).collect();
        describe(&chosen)
    }
}

/// Keeps the `incumbents` that are still `fit`, since replacing one moves its nodes' sessions. It fills up to
/// `wanted_count` with nodes that are connected and steady if it can, spread over the racks and then over the machines.
fn choose<'a>(
    fit: Vec<&'a NodeInfo>,
    incumbents: &BTreeSet<SocketAddr>,
    wanted_count: usize,
    is_connected: impl Fn(NodeId) -> bool,
) -> Vec<&'a NodeInfo> {
    let (mut chosen, mut others): (Vec<_>, Vec<_>) =
        fit.into_iter().partition(|it| incumbents.contains(&it.node.address));
    chosen.truncate(2 * wanted_count);
    if chosen.len() < wanted_count {
        let (mut on_machine, mut in_rack) = (BTreeMap::new(), BTreeMap::new());
        let mut crowding = |info: &NodeInfo| {
            let site = info.site();
            let machine_turn = next_turn(&mut on_machine, site.machine.to_owned());
            (machine_turn, next_turn(&mut in_rack, (site.rack.to_owned(), machine_turn)))
        };
        chosen.iter().for_each(|it| _ = crowding(it));
        let flaws = |it: &NodeInfo| (!is_connected(it.node.id), it.is_transient);
        others.sort_by_cached_key(|it| flaws(it));
        others.sort_by_cached_key(|it| (flaws(it), crowding(it)));
        chosen.extend(others.into_iter().take(wanted_count - chosen.len()));
    }
    chosen.sort_by_key(|it| it.node.address);
    chosen
}

fn describe(chosen: &[&NodeInfo]) -> Vec<Relay> {
    let racks = Vec::from_iter(chosen.iter().map(|it| it.site().rack));
    let relay = |info: &&NodeInfo| Relay {
        address: info.node.address,
        rack: racks.iter().position(|&it| it == info.site().rack).unwrap_or(0) as u16,
    };
    chosen.iter().map(relay).collect()
}

/// How many times `key` has come before.
fn next_turn<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K) -> usize {
    let count = counts.entry(key).or_default();
    std::mem::replace(count, *count + 1)
}
