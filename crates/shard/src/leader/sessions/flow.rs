//! Whether a session's data connection moves. If it alone failed, the node would keep its lease and
//! its attempts, but could never finish them.
//!
//! Progress is the arrival of any byte, so a slow link makes some, and so does a connection whose
//! reader is busy. Each direction is timed by itself, since only one may lose its large packets.

use std::time::Duration;

use kiln_net::Arrivals;
use kiln_protocol::{
    control::Frames,
    session::{RENEW_EVERY, RUN_LEASE},
};
use tokio::time::Instant;

const STALLED_AFTER: Duration = Duration::from_secs(3);
const STUCK_AFTER: Duration = RUN_LEASE;
/// Time counts only while renewals arrive. A longer gap shows that one end was paused.
const LONGEST_GAP: Duration = RENEW_EVERY.saturating_mul(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flow {
    Moving,
    /// It has bytes to move, and has moved none since the last renewal. They may only just have been sent.
    Still,
    /// It has had bytes to move for some seconds, and has moved none.
    Stalled,
    /// That has lasted for so long that the connection has failed.
    Stuck,
}

pub(super) struct FlowMeter {
    /// The hellos, which the node does not count.
    uncounted_frames: u64,
    sent_frames: u64,
    last_sent_at: Instant,
    /// A frame that the node is not known to have had, by its number, and when it was sent.
    awaited: Option<(u64, Instant)>,
    inbound: Direction,
    outbound: Direction,
    measured_at: Instant,
}

#[derive(Default)]
struct Direction {
    /// How many frames and bytes have arrived.
    arrived: (u64, u64),
    still_for: Duration,
}

impl Direction {
    fn update(&mut self, arrived: (u64, u64), has_more: bool, gap: Duration) -> Duration {
        let is_still = std::mem::replace(&mut self.arrived, arrived) == arrived && has_more;
        self.still_for = if is_still { self.still_for + gap } else { Duration::ZERO };
        self.still_for
    }
}

impl FlowMeter {
    pub(super) fn new(ours: Arrivals) -> Self {
        let (inbound, outbound) = Default::default();
        let (uncounted_frames, measured_at) = (ours.frames, Instant::now());
        let (last_sent_at, awaited) = (measured_at, None);
        Self {
            uncounted_frames,
            sent_frames: 0,
            last_sent_at,
            awaited,
            inbound,
            outbound,
            measured_at,
        }
    }

    pub(super) fn on_sent(&mut self) {
        (self.sent_frames, self.last_sent_at) = (self.sent_frames + 1, Instant::now());
        self.awaited.get_or_insert((self.sent_frames, self.last_sent_at));
    }

    /// Compares what has arrived here with the counts in the node's latest renewal. By `as_of` that had come, and
    /// this process had served its connections. So the leader's own lateness is not taken for the connection's.
    pub(super) fn measure(
        &mut self,
        ours: Arrivals,
        theirs: Frames,
        their_bytes: u64,
        as_of: Instant,
    ) -> Flow {
        let gap = LONGEST_GAP.min(as_of - self.measured_at);
        self.measured_at = self.measured_at.max(as_of);
        if self.awaited.is_some_and(|(number, _)| number <= theirs.received) {
            let latest = (self.sent_frames, self.last_sent_at);
            self.awaited = (theirs.received < self.sent_frames).then_some(latest);
        }
        let awaits_requests = ours.frames - self.uncounted_frames < theirs.sent && !ours.is_paused;
        let awaits_orders = self.awaited.is_some_and(|(_, sent_at)| sent_at <= as_of);
        let inbound = self.inbound.update((ours.frames, ours.bytes), awaits_requests, gap);
        let outbound = self.outbound.update((theirs.received, their_bytes), awaits_orders, gap);
        match inbound.max(outbound) {
            still_for if still_for > STUCK_AFTER => Flow::Stuck,
            still_for if still_for > STALLED_AFTER => Flow::Stalled,
            Duration::ZERO => Flow::Moving,
            _ => Flow::Still,
        }
    }
}
