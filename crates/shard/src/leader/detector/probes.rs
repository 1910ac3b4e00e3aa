//! Calls a node, to tell it who leads and to find out whether it is in reach.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiln_net::NetError;
use kiln_protocol::{Announce, control::StopFenced, session::PROBE_TIMEOUT};
use kiln_types::NodeRef;
use tokio::time::{Instant, sleep, timeout};

use crate::leader::{Finished, LeaderIo};

/// A dying process may still accept a connection and then drop it, so such a call is made again.
const TRIES: u32 = 5;
const TRY_GAP: Duration = Duration::from_millis(50);
/// The least time between the starts of two probes of a watched node.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// If more nodes than this are to be watched, none is. They would all connect to the leader at once.
const MAX_WATCHED_NODES: usize = 128;

/// What came of a probe.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProbeResult {
    Answered,
    /// Nothing listens at the node's address.
    Refused,
    /// No answer came within [`PROBE_TIMEOUT`], or every try failed.
    Unanswered,
}

/// Probes `node` in the background. The leader gets the result as a [`Finished::NodeProbe`].
pub(super) fn probe(io: &LeaderIo, node: NodeRef, began: Instant) {
    let network = io.leaders.network().clone();
    let announce = Announce { shard: io.shard, leader: io.me };
    let tries = async move {
        for _ in 0..TRIES {
            match network.call(node.address, &announce).await {
                Ok(()) => return ProbeResult::Answered,
                Err(NetError::Refused) => return ProbeResult::Refused,
                Err(_) => sleep(TRY_GAP).await,
            }
        }
        ProbeResult::Unanswered
    };
    io.spawn(async move {
        let result = timeout(PROBE_TIMEOUT, tries).await.unwrap_or(ProbeResult::Unanswered);
        Finished::NodeProbe { node, began, result }
    });
}

/// A cancel may be acknowledged just before its node comes back into reach. That node must not have to
/// open a session, which takes a commit, before it stops its guests.
fn send_stops(io: &LeaderIo, node: NodeRef, stops: StopFenced) {
    if !stops.attempts.is_empty() || stops.live.is_some() {
        let network = io.leaders.network().clone();
        tokio::spawn(
            async move { timeout(PROBE_TIMEOUT, network.call(node.address, &stops)).await },
        );
    }
}

/// The nodes that are probed again and again, so that the leader knows whether each is in reach *now*.
#[derive(Default)]
pub(super) struct Watchlist {
    nodes: BTreeMap<NodeRef, WatchedNode>,
}

struct WatchedNode {
    probed_at: Instant,
    is_probe_under_way: bool,
    has_failed_probe: bool,
}

impl Watchlist {
    /// Probes each of `nodes` that is due, and forgets all others.
    pub(super) fn watch(
        &mut self,
        io: &LeaderIo,
        nodes: &BTreeSet<NodeRef>,
        stops: impl Fn(NodeRef) -> StopFenced,
        now: Instant,
    ) {
        if nodes.len() > MAX_WATCHED_NODES {
            return self.nodes.clear();
        }
        self.nodes.retain(|node, _| nodes.contains(node));
        for &node in nodes {
            let last = self.nodes.get(&node);
            if last.is_none_or(|it| !it.is_probe_under_way && it.probed_at + WATCH_EVERY <= now) {
                let has_failed_probe = last.is_some_and(|it| it.has_failed_probe);
                let next =
                    WatchedNode { probed_at: now, is_probe_under_way: true, has_failed_probe };
                self.nodes.insert(node, next);
                probe(io, node, now);
                send_stops(io, node, stops(node));
            }
        }
    }

    pub(super) fn on_probed(&mut self, node: NodeRef, began: Instant, result: ProbeResult) {
        if let Some(watched) = self.nodes.get_mut(&node).filter(|it| it.probed_at == began) {
            watched.is_probe_under_way = false;
            watched.has_failed_probe = result != ProbeResult::Answered;
        }
    }

    /// Whether the node is watched, and failed its latest probe.
    pub(super) fn is_out_of_reach(&self, node: NodeRef) -> bool {
        self.nodes.get(&node).is_some_and(|watched| watched.has_failed_probe)
    }
}
