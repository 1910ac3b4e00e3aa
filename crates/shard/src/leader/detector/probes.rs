//! Calls a node, to tell it who leads and to find out whether it is in reach.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kiln_net::{Call, NetError};
use kiln_protocol::{Announce, WhoLeads, control::StopFenced, session::PROBE_TIMEOUT};
use kiln_types::NodeRef;
use tokio::time::{Instant, sleep, timeout};

use super::pace::Pace;
use crate::leader::{Finished, LeaderIo};

/// A dying process may still accept a connection and then drop it, so such a call is made again.
const TRIES: u32 = 5;
const TRY_GAP: Duration = Duration::from_millis(50);
/// The least time between the starts of two probes of a watched node.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// More watched nodes than this are a *crowd*. If they were all told who leads, they would all connect
/// at once.
const CROWD_ABOVE_NODES: usize = 128;
/// If more of a crowd than this speak up in one tick, the rest are probably only waiting for the leader.
const STIRRING_ABOVE_NODES: usize = 16;
/// A first probe that had to wait its turn is shorter by that time, up to this much. What is left still
/// allows for a lost packet, which the kernel sends again after a second.
const MAX_SHORTENING: Duration = Duration::from_millis(500);

/// What came of a probe.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProbeResult {
    Answered,
    /// Nothing listens at the node's address.
    Refused,
    /// No answer came within [`PROBE_TIMEOUT`], or every try failed.
    Unanswered,
    /// The leader had no file descriptor for it, which says nothing about the node.
    Unsent,
}

/// Probes `node` in the background. The leader gets the result as a [`Finished::NodeProbe`].
pub(super) fn probe(io: &LeaderIo, node: NodeRef, began: Instant) {
    probe_with(io, node, Announce { shard: io.shard, leader: io.me }, began, PROBE_TIMEOUT);
}

fn probe_with(io: &LeaderIo, node: NodeRef, call: impl Call, began: Instant, limit: Duration) {
    let network = io.leaders.network().without_slack();
    let tries = async move {
        for _ in 0..TRIES {
            match network.call(node.address, &call).await {
                Ok(_) => return ProbeResult::Answered,
                Err(NetError::Refused) => return ProbeResult::Refused,
                Err(error) if error.is_for_lack_of_descriptors() => return ProbeResult::Unsent,
                Err(_) => {}
            }
            sleep(TRY_GAP).await;
        }
        ProbeResult::Unanswered
    };
    io.spawn(async move {
        let result = timeout(limit, tries).await.unwrap_or(ProbeResult::Unanswered);
        Finished::NodeProbe { node, began, result }
    });
}

/// A cancel may be acknowledged just before its node comes back into reach. That node must not have to
/// open a session, which takes a commit, before it stops its guests.
fn send_stops(io: &LeaderIo, node: NodeRef, stops: StopFenced) {
    if !stops.attempts.is_empty() || stops.live.is_some() {
        let network = io.leaders.network().without_slack();
        tokio::spawn(
            async move { timeout(PROBE_TIMEOUT, network.call(node.address, &stops)).await },
        );
    }
}

/// The nodes that are probed again and again, so that the leader knows whether each is in reach *now*.
///
/// A probe that is answered costs the leader a handshake, and one that is not costs it little. A crowd
/// may be either kind: nodes that wait for a busy leader, or machines that have gone. So it is probed only
/// while it is still and some cancel waits for it, and then at the leader's [`Pace`].
#[derive(Default)]
pub(super) struct Watchlist {
    nodes: BTreeMap<NodeRef, WatchedNode>,
    /// How many probes have been answered since the last tick.
    answer_count: usize,
}

struct WatchedNode {
    since: Instant,
    probed_at: Option<Instant>,
    is_probe_under_way: bool,
    has_failed_probe: bool,
}

impl WatchedNode {
    fn new(since: Instant) -> Self {
        Self { since, probed_at: None, is_probe_under_way: false, has_failed_probe: false }
    }

    fn is_due(&self, now: Instant) -> bool {
        !self.is_probe_under_way && self.probed_at.is_none_or(|at| at + WATCH_EVERY <= now)
    }

    /// Returns how long the probe may take.
    fn begin_probe(&mut self, now: Instant) -> Duration {
        self.is_probe_under_way = true;
        match self.probed_at.replace(now) {
            None => PROBE_TIMEOUT - MAX_SHORTENING.min(now - self.since),
            Some(_) => PROBE_TIMEOUT,
        }
    }
}

impl Watchlist {
    /// Probes each of `nodes` that is due, and forgets all others. A crowd is left alone if there is no `pace`.
    pub(super) fn watch(
        &mut self,
        io: &LeaderIo,
        nodes: &BTreeSet<NodeRef>,
        stops: impl Fn(NodeRef) -> StopFenced,
        pace: Option<&mut Pace>,
        now: Instant,
    ) {
        let left_count = self.nodes.extract_if(.., |node, _| !nodes.contains(node)).count();
        let mut crowd = Vec::new();
        for &node in nodes {
            let watched = self.nodes.entry(node).or_insert(WatchedNode::new(now));
            if !watched.is_due(now) {
                continue;
            }
            // Cancels no longer wait for one that has failed, so it must stop as soon as it is back.
            if watched.has_failed_probe || nodes.len() <= CROWD_ABOVE_NODES {
                let announce = Announce { shard: io.shard, leader: io.me };
                probe_with(io, node, announce, now, watched.begin_probe(now));
                send_stops(io, node, stops(node));
            } else {
                crowd.push((watched.probed_at, node));
            }
        }
        let is_still = left_count + mem::take(&mut self.answer_count) <= STIRRING_ABOVE_NODES;
        if let Some(pace) = pace.filter(|_| is_still) {
            crowd.sort_unstable();
            crowd.truncate(pace.take(crowd.len()));
            crowd.into_iter().for_each(|(_, node)| self.ping(io, node, now));
        }
    }

    /// Probes the node without telling it who leads.
    fn ping(&mut self, io: &LeaderIo, node: NodeRef, now: Instant) {
        if let Some(watched) = self.nodes.get_mut(&node) {
            probe_with(io, node, WhoLeads, now, watched.begin_probe(now));
        }
    }

    pub(super) fn on_probed(&mut self, node: NodeRef, began: Instant, result: ProbeResult) {
        if let Some(watched) = self.nodes.get_mut(&node).filter(|it| it.probed_at == Some(began)) {
            watched.is_probe_under_way = false;
            watched.has_failed_probe =
                matches!(result, ProbeResult::Refused | ProbeResult::Unanswered);
            self.answer_count += usize::from(!watched.has_failed_probe);
        }
    }

    /// Whether the node is watched, and failed its latest probe.
    pub(super) fn is_out_of_reach(&self, node: NodeRef) -> bool {
        self.nodes.get(&node).is_some_and(|watched| watched.has_failed_probe)
    }
}
