//! Answers renewals in rounds, each of which rests on one confirmation by a quorum.
//!
//! The rounds run on the thread that reads the control connections, and need nothing of the leader's loop.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use kiln_consensus::{Leadership, LeadershipLost};
use kiln_protocol::{
    control::{ControlOrder, ControlRequest},
    session::{RENEW_EVERY, SUSPECT_AFTER, SessionId},
};
use kiln_types::NodeId;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout_at},
};

use super::{ControlOrders, Grant, Line};
use crate::{
    ShardEntry, actor::TICK, clock::LeaderClock, leader::backpressure::Backpressure,
    log_budget::LogBudget,
};

/// The leader's next tick starts a round. If that is late, the round starts this long after its first request.
const LONGEST_GATHERING: Duration = TICK.saturating_mul(2);

pub(crate) struct Granter {
    leadership: Leadership<ShardEntry>,
    clock: LeaderClock,
    log_budget: LogBudget,
    /// It closes when the leadership ends.
    leader_moved_at: watch::Receiver<Instant>,
    /// One for each node that the leader knows.
    lines: Mutex<BTreeMap<NodeId, Arc<Line>>>,
    rounds: Mutex<Rounds>,
    hurried: Notify,
}

#[derive(Default)]
struct Rounds {
    /// The latest request of each node that waits for the next round.
    waiting: BTreeMap<NodeId, Renewal>,
    /// The requests of the round that is under way.
    under_way: BTreeMap<NodeId, Renewal>,
    has_task: bool,
    backpressure: Backpressure,
}

struct Renewal {
    line: Arc<Line>,
    session: SessionId,
    /// When the request was sent, by the node's own clock.
    sent: Duration,
    received: Instant,
}

/// What the leader does.
impl Granter {
    pub(super) fn new(
        leadership: Leadership<ShardEntry>,
        clock: LeaderClock,
        log_budget: LogBudget,
        leader_moved_at: watch::Receiver<Instant>,
    ) -> Self {
        let (lines, rounds, hurried) = Default::default();
        Self { leadership, clock, log_budget, leader_moved_at, lines, rounds, hurried }
    }

    /// Makes the line to a node that may hold `last_grant`.
    pub(in crate::leader) fn add_node(&self, node: NodeId, last_grant: Grant) -> Arc<Line> {
        let line = Arc::new(Line::new(node, last_grant));
        self.lines.lock().insert(node, line.clone());
        line
    }

    pub(in crate::leader) fn forget_node(&self, node: NodeId) {
        self.lines.lock().remove(&node);
    }

    /// The nodes that wait for a grant.
    pub(in crate::leader) fn unanswered_nodes(&self) -> Vec<NodeId> {
        let rounds = self.rounds.lock();
        rounds.waiting.keys().chain(rounds.under_way.keys()).copied().collect()
    }

    /// Starts a round for the requests that wait, as soon as none is under way.
    pub(super) fn hurry(&self) {
        if !self.rounds.lock().waiting.is_empty() {
            self.hurried.notify_one();
        }
    }
}

/// What the readers of control connections do.
impl Granter {
    /// Makes `orders` the control connection of the node's `session`, if that is open.
    pub(crate) fn attach(
        &self,
        node: NodeId,
        session: SessionId,
        orders: &ControlOrders,
    ) -> Option<Arc<Line>> {
        let line = self.lines.lock().get(&node).cloned()?;
        line.attach(session, orders).then_some(line)
    }

    /// Takes the renewal in a frame that has just been read, if there is one.
    pub(crate) fn on_frame(
        self: &Arc<Self>,
        line: &Arc<Line>,
        session: SessionId,
        requests: &[ControlRequest],
    ) {
        let latest = requests.iter().rev().find_map(|request| match request {
            ControlRequest::Renew { sent, .. } => Some(*sent),
            _ => None,
        });
        let Some(sent) = latest else { return };
        let (received, last_grant) = (Instant::now(), line.expect_grant(session));
        let mut rounds = self.rounds.lock();
        let renewal = Renewal { line: line.clone(), session, sent, received };
        // A connection of an earlier session may be read late.
        if rounds.waiting.get(&line.node).is_none_or(|it| it.session.number <= session.number) {
            rounds.waiting.insert(line.node, renewal);
        }
        if !mem::replace(&mut rounds.has_task, true) {
            tokio::spawn(self.clone().run_rounds());
        }
        drop(rounds);
        // Most requests share a round. One does not wait if its node has work, and can soon start none.
        let rests = requests.iter().any(|it| matches!(it, ControlRequest::Rest { .. }));
        if last_grant.is_none_or(|it| !rests && it.permit_until() < received + RENEW_EVERY / 2) {
            self.hurried.notify_one();
        }
    }

    /// Ends when no request waits. If the leadership ends first, no task takes its place.
    async fn run_rounds(self: Arc<Self>) -> Result<(), LeadershipLost> {
        let mut leader_moved_at = self.leader_moved_at.clone();
        while let Some(oldest) = self.oldest_request() {
            _ = timeout_at(oldest + LONGEST_GATHERING, self.hurried.notified()).await;
            // A leader that does nothing for as long as a node may be silent has hung.
            let is_alive =
                leader_moved_at.wait_for(|at| at.elapsed() < SUSPECT_AFTER).await.is_ok();
            is_alive.then_some(()).ok_or(LeadershipLost)?;
            self.begin_round();
            self.leadership.confirm().await?;
            self.finish_round();
        }
        Ok(())
    }

    fn oldest_request(&self) -> Option<Instant> {
        let mut rounds = self.rounds.lock();
        rounds.has_task = !rounds.waiting.is_empty();
        rounds.waiting.values().map(|it| it.received).min()
    }

    fn begin_round(&self) {
        let mut rounds = self.rounds.lock();
        rounds.under_way = mem::take(&mut rounds.waiting);
    }

    fn finish_round(&self) {
        let mut rounds = self.rounds.lock();
        // Only nodes' events count. Smaller windows would shrink no other backlog.
        let window_halvings = rounds.backpressure.window_halvings(self.log_budget.event_bytes());
        let renewals = mem::take(&mut rounds.under_way);
        drop(rounds);
        let roster_size = self.lines.lock().len() as u32;
        for Renewal { line, session, sent, received } in renewals.into_values() {
            let (held, clock) = (received.elapsed(), self.clock.now());
            let order = ControlOrder::Grant { sent, clock, held, roster_size, window_halvings };
            line.grant(session, Grant { asked_by: received }, order);
        }
    }
}
