//! The node's end of a session's control connection, which carries renewals, grants and stops.

use std::collections::BTreeMap;

use kiln_net::{NetError, Receiver, Sender};
use kiln_protocol::{
    control::{ControlOrder, ControlRequest, ControlStream},
    session::{Ask, RENEW_EVERY},
};
use kiln_types::{AttemptId, ShardId};
use tokio::time::Instant;

use super::route::Ends;
use crate::{WorkerShared, lease::ShardClockReading, state::WorkerState};

pub(super) struct ControlChannel<'a> {
    requests: &'a Sender<Vec<ControlRequest>>,
    pub(super) orders: &'a mut Receiver<Vec<ControlOrder>>,
    pub(super) unsent: Vec<ControlRequest>,
    /// How many nodes the leader last said that it has.
    pub(super) roster_size: u32,
    /// Attempts whose stop may have overtaken their start, each with how many starts the leader had
    /// sent before the stop. An entry is dropped once that many starts have arrived.
    early_stops: BTreeMap<AttemptId, u64>,
    /// The orders that wait for the worker's lock.
    deferred: Vec<ControlOrder>,
    /// The asks that have yet to be answered.
    pub(super) asks: Vec<Ask>,
    /// Whether the session's last order has come.
    pub(super) has_lapsed: bool,
    /// When the next renewal is due, if the session [rests](super::rest).
    pub(super) rests_until: Option<Instant>,
    /// Whether the leader has woken the session since its last renewal.
    pub(super) is_woken: bool,
}

impl<'a> ControlChannel<'a> {
    pub(super) fn new((requests, orders): &'a mut Ends<ControlStream>) -> Self {
        let (unsent, roster_size, early_stops, deferred) = Default::default();
        let (has_lapsed, rests_until, is_woken) = Default::default();
        Self {
            requests,
            orders,
            unsent,
            roster_size,
            early_stops,
            deferred,
            asks: Vec::new(),
            has_lapsed,
            rests_until,
            is_woken,
        }
    }

    /// This never waits for the worker's lock. Call [`Self::update`] once that has been taken.
    pub(super) fn handle_orders(
        &mut self,
        orders: Vec<ControlOrder>,
        shared: &WorkerShared,
        shard: ShardId,
        starts_seen: u64,
    ) {
        for order in orders {
            match order {
                ControlOrder::Grant { sent, clock, held, roster_size, .. } => {
                    let answered_at = shared.config.clock.now();
                    let reading =
                        ShardClockReading { clock, earliest: sent + held, latest: answered_at };
                    shared.lease(shard).note_shard_clock(reading);
                    shared.lease(shard).renew(sent);
                    if answered_at > sent + RENEW_EVERY {
                        let took = answered_at - sent;
                        tracing::debug!(%shard, ?took, at_leader = ?held, "a grant came late");
                    }
                    self.roster_size = roster_size;
                    shared.leaders.note_size_of(shard, roster_size);
                    self.deferred.push(order);
                }
                ControlOrder::Stop { attempt, starts_sent } => {
                    if starts_seen < starts_sent {
                        self.early_stops.insert(attempt, starts_sent);
                    }
                    shared.signals.stop(attempt);
                    self.deferred.push(order);
                }
                ControlOrder::Confirm(number) => {
                    self.unsent.push(ControlRequest::Confirmed(number))
                }
                ControlOrder::Wake => self.is_woken = true,
                ControlOrder::CheckWay => {
                    self.rests_until = None;
                    let leader = *shared.leaders.watch(shard).borrow();
                    leader.into_iter().for_each(|it| shared.leaders.check_way_to(it.address));
                }
                ControlOrder::Lapsed => self.has_lapsed = true,
                ControlOrder::ShareRank(..)
                | ControlOrder::Bid(_)
                | ControlOrder::Ask(_)
                | ControlOrder::Decline { .. } => self.deferred.push(order),
            }
        }
    }

    /// Does the rest of what the orders so far have asked for.
    pub(super) fn update(&mut self, state: &mut WorkerState, shard: ShardId, starts_seen: u64) {
        for order in self.deferred.drain(..) {
            match order {
                ControlOrder::Grant { window_halvings, .. } => {
                    state.outbox(shard).set_window_halvings(window_halvings)
                }
                ControlOrder::Confirm(_)
                | ControlOrder::CheckWay
                | ControlOrder::Lapsed
                | ControlOrder::Wake => {}
                ControlOrder::Stop { attempt, .. } => state.stop(attempt),
                ControlOrder::ShareRank(job, rank) => state.slots.set_share_rank(job, rank),
                ControlOrder::Bid(bid) => {
                    state.places.set_bid(shard, bid);
                    state.load_changed();
                }
                ControlOrder::Ask(ask) => self.asks.push(ask),
                ControlOrder::Decline { starts_promised } => {
                    state.places.decline(shard, starts_promised.saturating_sub(starts_seen));
                    state.load_changed();
                }
            }
        }
    }

    /// Promise 4: whether a start that has just come was overtaken by its stop, and must be ignored.
    pub(super) fn was_stopped(&self, attempt: AttemptId) -> bool {
        self.early_stops.contains_key(&attempt)
    }

    pub(super) fn forget_early_stops(&mut self, starts_seen: u64) {
        self.early_stops.retain(|_, starts_sent| starts_seen < *starts_sent);
    }

    pub(super) fn heard_bytes(&self) -> u64 {
        self.requests.arrivals().bytes
    }

    pub(super) fn ping(&self) {
        self.requests.ping();
    }

    /// Sends `request` in a frame of its own. A failure closes the stream, and its reader reports that.
    pub(super) fn send_at_once(&self, request: ControlRequest) {
        _ = self.requests.send(&vec![request]);
    }

    pub(super) fn send(&mut self) -> Result<(), NetError> {
        match self.unsent.is_empty() {
            true => Ok(()),
            false => self.requests.send(&std::mem::take(&mut self.unsent)),
        }
    }
}
