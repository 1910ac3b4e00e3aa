//! Grants nodes their permits to start attempts, and their leases to keep running them.
//!
//! A leader that is seconds behind with its work must still renew leases, or nodes would give their attempts
//! up, and placing those again would put it further behind. So a renewal never waits in the leader's inbox. The
//! task that reads a node's control connection hands it to the [`Granter`], which answers on the node's [`Line`].
//! The leader sees the same renewal afterwards, and learns from it that the node is alive.
//!
//! Three rules hold for every grant:
//!
//! - A quorum has confirmed the leader since the request came. So every permit was asked for before the next
//!   leader's term began, and expires within one permit's length of that (`granter`).
//! - It reaches the node after every stop that was queued before it, and a fence knows of every grant that was
//!   queued before its stop (`line`).
//! - The leader's own loop has moved lately. A leader that hangs keeps no node's lease alive (`granter`).

mod granter;
mod line;

use std::{mem, sync::Arc, time::Duration};

use kiln_protocol::{
    control::ControlOrder,
    session::{RUN_LEASE, START_PERMIT},
};
use kiln_scheduler::SchedulerEvent;
use kiln_types::NodeId;
use tokio::{sync::watch, time::Instant};

pub(crate) use self::{
    granter::Granter,
    line::{ControlOrders, Line},
};
use super::{Inbox, Leader};
use crate::{ShardEntry, actor::TICK, clock::LeaderClock, state::ShardState};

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

/// The leader's side of its [`Granter`], which grants nothing more once this has been dropped.
pub(super) struct Leases {
    pub(super) granter: Arc<Granter>,
    /// When the leader's loop last moved, to within a tick.
    moved_at: watch::Sender<Instant>,
    /// The nodes whose renewals the leader has seen since its last tick.
    renewing: Vec<NodeId>,
}

impl Leases {
    /// Puts a new granter where the readers of control connections find it.
    pub(super) fn start(
        leadership: kiln_consensus::Leadership<ShardEntry>,
        clock: LeaderClock,
        inbox: &Inbox,
    ) -> Self {
        let (moved_at, watched) = watch::channel(Instant::now());
        let granter = Arc::new(Granter::new(leadership, clock, inbox.log_budget.clone(), watched));
        *inbox.granter.lock() = Arc::downgrade(&granter);
        Self { granter, moved_at, renewing: Vec::new() }
    }

    /// Call this whenever the leader has done something.
    pub(super) fn on_progress(&self) {
        let now = Instant::now();
        if *self.moved_at.borrow() + TICK <= now {
            self.moved_at.send_replace(now);
        }
    }

    pub(super) fn on_renewal(&mut self, node: NodeId) {
        self.renewing.push(node);
    }
}

impl Leader {
    /// Brings the bids and the fair-share ranks of the renewing nodes up to date, and has their grants sent. A
    /// frame costs more than all that it carries, so this news goes with the grant, unless that has left already.
    pub(super) fn send_news_with_grants(&mut self, state: &ShardState) {
        let mut nodes = mem::take(&mut self.leases.renewing);
        if nodes.is_empty() {
            return;
        }
        nodes.sort_unstable();
        nodes.dedup();
        let quiet = nodes.iter().copied().filter(|&it| !self.sessions.has_control_orders(it));
        let quiet = Vec::from_iter(quiet);
        nodes.iter().for_each(|&node| self.send_share_ranks(state, node));
        self.tell_scheduler(state, SchedulerEvent::Granted(nodes));
        quiet.into_iter().for_each(|node| self.sessions.leave_orders_for_grant(node));
        self.leases.granter.hurry();
    }

    /// Tells a node the latest fair-share rank of each job that has an attempt there.
    fn send_share_ranks(&mut self, ShardState { ledger, .. }: &ShardState, node: NodeId) {
        let attempts = ledger.roster().member(node).map(|member| &member.attempts);
        let mut jobs = Vec::from_iter(attempts.into_iter().flatten().map(|it| it.task.job));
        jobs.dedup();
        for (id, job) in jobs.into_iter().filter_map(|id| Some((id, ledger.job(id)?))) {
            let share_rank = self.scheduler.share_rank(&job.user, id);
            self.sessions.order_control(node, ControlOrder::ShareRank(id, share_rank));
        }
    }
}
