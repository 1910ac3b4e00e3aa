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
    has_repeated_a_reading: bool,
}

impl TaskClock {
    /// `age` is what it says by now, if an earlier attempt has started it.
    pub(super) fn new(age: Option<Duration>) -> Self {
        let base = (age.unwrap_or_default(), Instant::now());
        Self {
            base,
            is_resumed: age.is_some(),
            reached: Duration::ZERO,
            has_repeated_a_reading: false,
        }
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

    /// Notes a time from the transcript that the guest did not read. A retry starts the clock afresh, and keeps
    /// the steps before its first reading. So a time among those may be an earlier try's, and moves no clock.
    pub(super) fn note_reached(&mut self, time: Duration) {
        match self.has_repeated_a_reading {
            true => _ = self.repeat(time),
            false => self.reached = time.min(self.now()),
        }
    }

    /// Notes a reading from the transcript. The clock never goes back, even if a leader's has.
    pub(super) fn repeat(&mut self, time: Duration) -> Duration {
        if time > self.now() {
            self.base = (time, Instant::now());
        }
        (self.reached, self.has_repeated_a_reading) = (time, true);
        time
    }

    /// How long ago the guest first came to where it is.
    pub(super) fn lag(&self) -> Duration {
        self.now().saturating_sub(self.reached)
    }
}
