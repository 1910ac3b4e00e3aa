//! Finds the nodes that have died or been cut off.
//!
//! A node is suspected if it is silent for [`SUSPECT_AFTER`]. Two kinds of probe can tell sooner. If a
//! node refuses connections, its process is gone. If its machine does not answer at all, the machine
//! is down or cut off (`reachability`). `reconnection` covers the start of a term, when no node has a
//! session yet. `probes` also keeps track of whether the nodes that a cancel may wait for are in reach.
//! In a large farm silence is not enough, and `second_opinion` decides. `pace` keeps the leader's calls from adding
//! to an overload.
//!
//! The leader's own delays are not a node's silence. A node that waits for a welcome or a grant stops
//! sending, so it is not timed meanwhile. And no deadline has passed until this process has read all
//! that came before it (`lag`).

mod lag;
mod pace;
mod probes;
mod reachability;
mod reconnection;
mod second_opinion;

use std::{collections::BTreeSet, mem, net::SocketAddr, sync::Arc, time::Duration};

use kiln_ledger::Roster;
use kiln_protocol::{
    control::StopFenced,
    session::{LONGEST_REST, RENEW_EVERY, SUSPECT_AFTER},
};
use kiln_types::{NodeId, NodeRef};
use tokio::time::Instant;

pub(super) use self::probes::ProbeResult;
use self::{
    lag::Lag,
    pace::Pace,
    probes::{Watchlist, probe},
    reachability::Reachability,
    reconnection::Reconnection,
    second_opinion::{ANSWER_WITHIN, SecondOpinion, Verdicts},
};
use super::{LeaderIo, Sessions};

/// A longer gap between ticks means that this process was paused or starved, not that its nodes went silent. It
/// counts for half of this, so that a leader which is always late still finds a dead node in the end.
const STALL: Duration = Duration::from_millis(500);
/// A node has at least this long to speak, once the leader has answered it.
const SPEAKS_AGAIN_WITHIN: Duration = Duration::from_millis(1_500);

pub(super) struct FailureDetector {
    reconnection: Reconnection,
    reachability: Reachability,
    watchlist: Watchlist,
    second_opinion: SecondOpinion,
    pace: Pace,
    lag: Lag,
    last_tick: Instant,
}

impl FailureDetector {
    /// Starts to bring the roster's nodes to a new leader. `predecessor` is the previous leader's address.
    pub(super) fn start(
        io: &LeaderIo,
        sessions: &mut Sessions,
        roster: &Roster,
        predecessor: Option<SocketAddr>,
        now: Instant,
    ) -> Self {
        let mut reachability = Reachability::default();
        // The previous leader is the node most likely to be dead, so its machine is probed at once.
        let other_predecessor = predecessor.filter(|&address| address != io.me.address);
        for contact in sessions.contacts().filter(|it| Some(it.node.address) == other_predecessor) {
            reachability.probe_at(contact, now);
        }
        let reconnection = Reconnection::start(io, sessions, roster, predecessor, now);
        Self {
            reconnection,
            reachability,
            watchlist: Watchlist::default(),
            second_opinion: SecondOpinion::default(),
            pace: Pace::default(),
            lag: Lag::default(),
            last_tick: now,
        }
    }

    pub(super) fn heard_from(&mut self, sessions: &mut Sessions, node: NodeId) {
        let now = Instant::now();
        if let Some(contact) = sessions.move_deadline(node, |_| now + SUSPECT_AFTER) {
            self.reachability.heard_from(contact, now);
        }
    }

    /// A relay has had pulses from these nodes. That counts for those that rest.
    pub(super) fn on_pulses(&mut self, sessions: &mut Sessions, nodes: Vec<NodeId>) {
        let now = Instant::now();
        for node in nodes {
            if sessions.is_resting(node, now)
                && let Some(contact) = sessions.move_deadline(node, |_| now + SUSPECT_AFTER)
            {
                // The next pulse may just miss one of the relay's lists.
                self.reachability.heard_from(contact, now + RENEW_EVERY);
            }
        }
    }

    /// Nothing will be heard of the node until its rest ends, unless it is woken.
    pub(super) fn on_unvouched_rest(&mut self, sessions: &mut Sessions, node: NodeId) {
        let until = Instant::now() + LONGEST_REST;
        if sessions.is_resting(node, Instant::now())
            && let Some(contact) = sessions.move_deadline(node, |_| until + SUSPECT_AFTER)
        {
            self.reachability.heard_from(contact, until);
        }
    }

    pub(super) fn on_connected(&mut self, io: &LeaderIo, sessions: &mut Sessions, node: NodeId) {
        self.heard_from(sessions, node);
        self.reconnection.on_connected(io, sessions, node);
    }

    /// The leader has yet to answer these nodes. This delays no restart, since a leader that cannot
    /// commit a join or confirm a grant could not commit a node's loss either.
    pub(super) fn excuse(
        &self,
        sessions: &mut Sessions,
        nodes: impl Iterator<Item = NodeId>,
        now: Instant,
    ) {
        for node in nodes {
            sessions.move_deadline(node, |at| at.max(now + SPEAKS_AGAIN_WITHIN));
        }
    }

