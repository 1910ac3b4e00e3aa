//! Grants nodes their permits to start attempts, and their leases to keep running them.
//!
//! Requests are granted in rounds, and a quorum confirms the leader *after* a round's requests have
//! come. So every permit was asked for before the next leader's term began, and expires within one
//! permit's length of that.

use std::{mem, time::Duration};

use kiln_ledger::Ledger;
use kiln_protocol::{
    control::ControlOrder,
    session::{RUN_LEASE, START_PERMIT, SessionId},
};
use kiln_scheduler::Scheduler;
use kiln_types::NodeId;
use tokio::time::Instant;

use super::{Finished, LeaderIo, Sessions, backpressure::Backpressure};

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
    /// Whether one of `waiting` is from a node that has no permit.
    is_urgent: bool,
    backpressure: Backpressure,
    /// What that round's grants will say.
    window_halvings: u8,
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

    /// Call this when a round of messages ends.
    pub(super) fn start_urgent_round(&mut self, io: &LeaderIo) {
        if self.is_urgent {
            self.start_round(io);
        }
    }

    /// The nodes that have asked for a grant and not had it.
    pub(super) fn unanswered_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.waiting.iter().chain(&self.round).map(|renewal| renewal.node)
    }

    /// Asks a quorum to confirm this leader, if any request waits and no round is under way.
    pub(super) fn start_round(&mut self, io: &LeaderIo) {
        if !self.round.is_empty() || self.waiting.is_empty() {
            return;
        }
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
