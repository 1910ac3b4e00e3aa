//! Estimates how many attempts a node should keep queued, so that a slot never waits for the next
//! one to arrive.

use std::time::Duration;

use tokio::time::Instant;

/// The node queues as many attempts as it completes in one *horizon*. The horizon is twice the time
/// to be assigned an attempt and fetch its inputs, plus this much, since tasks end unevenly.
const LEAST_HORIZON: Duration = Duration::from_millis(25);
/// Samples are capped at this. A longer delay is a fault, which a deeper queue would not hide.
const MAX_WAIT: Duration = Duration::from_millis(150);
/// Throughput is averaged over this many horizons.
const WINDOW_HORIZONS: u32 = 4;
const MAX_DEPTH: f64 = 512.0;
/// The mean slot time covers about this many of the latest attempts.
const SLOT_TIME_SAMPLES: u32 = 16;

pub(crate) struct QueueDepth {
    slot_count: u32,
    /// How long the latest attempts have had a slot for, and how many of them that covers.
    mean_slot_time: (Duration, u32),
    /// An exponentially decaying count of the attempts that have given up a slot for the first
    /// time.
    count: f64,
    at: Instant,
    /// The time from queueing an event until the ledger has applied it, which is about how long an
    /// assignment takes.
    pub(crate) round_trip: MovingAverage,
    /// The time from an attempt's arrival until it requests a slot.
    pub(crate) fetch: MovingAverage,
}

/// An exponentially weighted moving average of durations.
#[derive(Default)]
pub(crate) struct MovingAverage(Duration);

impl MovingAverage {
    pub(crate) fn record(&mut self, took: Duration) {
        self.0 = (self.0 * 7 + took.min(MAX_WAIT)) / 8;
    }
}

impl QueueDepth {
    pub(crate) fn new(slot_count: u32) -> Self {
        Self {
            slot_count,
            mean_slot_time: (Duration::ZERO, 0),
            count: 0.0,
            at: Instant::now(),
            round_trip: MovingAverage::default(),
            fetch: MovingAverage::default(),
        }
    }

    pub(crate) fn count_one(&mut self, now: Instant) {
        (self.count, self.at) = (self.count_at(now) + 1.0, now);
    }

    /// An attempt has ended, having had a slot for this long in all.
    pub(crate) fn record_slot_time(&mut self, held: Duration) {
        let (mean, count) = self.mean_slot_time;
        let count = SLOT_TIME_SAMPLES.min(count + 1);
        self.mean_slot_time = ((mean * (count - 1) + held) / count, count);
    }

    /// Whether a full node can expect a slot to come free within one horizon. A few long tasks that start
    /// or end together look like a high throughput, so that alone cannot tell.
    pub(crate) fn is_worth_queueing(&self) -> bool {
        let (mean, count) = self.mean_slot_time;
        count > 0 && mean <= self.horizon() * self.slot_count
    }

    /// How many attempts to queue.
    pub(crate) fn target(&self, now: Instant) -> u32 {
        if !self.is_worth_queueing() {
            return 0;
        }
        (self.count_at(now) / f64::from(WINDOW_HORIZONS)).min(MAX_DEPTH) as u32
    }

    /// The time over which throughput is averaged. If an attempt has queued for this long, the
    /// estimate was too high, and another node may be idle.
    pub(crate) fn window(&self) -> Duration {
        self.horizon() * WINDOW_HORIZONS
    }

    fn horizon(&self) -> Duration {
        LEAST_HORIZON + 2 * (self.round_trip.0 + self.fetch.0)
    }

    fn count_at(&self, now: Instant) -> f64 {
        self.count * (-(now - self.at).div_duration_f64(self.window())).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn depth_at_one_attempt_per_ms(round_trip: Duration) -> u32 {
        let (mut queue_depth, mut now) = (QueueDepth::new(1), Instant::now());
        for _ in 0..10_000 {
            now += Duration::from_millis(1);
            queue_depth.round_trip.record(round_trip);
            queue_depth.record_slot_time(Duration::from_millis(1));
            queue_depth.count_one(now);
        }
        assert_eq!(queue_depth.target(now + Duration::from_secs(60)), 0);
        queue_depth.target(now)
    }

    #[test]
    fn the_queue_outlasts_the_round_trip_and_fades_with_the_work() {
        assert_eq!(depth_at_one_attempt_per_ms(Duration::ZERO), 25);
        assert_eq!(depth_at_one_attempt_per_ms(Duration::from_millis(50)), 125);
    }
}
