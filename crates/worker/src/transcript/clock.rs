//! A task's monotonic clock, which runs on through its restarts.
//!
//! A reading is either repeated from the transcript, or is the time since the task first started. None is
//! ever behind, so no timer can fire early.

use std::time::Duration;

use tokio::time::Instant;

pub(super) struct TaskClock {
    /// What it said at some instant.
    base: (Duration, Instant),
    is_resumed: bool,
    /// The latest time that the guest is known to have reached.
    reached: Duration,
}

impl TaskClock {
    /// `age` is what it says by now, if an earlier attempt has started it.
    pub(super) fn new(age: Option<Duration>) -> Self {
        let base = (age.unwrap_or_default(), Instant::now());
        Self { base, is_resumed: age.is_some(), reached: Duration::ZERO }
    }

    pub(super) fn start(&mut self) {
        if !self.is_resumed {
            self.base.1 = Instant::now();
        }
    }

    fn now(&self) -> Duration {
        self.base.0 + self.base.1.elapsed()
    }

    pub(super) fn read(&mut self) -> Duration {
        self.reached = self.now();
        self.reached
    }

    /// Notes a time from the transcript. The clock never goes back, even if a leader's has.
    pub(super) fn repeat(&mut self, time: Duration) -> Duration {
        if time > self.now() {
            self.base = (time, Instant::now());
        }
        self.reached = time;
        time
    }

    /// How long ago the guest first came to where it is.
    pub(super) fn lag(&self) -> Duration {
        self.now().saturating_sub(self.reached)
    }
}
