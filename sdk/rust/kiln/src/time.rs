//! Clocks and timers, which all need the `clock` capability.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use crate::{executor, sys};

/// A timer may hear of an end after its rival has been polled, and be polled before that rival next time.
const MOST_TIMES_GIVEN_WAY: u8 = 2;

/// Time since this attempt started. A parent that was restarted counts from its first start.
pub fn monotonic() -> Duration {
    Duration::from_nanos(sys::monotonic_ns())
}

/// The processor time that this attempt has had.
pub fn processor() -> Duration {
    Duration::from_nanos(sys::processor_ns())
}

/// Blocks the whole task and keeps its slot, as if it were computing.
pub fn sleep(duration: Duration) {
    sys::sleep(nanoseconds(duration));
    // A loop that polls a stream of tasks may never return to the executor.
    executor::catch_up();
}

/// A future that is ready after `duration`. A task that awaits it gives its slot up.
/// Once it has fired, the task's result is not reused: it may have been a timeout.
pub fn timer(duration: Duration) -> Timer {
    let key = executor::timer_key(sys::monotonic_ns().saturating_add(nanoseconds(duration)));
    Timer { key, times_given_way: 0, seen_before: None }
}

fn nanoseconds(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

/// See [`timer`].
#[must_use = "a timer does nothing unless it is awaited"]
pub struct Timer {
    key: executor::TimerKey,
    times_given_way: u8,
    /// How many ends had been seen when it first gave way.
    seen_before: Option<u64>,
}

impl Future for Timer {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let ((deadline_ns, _), now_ns) = (self.key, sys::monotonic_ns());
        if now_ns >= deadline_ns {
            // The time may have passed while the task computed, or was paused or restarted. The host does not say
            // when a task ended, so any that has may have been in time, and goes first.
            if self.times_given_way < MOST_TIMES_GIVEN_WAY
                && executor::has_unseen_ends(deadline_ns, now_ns)
            {
                self.times_given_way += 1;
                self.seen_before.get_or_insert_with(executor::seen_count);
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            sys::forbid_reuse();
            return Poll::Ready(());
        }
        executor::set_timer(self.key, Some(context.waker().clone()));
        Poll::Pending
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        executor::set_timer(self.key, None);
        // It gave way for nothing. A loop that makes a timer for each round would do so for ever.
        if self.seen_before == Some(executor::seen_count()) {
            executor::pass_over_ends();
        }
    }
}
