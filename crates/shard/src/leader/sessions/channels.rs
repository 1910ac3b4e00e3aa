//! A session's two connections, and the orders that wait for each.

use std::{collections::VecDeque, mem, sync::Arc};

use kiln_ledger::End;
use kiln_net::Sender;
use kiln_protocol::{
    control::{ControlOrder, Frames},
    session::{LoadReport, Order, SMALL_OUTCOME_BYTES, SessionId, next_frame},
};
use kiln_types::{AttemptId, TaskId};
use tokio::time::Instant;

use super::flow::{Flow, FlowMeter};
use crate::leader::leases::{Grant, Line};

/// Orders wait here, where they share the ledger's memory, once this much is unsent.
const MAX_BACKLOG_BYTES: usize = 8 << 20;
/// An outcome is sent unasked only if it leaves no more than this on its way. One node's guests can
/// await gigabytes of them, which every other user's orders would have to wait behind.
const MAX_PUSHED_BYTES: usize = 256 << 10;

pub(crate) type Orders = Sender<Vec<Order>>;

pub(crate) struct Channels {
    data: Orders,
    unsent: VecDeque<Order>,
    /// The connection's unsent bytes when `unsent` was last empty, plus the outcomes that have been
    /// queued since.
    pushed_bytes: usize,
    control: Arc<Line>,
    /// Whether orders wait there for the end of this round.
    has_control_orders: bool,
    starts_sent: u64,
    flow: FlowMeter,
    latest_load_number: u64,
    /// Whether the node's failed checks have come on the control connection.
    pub(crate) has_checks_by_control: bool,
    has_lapsed: bool,
}

impl Drop for Channels {
    fn drop(&mut self) {
        if !self.has_lapsed {
            self.data.abort();
            self.control.close().iter().for_each(Sender::abort);
        }
    }
}

impl Channels {
    pub(super) fn new(session: SessionId, data: Orders, control: Arc<Line>) -> Self {
        control.open(session);
        Self {
            flow: FlowMeter::new(data.arrivals()),
            data,
            unsent: VecDeque::new(),
            pushed_bytes: 0,
            control,
            has_control_orders: false,
            starts_sent: 0,
            latest_load_number: 0,
            has_checks_by_control: false,
            has_lapsed: false,
        }
    }

    /// Ends the session, and leaves its connections open for the node's next hello.
    pub(super) fn lapse(mut self) {
        let Some(control) = self.control.close() else { return };
        self.has_lapsed = control.send(&vec![ControlOrder::Lapsed]).is_ok()
            && self.data.send(&vec![Order::Lapsed]).is_ok();
        if !self.has_lapsed {
            control.abort();
        }
    }

    pub(super) fn push(&mut self, order: Order) {
        self.starts_sent += u64::from(matches!(order, Order::Start(_)));
        self.unsent.push_back(order);
    }

    pub(super) fn push_ended(&mut self, task: TaskId, end: End) {
        let End { number, clock, outcome, is_tainted } = end;
        if self.unsent.is_empty() {
            self.pushed_bytes = self.data.backlog_bytes();
        }
        let size_bytes = outcome.size_bytes();
        let fits =
            size_bytes <= SMALL_OUTCOME_BYTES || self.pushed_bytes + size_bytes <= MAX_PUSHED_BYTES;
        self.pushed_bytes += if fits { size_bytes } else { 0 };
        self.push(Order::Ended {
            task,
            number,
            clock,
            outcome: fits.then(|| outcome.clone()),
            is_tainted,
        });
    }

    pub(super) fn push_control(&mut self, order: ControlOrder) {
        self.has_control_orders = true;
        self.control.push(order);
    }

    /// Returns the latest grant that the node may get before the stop.
    pub(super) fn push_stop(&mut self, attempt: AttemptId) -> Grant {
        self.push(Order::Stop(attempt));
        self.has_control_orders = true;
        self.control.push(ControlOrder::Stop { attempt, starts_sent: self.starts_sent })
    }

    pub(super) fn has_control_orders(&self) -> bool {
        self.has_control_orders
    }

    pub(super) fn leave_orders_for_grant(&mut self) {
        self.has_control_orders = self.has_control_orders && !self.control.awaits_grant();
    }

    pub(super) fn starts_sent(&self) -> u64 {
        self.starts_sent
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.unsent.is_empty() && !self.has_control_orders
    }

    /// Sends all control orders, and as many others as there is room for. A failure closes the
    /// stream, and its reader reports that.
    pub(super) fn flush(&mut self) {
        if mem::take(&mut self.has_control_orders) {
            self.control.flush();
        }
        while self.data.backlog_bytes() < MAX_BACKLOG_BYTES
            && let Some(frame) = next_frame(&mut self.unsent)
        {
            self.flow.on_sent();
            _ = self.data.send(&frame);
        }
    }

    /// Returns false if a newer load report has already arrived.
    pub(crate) fn accept_load(&mut self, report: &LoadReport) -> bool {
        self.latest_load_number = self.latest_load_number.max(report.number);
        self.latest_load_number == report.number
    }

    /// How the data connection is doing, by the counts in a renewal. See [`FlowMeter::measure`].
    pub(crate) fn flow(&mut self, theirs: Frames, their_bytes: u64, as_of: Instant) -> Flow {
        self.flow.measure(self.data.arrivals(), theirs, their_bytes, as_of)
    }
}
