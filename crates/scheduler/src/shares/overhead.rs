//! Estimates how many of a user's running tasks are using no slot.
//!
//! A task counts as running from when it is placed until its end has committed. For part of that time
//! it is on its way to a node, queued there, or waiting for its result to be stored and logged. That
//! part grows with the time that a commit takes. If it counted towards a share, a user would seem to
//! have their share before they did, and a user in another shard would get the difference.
//!
//! By Little's law, the mean number of such tasks is the time that tasks spend so in each second.

use std::time::Duration;

/// The time constant of the moving average.
const AVERAGED_OVER: Duration = Duration::from_secs(2);
/// Each attempt adds at most this much. One that was suspended for minutes says nothing of the next.
const MAX_PER_ATTEMPT: Duration = Duration::from_secs(1);
/// A task is *young* for this long after it is placed. It is well over [`MAX_PER_ATTEMPT`], since tasks
/// start in waves.
pub(super) const YOUNG_FOR: Duration = Duration::from_secs(3);

/// A moving average of the number of a user's tasks that have a node and no slot.
#[derive(Default)]
pub(super) struct Overhead(f64);

impl Overhead {
    /// An attempt has ended, after spending this long without a slot.
    pub(super) fn record(&mut self, without_slot: Duration) {
        self.0 += without_slot.min(MAX_PER_ATTEMPT).div_duration_f64(AVERAGED_OVER);
    }

    /// Forgets at once whatever is more than `running` tasks could have.
    pub(super) fn decay(&mut self, elapsed: Duration, running: u64) {
        self.0 = self.0.min(running as f64) * (-elapsed.div_duration_f64(AVERAGED_OVER)).exp();
    }

    /// How many slots `running` tasks count for. The average lags, so a burst of short tasks would hide
    /// long ones. But at a steady rate it is never more than the `young` tasks.
    /// Tasks never count for less than half.
    pub(super) fn slots_of(&self, running: u64, young: u64) -> u64 {
        running - (self.0.round() as u64).min(young).min(running / 2)
    }
}
