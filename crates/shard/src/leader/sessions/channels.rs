//! A session's two connections, and the orders that wait for each.

use std::{collections::VecDeque, time::Duration};

use kiln_net::Sender;
use kiln_protocol::{
    control::{ControlOrder, Frames},
    session::{LoadReport, Order, RUN_LEASE, SMALL_OUTCOME_BYTES, next_frame},
};
use kiln_types::{AttemptId, Outcome, TaskId};
use tokio::time::Instant;

/// Orders wait here, where they share the ledger's memory, once this much is unsent.
const MAX_BACKLOG_BYTES: usize = 8 << 20;
/// An outcome is sent unasked only if it leaves no more than this on its way. One node's guests can
/// await gigabytes of them, which every other user's orders would have to wait behind.
const MAX_PUSHED_BYTES: usize = 256 << 10;
/// A data connection that has frames to move, and moves none for this long, has failed.
const STUCK_AFTER: Duration = RUN_LEASE;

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
    frames: Frames,
    latest_load_number: u64,
    /// Whether the leader itself keeps the next frame waiting, which is no fault of the connection.
    is_held_back: bool,
    /// How many frames both ends had received when the data connection last moved or was idle, and when.
    progress: (u64, Instant),
    /// The same for the node's frames alone, since small orders may pass while those do not.
    inbound_progress: (u64, Instant),
}

impl Drop for Channels {
    fn drop(&mut self) {
        self.data.abort();
        self.control.iter().for_each(Sender::abort);
    }
}

impl Channels {
    pub(super) fn new(data: Orders) -> Self {
        Self {
            data,
            unsent: VecDeque::new(),
            pushed_bytes: 0,
            control: None,
            unsent_control: VecDeque::new(),
            starts_sent: 0,
            frames: Frames::default(),
            latest_load_number: 0,
            is_held_back: false,
            progress: (0, Instant::now()),
            inbound_progress: (0, Instant::now()),
        }
    }

    pub(crate) fn attach(&mut self, control: ControlOrders) {
        self.control.get_or_insert(control);
    }

    pub(super) fn push(&mut self, order: Order) {
        self.starts_sent += u64::from(matches!(order, Order::Start(_)));
        self.unsent.push_back(order);
    }

    pub(super) fn push_ended(&mut self, task: TaskId, outcome: &Outcome, is_tainted: bool) {
        if self.unsent.is_empty() {
            self.pushed_bytes = self.data.backlog_bytes();
        }
        let size_bytes = outcome.size_bytes();
        let fits =
            size_bytes <= SMALL_OUTCOME_BYTES || self.pushed_bytes + size_bytes <= MAX_PUSHED_BYTES;
        self.pushed_bytes += if fits { size_bytes } else { 0 };
        self.push(Order::Ended { task, outcome: fits.then(|| outcome.clone()), is_tainted });
    }

    pub(super) fn push_control(&mut self, order: ControlOrder) {
        self.unsent_control.push_back(order);
    }

    pub(super) fn push_stop(&mut self, attempt: AttemptId) {
        self.push_control(ControlOrder::Stop { attempt, starts_sent: self.starts_sent });
        self.push(Order::Stop(attempt));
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
            self.frames.sent += 1;
            _ = self.data.send(&frame);
        }
    }

    /// The next frame has come, and waits for room in the log.
    pub(crate) fn note_held_back(&mut self) {
        self.is_held_back = true;
    }

    pub(crate) fn count_received_frame(&mut self) {
        self.frames.received += 1;
        self.is_held_back = false;
    }

    /// Returns false if a newer load report has already arrived.
    pub(crate) fn accept_load(&mut self, report: &LoadReport) -> bool {
        self.latest_load_number = self.latest_load_number.max(report.number);
        self.latest_load_number == report.number
    }

    /// Whether the data connection has stopped moving, judging by the node's latest frame counts.
    /// If it alone failed, the node would keep its lease and its attempts, but could never finish
    /// them.
    pub(crate) fn is_stuck(&mut self, theirs: Frames) -> bool {
        let Frames { sent, received } = self.frames;
        let has_stopped = |progress: &mut (u64, Instant), count, is_idle| {
            if is_idle || self.is_held_back || count != progress.0 {
                *progress = (count, Instant::now());
            }
            progress.1.elapsed() > STUCK_AFTER
        };
        let (has_all, both) = (theirs.sent <= received, theirs.received.saturating_add(received));
        has_stopped(&mut self.progress, both, has_all && sent <= theirs.received)
            || has_stopped(&mut self.inbound_progress, received, has_all)
    }
}
