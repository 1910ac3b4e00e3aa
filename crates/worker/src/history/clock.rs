//! A parent's monotonic clock, which runs on through its restarts.
//!
//! Within an attempt it is the node's own monotonic clock. Between attempts the shard's clock carries it, and
//! a node knows that only to within a round trip. So the ledger keeps the *most* by which the shard's clock
//! can be ahead of the parent's, and the next attempt subtracts that from the *least* that the shard's clock
//! can say. A restart therefore never gains time. No time of day comes into it.
//!
//! The new attempt may start a little behind, as if it had run that much earlier. It could tell only by hearing
//! of something that had not happened by then. So, as with a Lamport clock, each end comes with a reading of
//! the shard's clock, and the parent's is moved up to that. Between a reading before a spawn and one after the
//! join, it thus shows at least the time that the child took.

use std::{ops::RangeInclusive, time::Duration};

use kiln_protocol::events::ClockAnchor;
use tokio::time::Instant;

pub(super) struct TaskClock {
    /// What it said at some instant.
    base: (Duration, Instant),
    /// What this attempt and the earlier ones know of its tie to the shard's clock.
    anchor: ClockAnchor,
}

impl TaskClock {
    /// Starts it, or resumes it from `anchor`, while the shard's clock is within `shard_clock`.
    pub(super) fn start(
        anchor: Option<ClockAnchor>,
        shard_clock: &RangeInclusive<Duration>,
    ) -> Self {
        let anchor = anchor.unwrap_or(ClockAnchor::at(Duration::ZERO, *shard_clock.end()));
        let reading = anchor.least_at(*shard_clock.start());
        let anchor = anchor.and(ClockAnchor::at(reading, *shard_clock.end()));
        Self { base: (reading, Instant::now()), anchor }
    }

    pub(super) fn now(&self) -> Duration {
        self.base.0 + self.base.1.elapsed()
    }

    /// Moves it forward, if the guest knows that it is at least `time` by now.
    pub(super) fn catch_up_to(&mut self, time: Duration) {
        self.base.0 += time.saturating_sub(self.now());
    }

    /// The guest hears of something that happened by the time that the shard's clock said `shard_clock`.
    pub(super) fn catch_up_to_shard(&mut self, shard_clock: Duration) {
        self.catch_up_to(self.anchor.least_at(shard_clock));
    }

    pub(super) fn anchor(&self) -> ClockAnchor {
        ClockAnchor { reached: self.now(), ..self.anchor }
    }
}

/// Keeps a guest that spins on a clock from filling its history. Once it has used up its exact readings,
/// each clock stands still until it has a whole tick to show, and each tick is longer than the last. An
/// hour of spinning then takes about 100,000 markers.
pub(super) struct Ticks {
    exact_left: u32,
    tick: Duration,
}

impl Ticks {
    const EXACT_AT_FIRST: u32 = 4_096;
    const EXACT_AFTER_PROGRESS: u32 = 16;
    const GROWTH: Duration = Duration::from_micros(1);
    const LONGEST: Duration = Duration::from_millis(50);

    pub(super) fn new() -> Self {
        Self { exact_left: Self::EXACT_AT_FIRST, tick: Self::GROWTH }
    }

    /// The guest has done something other than spin.
    pub(super) fn note_progress(&mut self) {
        self.exact_left = self.exact_left.max(Self::EXACT_AFTER_PROGRESS);
    }

    /// Whether the guest is to see that a clock has moved by `change` since it last read that.
    pub(super) fn shows(&mut self, change: Duration) -> bool {
        if let Some(left) = self.exact_left.checked_sub(1) {
            self.exact_left = left;
            return true;
        }
        let shows = change >= self.tick;
        if shows {
            self.tick = Self::LONGEST.min(self.tick + Self::GROWTH);
        }
        shows
    }
}
