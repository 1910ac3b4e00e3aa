//! The *shard's clock*, by which parents' timers fire and their monotonic clocks survive restarts.
//!
//! Machines' times of day may differ by any amount, and may jump. Their monotonic clocks have no common zero.
//! So this clock is made only of durations, each of which one machine has measured.
//!
//! - A leader runs it on its own monotonic clock, and puts a reading in each entry of the log.
//! - A follower applies an entry after the leader has made it. So that reading, plus the time since, is no
//!   more than the leader's clock says now. It keeps the highest such bound for the present leader.
//! - A new leader goes on from its bound. It has been counting all along, so elections and stalls are not lost.
//!
//! Between two entries it therefore never advances by more than the real time, and no timer can fire early. It
//! loses the time that the new leader did not see pass, as when the whole shard was down. Timers are then late.

use std::time::Duration;

use tokio::time::Instant;

/// A follower gives up one part in this many of the time that it counts. Its machine's clock may run a little
/// faster than the leader's, and that must not add up over a long term.
const DRIFT_PARTS: u32 = 2_000;

/// What a replica knows of the shard's clock.
pub(crate) struct FollowedClock {
    /// The term of the latest entry.
    term: u64,
    /// The best reading of that term, and when it was applied here.
    reading: Duration,
    applied_at: Instant,
}

impl FollowedClock {
    /// For a replica whose state has got as far as `reading`.
    pub(crate) fn at(reading: Duration) -> Self {
        Self { term: 0, reading, applied_at: Instant::now() }
    }

    pub(crate) fn on_entry(&mut self, term: u64, reading: Duration) {
        // A new leader may have lost time. To keep an earlier bound would put that back in one jump.
        if term != self.term || reading > self.least() {
            *self = Self { term, reading, applied_at: Instant::now() };
        }
    }

    fn least(&self) -> Duration {
        let elapsed = self.applied_at.elapsed();
        self.reading + elapsed - elapsed / DRIFT_PARTS
    }

    /// Call this on becoming the leader, once all earlier entries have been applied.
    pub(crate) fn lead(&self) -> LeaderClock {
        LeaderClock { reading: self.least(), began: Instant::now() }
    }
}

/// The shard's clock, as its leader runs it.
#[derive(Clone, Copy)]
pub(crate) struct LeaderClock {
    reading: Duration,
    began: Instant,
}

impl LeaderClock {
    pub(crate) fn now(&self) -> Duration {
        self.reading + self.began.elapsed()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_new_leader_counts_a_stall_in_which_an_entry_was_late_and_never_more_than_passed() {
        let mut clock = FollowedClock::at(Duration::ZERO);
        clock.on_entry(1, 100 * SECOND);
        advance(20 * SECOND).await;
        clock.on_entry(1, 101 * SECOND);
        let now = clock.lead().now();
        assert!(119 * SECOND < now && now <= 120 * SECOND, "{now:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn time_that_one_leader_has_lost_is_not_put_back_by_the_next() {
        let mut clock = FollowedClock::at(Duration::ZERO);
        clock.on_entry(1, 100 * SECOND);
        advance(20 * SECOND).await;
        clock.on_entry(2, 101 * SECOND);
        assert_eq!(clock.lead().now(), 101 * SECOND);
    }
}
