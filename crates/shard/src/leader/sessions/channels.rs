//! A session's two connections, and the orders that wait for each.

use std::collections::VecDeque;

use kiln_ledger::End;
use kiln_net::Sender;
use kiln_protocol::{
    control::{ControlOrder, Frames},
    session::{LoadReport, Order, SMALL_OUTCOME_BYTES, next_frame},
};
use kiln_types::{AttemptId, TaskId};

use super::flow::{Flow, FlowMeter};

/// Orders wait here, where they share the ledger's memory, once this much is unsent.
const MAX_BACKLOG_BYTES: usize = 8 << 20;
/// An outcome is sent unasked only if it leaves no more than this on its way. One node's guests can
/// await gigabytes of them, which every other user's orders would have to wait behind.
const MAX_PUSHED_BYTES: usize = 256 << 10;

pub(crate) type Orders = Sender<Vec<Order>>;
pub(crate) type ControlOrders = Sender<Vec<ControlOrder>>;

pub(crate) struct Channels {
    data: Orders,
    unsent: VecDeque<Order>,
    /// The connection's unsent bytes when `unsent` was last empty, plus the outcomes that have been
    /// queued since.
    pushed_bytes: usize,
    /// The control connection, which the node opens once it has been welcomed.
    control: Option<ControlOrders>,
    unsent_control: VecDeque<ControlOrder>,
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
            self.control.iter().for_each(Sender::abort);
        }
    }
}

impl Channels {
    pub(super) fn new(data: Orders) -> Self {
        Self {
            flow: FlowMeter::new(data.arrivals()),
            data,
            unsent: VecDeque::new(),
            pushed_bytes: 0,
            control: None,
            unsent_control: VecDeque::new(),
            starts_sent: 0,
            latest_load_number: 0,
            has_checks_by_control: false,
            has_lapsed: false,
        }
    }

    pub(crate) fn attach(&mut self, control: ControlOrders) {
        self.control.get_or_insert(control);
    }

    /// Ends the session, and leaves its connections open for the node's next hello.
    pub(super) fn lapse(mut self) {
        self.has_lapsed = self.control.as_ref().is_some_and(|control| {
            control.send(&vec![ControlOrder::Lapsed]).is_ok()
                && self.data.send(&vec![Order::Lapsed]).is_ok()
        });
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
        self.unsent_control.push_back(order);
    }

    pub(super) fn push_stop(&mut self, attempt: AttemptId) {
        self.push_control(ControlOrder::Stop { attempt, starts_sent: self.starts_sent });
        self.push(Order::Stop(attempt));
    }

    pub(super) fn starts_sent(&self) -> u64 {
        self.starts_sent
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.unsent.is_empty() && self.unsent_control.is_empty()
    }

    /// Sends all control orders, and as many others as there is room for. A failure closes the
    /// stream, and its reader reports that.
    pub(super) fn flush(&mut self) {
        while let Some(control) = &self.control
            && let Some(frame) = next_frame(&mut self.unsent_control)
        {
            _ = control.send(&frame);
        }
        while self.data.backlog_bytes() < MAX_BACKLOG_BYTES
            && let Some(frame) = next_frame(&mut self.unsent)
        {
            self.flow.sent_frames += 1;
            _ = self.data.send(&frame);
        }
    }

    /// Returns false if a newer load report has already arrived.
    pub(crate) fn accept_load(&mut self, report: &LoadReport) -> bool {
        self.latest_load_number = self.latest_load_number.max(report.number);
        self.latest_load_number == report.number
    }

    /// How the data connection is doing, by the counts in a renewal.
    pub(crate) fn flow(&mut self, theirs: Frames, their_bytes: u64) -> Flow {
        self.flow.measure(self.data.arrivals(), theirs, their_bytes)
    }
}
