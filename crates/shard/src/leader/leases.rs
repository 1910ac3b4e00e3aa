//! Grants nodes their permits to start attempts, and their leases to keep running them.
//!
//! Requests are granted in rounds, and a quorum confirms the leader *after* a round's requests have
//! come. So every permit was asked for before the next leader's term began, and expires within one
//! permit's length of that.

use std::{mem, time::Duration};

use kiln_ledger::Ledger;
use kiln_protocol::{
    control::ControlOrder,
    session::{Hello, RUN_LEASE, START_PERMIT, SessionId},
};
use kiln_scheduler::Scheduler;
use kiln_types::NodeId;
use tokio::time::Instant;

use super::{
    Finished, LeaderIo, Sessions, backpressure::Backpressure, message::ReplySender,
    sessions::Orders,
};
use crate::actor::TICK;

/// The leader assumes that a permit lasts a little longer than it does, in case the node's clock is slow.
const ASSUMED_PERMIT: Duration = START_PERMIT.saturating_add(Duration::from_millis(50));

/// A permit and a lease that a node may hold. Both count from when the node asked for them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Grant {
    /// The node asked no later than this.
    pub(super) asked_by: Instant,
}

impl Grant {
    /// The node can start no attempt after this, unless it has a later grant.
    pub(super) fn permit_until(self) -> Instant {
        self.asked_by + ASSUMED_PERMIT
    }

    /// The node stops its guests at about this time, unless it has a later grant.
    pub(super) fn lease_until(self) -> Instant {
        self.asked_by + RUN_LEASE
    }
}

#[derive(Default)]
pub(super) struct Leases {
    /// The requests that wait for the next round.
    waiting: Vec<Renewal>,
    /// The requests of the round that is under way, if one is.
    round: Vec<Renewal>,
    /// The same two for returning nodes, so that a whole farm's return needs only a few confirmations.
    waiting_returns: Vec<Return>,
    round_returns: Vec<Return>,
    /// Whether a node that has no permit waits for the next round.
    is_urgent: bool,
    backpressure: Backpressure,
    /// What that round's grants will say.
    window_halvings: u8,
}

/// A node whose hello needs no join, and so is welcomed once a quorum has confirmed the leader.
pub(super) struct Return {
    pub(super) hello: Box<Hello>,
    pub(super) orders: Orders,
    pub(super) reply: ReplySender<SessionId>,
}

struct Renewal {
    node: NodeId,
    session: SessionId,
    /// When the request was sent, by the node's own clock.
    sent: Duration,
    received: Instant,
}

impl Leases {
    /// Most requests wait for the next tick, and share one round. The first of a session, or after
    /// a rest, does not wait, because the node can start nothing until it is granted.
    pub(super) fn request(
        &mut self,
        sessions: &Sessions,
        node: NodeId,
        session: SessionId,
        sent: Duration,
    ) {
        self.waiting.push(Renewal { node, session, sent, received: Instant::now() });
        self.is_urgent |= sessions.lacks_permit(node);
    }

    pub(super) fn confirm_for(&mut self, node: Return) {
        self.waiting_returns.push(node);
        self.is_urgent = true;
    }

    /// The returning nodes of the round that has just ended.
    pub(super) fn take_returns(&mut self) -> Vec<Return> {
        mem::take(&mut self.round_returns)
    }

    /// Call this when a round of messages ends. A slow leader's ticks are too far apart to wait for.
    pub(super) fn start_urgent_round(&mut self, io: &LeaderIo) {
        if self.is_urgent || self.waiting.first().is_some_and(|it| it.received.elapsed() > TICK) {
            self.start_round(io);
        }
    }

    /// The nodes that wait for a grant or a welcome.
    pub(super) fn unanswered_nodes(&self) -> impl Iterator<Item = NodeId> {
        let returns = self.waiting_returns.iter().chain(&self.round_returns);
        let renewals = self.waiting.iter().chain(&self.round);
        renewals.map(|it| it.node).chain(returns.map(|it| it.hello.info.node.id))
    }

    /// Asks a quorum to confirm this leader, if any request waits and no round is under way.
    pub(super) fn start_round(&mut self, io: &LeaderIo) {
        let is_under_way = !self.round.is_empty() || !self.round_returns.is_empty();
        if is_under_way || self.waiting.is_empty() && self.waiting_returns.is_empty() {
            return;
        }
        self.round_returns = mem::take(&mut self.waiting_returns);
        (self.round, self.is_urgent) = (mem::take(&mut self.waiting), false);
        self.window_halvings = self.backpressure.window_halvings(io.backlog_bytes());
        let leadership = io.leadership.clone();
        io.spawn(async move {
            Finished::LeaseRound { is_confirmed: leadership.confirm().await.is_ok() }
        });
    }

    /// Returns the nodes that are granted.
    pub(super) fn finish_round(
        &mut self,
        is_confirmed: bool,
        (clock, now): (Duration, Instant),
        sessions: &mut Sessions,
        ledger: &Ledger,
        scheduler: &Scheduler,
    ) -> Vec<NodeId> {
        let mut granted = Vec::new();
        for Renewal { node, session, sent, received } in mem::take(&mut self.round) {
            if is_confirmed && sessions.record_grant(node, session, Grant { asked_by: received }) {
                let roster_size = sessions.node_count() as u32;
                let grant = ControlOrder::Grant {
                    sent,
                    clock,
                    held: now.saturating_duration_since(received),
                    roster_size,
                    window_halvings: self.window_halvings,
                };
                sessions.order_control(node, grant);
                send_share_ranks(node, sessions, ledger, scheduler);
                granted.push(node);
            }
        }
        granted
    }
}

/// Tells a node the latest fair-share rank of each job that has an attempt there.
fn send_share_ranks(node: NodeId, sessions: &mut Sessions, ledger: &Ledger, scheduler: &Scheduler) {
    let attempts = ledger.roster().member(node).map(|member| &member.attempts);
    let mut jobs = Vec::from_iter(attempts.into_iter().flatten().map(|it| it.task.job));
    jobs.dedup();
    for (id, job) in jobs.into_iter().filter_map(|id| Some((id, ledger.job(id)?))) {
        let share_rank = scheduler.share_rank(&job.user, id);
        sessions.order_control(node, ControlOrder::ShareRank(id, share_rank));
    }
}
