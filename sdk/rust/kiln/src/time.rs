//! Clocks and timers, which all need the `clock` capability.

use std::{
    mem,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use crate::{executor, sys};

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
    Timer { key, was_polled: false, has_given_way: false }
}

fn nanoseconds(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

/// See [`timer`].
#[must_use = "a timer does nothing unless it is awaited"]
pub struct Timer {
    key: executor::TimerKey,
    was_polled: bool,
    has_given_way: bool,
}

impl Future for Timer {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let ((deadline_ns, _), was_polled) = (self.key, mem::replace(&mut self.was_polled, true));
        if sys::monotonic_ns() >= deadline_ns {
            // Unless the executor has fired it, the time passed while the task computed, or was paused or
            // restarted. If children have ended meanwhile, they become ready along with it, as after a wait.
            let is_fired = !executor::set_timer(self.key, None) && was_polled;
            if is_fired || mem::replace(&mut self.has_given_way, true) || !executor::finds_ends() {
                sys::forbid_reuse();
                return Poll::Ready(());
            }
        }
        executor::set_timer(self.key, Some(context.waker().clone()));
        Poll::Pending
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        executor::set_timer(self.key, None);
    }
}
