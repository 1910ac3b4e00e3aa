//! Calls a node, to tell it who leads and to find out whether it is in reach.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    mem,
    time::Duration,
};

use kiln_net::{Call, NetError};
use kiln_protocol::{Announce, WhoLeads, control::StopFenced, session::PROBE_TIMEOUT};
use kiln_types::NodeRef;
use tokio::time::{Instant, sleep, timeout};

use super::pace::Pace;
use crate::leader::{Finished, LeaderIo, deadlines::Deadlines};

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
    /// Those that failed their latest probe.
    failed: BTreeSet<NodeRef>,
    /// When each is next to be probed, unless its probe is under way.
    due: Deadlines<NodeRef>,
    /// How many have answered a probe or left the list since the last tick.
    stir_count: usize,
}

struct WatchedNode {
    since: Instant,
    probed_at: Option<Instant>,
}

impl Watchlist {
    pub(super) fn set_watched(&mut self, node: NodeRef, is_watched: bool, now: Instant) {
        if !is_watched {
            self.stir_count += usize::from(self.nodes.remove(&node).is_some());
            self.failed.remove(&node);
            self.due.remove(&node);
        } else if let Entry::Vacant(entry) = self.nodes.entry(node) {
            entry.insert(WatchedNode { since: now, probed_at: None });
            self.due.set(node, now);
        }
    }

    /// The leader has been paused. What the probes found is out of date, and those under way had no chance.
    pub(super) fn forget_probes(&mut self, now: Instant) {
        mem::take(self).nodes.into_keys().for_each(|node| self.set_watched(node, true, now));
    }

    /// Probes each node that is due. A crowd is left alone if there is no `pace`.
    pub(super) fn probe_due(
        &mut self,
        io: &LeaderIo,
        stops: impl Fn(NodeRef) -> StopFenced,
        pace: Option<&mut Pace>,
        now: Instant,
    ) {
        let is_due = |node: &NodeRef| self.due.get(node).is_some_and(|at| at <= now);
        let to_tell = match self.nodes.len() <= CROWD_ABOVE_NODES {
            true => self.due.take_due(now, usize::MAX),
            // Cancels no longer wait for one that has failed, so it must stop as soon as it is back.
            false => self.failed.iter().copied().filter(is_due).collect(),
        };
        for node in to_tell {
            self.probe(io, node, Announce { shard: io.shard, leader: io.me }, now);
            send_stops(io, node, stops(node));
        }
        let is_still = mem::take(&mut self.stir_count) <= STIRRING_ABOVE_NODES;
        if let Some(pace) = pace.filter(|_| is_still) {
            let crowd = self.due.take_due(now, pace.room());
            pace.take(crowd.len());
            // These are not told who leads.
            crowd.into_iter().for_each(|node| self.probe(io, node, WhoLeads, now));
        }
    }

    fn probe(&mut self, io: &LeaderIo, node: NodeRef, call: impl Call, now: Instant) {
        let Some(watched) = self.nodes.get_mut(&node) else { return };
        let limit = match watched.probed_at.replace(now) {
            None => PROBE_TIMEOUT - MAX_SHORTENING.min(now - watched.since),
            Some(_) => PROBE_TIMEOUT,
        };
        self.due.remove(&node);
        probe_with(io, node, call, now, limit);
    }

    pub(super) fn on_probed(&mut self, node: NodeRef, began: Instant, result: ProbeResult) {
        if self.nodes.get(&node).is_none_or(|it| it.probed_at != Some(began)) {
            return;
        }
        self.due.set(node, began + WATCH_EVERY);
        if matches!(result, ProbeResult::Refused | ProbeResult::Unanswered) {
            self.failed.insert(node);
        } else {
            self.failed.remove(&node);
            self.stir_count += 1;
        }
    }

    /// The watched nodes that failed their latest probes.
    pub(super) fn out_of_reach(&self) -> &BTreeSet<NodeRef> {
        &self.failed
    }
}