    /// The node's connection has closed. Either its process has died, which the probe finds out at once,
    /// or it has tired of waiting for this leader, and is dialling again.
    ///
    /// That earns it no time. If the leader kept it waiting, [`Self::excuse`] has allowed for that.
    /// Otherwise it cannot hear the leader, and it hangs up just before it would be suspected.
    pub(super) fn on_hang_up(&mut self, io: &LeaderIo, node: NodeRef) {
        match io.leaders.has_relays() {
            true => self.second_opinion.on_hang_up(node),
            false => probe(io, node, Instant::now()),
        }
    }

    /// Starts or stops watching each of `nodes`, and probes the watched ones for [`Self::is_out_of_reach`]. Call
    /// this after each tick. Each probe goes with the node's `stops`.
    pub(super) fn watch(
        &mut self,
        (io, sessions): (&LeaderIo, &Sessions),
        nodes: Vec<(NodeRef, bool)>,
        stops: impl Fn(NodeRef) -> StopFenced,
        does_cancel_wait: bool,
        now: Instant,
    ) {
        for (node, is_watched) in nodes {
            self.watchlist.set_watched(node, is_watched, now);
        }
        self.watchlist.probe_due(io, stops, does_cancel_wait.then_some(&mut self.pace), now);
        self.pace.end_batch(io, sessions, now);
    }

    pub(super) fn on_witnesses(&mut self, began: Instant, took: Duration) {
        self.pace.on_witnesses(took);
        if took < pace::PROMPT_WITHIN {
            self.second_opinion.on_prompt_witnesses(began);
        }
    }

    pub(super) fn on_node_probed(
        &mut self,
        io: &LeaderIo,
        sessions: &mut Sessions,
        node: NodeRef,
        began: Instant,
        result: ProbeResult,
    ) {
        match result {
            ProbeResult::Answered => self.pace.on_answered(),
            ProbeResult::Refused => self.reconnection.make_room(io, sessions, node.id),
            _ => {}
        }
        self.second_opinion.on_called(node, began, result);
        self.watchlist.on_probed(node, began, result);
    }

    /// Whether nothing shows that the node is alive. A relay that is paused keeps a dead node's session open.
    pub(super) fn is_absent(&self, sessions: &Sessions, node: NodeRef) -> bool {
        !sessions.is_connected(node.id) || self.second_opinion.finds_silent(node)
    }

    /// Whether the node is watched and failed its latest probe, or a later incarnation has replaced it.
    pub(super) fn is_out_of_reach(&self, sessions: &Sessions, node: NodeRef) -> bool {
        sessions.contact(node.id).is_none_or(|contact| contact.node != node)
            || self.watchlist.out_of_reach().contains(&node)
    }

    /// The watched nodes that failed their latest probes.
    pub(super) fn nodes_out_of_reach(&self) -> impl Iterator<Item = NodeRef> {
        self.watchlist.out_of_reach().iter().copied()
    }

    /// Judges the nodes that have been silent for too long.
    pub(super) fn tick(
        &mut self,
        io: &LeaderIo,
        sessions: &mut Sessions,
        now: Instant,
    ) -> Verdicts {
        let gap = now - mem::replace(&mut self.last_tick, now);
        if gap > STALL {
            sessions.postpone_deadlines(gap - STALL / 2);
            self.reachability.postpone(gap);
            self.watchlist.forget_probes(now);
            self.second_opinion.forget_calls();
        }
        self.reconnection.tick(io, sessions, &mut self.pace, now);
        let heard = self.lag.measure(io.leaders.network().backlog(), now);
        if wants_second_opinion(io, sessions) {
            let silent = Vec::from_iter(heard.due_within(sessions, ANSWER_WITHIN));
            return self.second_opinion.tick(io, &mut self.pace, (sessions, &silent), &heard, now);
        }
        Verdicts {
            lost: heard.due_within(sessions, Duration::ZERO).map(|(it, _)| it.node).collect(),
            stranded: Vec::new(),
        }
    }

    pub(super) fn probe_silent_machines(&mut self, io: &LeaderIo, now: Instant) {
        self.reachability.start_probes(io, now);
    }

    /// Returns the nodes on the machines that were out of reach.
    pub(super) fn on_machines_probed(
        &mut self,
        io: &LeaderIo,
        sessions: &Sessions,
        probes: Vec<(Arc<str>, bool)>,
    ) -> Vec<NodeRef> {
        let gone = BTreeSet::from_iter(self.reachability.finish_probes(probes));
        if gone.is_empty() {
            return Vec::new();
        }
        for machine in &gone {
            tracing::warn!(shard = %io.shard, machine = &**machine, "a machine is out of reach");
        }
        sessions.contacts().filter(|it| gone.contains(&it.machine)).map(|it| it.node).collect()
    }
}

/// Whether a healthy node may be silent because of a relay, or of the crowd ahead of it.
fn wants_second_opinion(io: &LeaderIo, sessions: &Sessions) -> bool {
    io.leaders.has_relays() || sessions.node_count() > reconnection::WINDOW_NODES
}
