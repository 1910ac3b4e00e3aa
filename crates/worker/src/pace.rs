//! How far ahead a node queues: enough that a slot never waits for the next attempt to come.

use std::time::Duration;

use tokio::time::Instant;

/// The node queues as many attempts as it gets through in its *horizon*. That is twice what it takes
/// to be given an attempt and to fetch its inputs, and this much more, since tasks end unevenly.
const LEAST_HORIZON: Duration = Duration::from_millis(25);
/// A longer wait is a fault, which a longer queue would not hide.
const MAX_WAIT: Duration = Duration::from_millis(150);
/// The pace is judged over this many horizons.
const MEMORY_HORIZONS: u32 = 4;
const MAX_AHEAD: f64 = 512.0;

pub(crate) struct Pace {
    /// How many attempts left their first slot lately. Each counts for less as it ages.
    count: f64,
    at: Instant,
    /// From an act to its being in the ledger, which is about how long an assignment takes.
    pub(crate) round_trip: Wait,
    /// From an attempt's coming to its being ready for a slot.
    pub(crate) fetch: Wait,
}

/// A moving average.
#[derive(Default)]
pub(crate) struct Wait(Duration);

impl Wait {
    pub(crate) fn record(&mut self, took: Duration) {
        self.0 = (self.0 * 7 + took.min(MAX_WAIT)) / 8;
    }
}

impl Pace {
    pub(crate) fn new() -> Self {
        let (round_trip, fetch) = Default::default();
        Self { count: 0.0, at: Instant::now(), round_trip, fetch }
    }

    pub(crate) fn count_one(&mut self, now: Instant) {
        (self.count, self.at) = (self.count_at(now) + 1.0, now);
    }

    /// How many attempts to queue.
    pub(crate) fn ahead(&self, now: Instant) -> u32 {
        (self.count_at(now) / f64::from(MEMORY_HORIZONS)).min(MAX_AHEAD) as u32
    }

    /// An attempt that has queued for this long was misjudged, and another node may be idle.
    pub(crate) fn memory(&self) -> Duration {
        (LEAST_HORIZON + 2 * (self.round_trip.0 + self.fetch.0)) * MEMORY_HORIZONS
    }

    fn count_at(&self, now: Instant) -> f64 {
        self.count * (-(now - self.at).div_duration_f64(self.memory())).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ahead_at_one_a_millisecond(round_trip: Duration) -> u32 {
        let (mut pace, mut now) = (Pace::new(), Instant::now());
        for _ in 0..10_000 {
            now += Duration::from_millis(1);
            pace.round_trip.record(round_trip);
            pace.count_one(now);
        }
        assert_eq!(pace.ahead(now + Duration::from_secs(60)), 0);
        pace.ahead(now)
    }

    #[test]
    fn the_queue_outlasts_the_round_trip_and_fades_with_the_work() {
        assert_eq!(ahead_at_one_a_millisecond(Duration::ZERO), 25);
        assert_eq!(ahead_at_one_a_millisecond(Duration::from_millis(50)), 125);
    }
}
