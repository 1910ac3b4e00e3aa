//! Clocks and timers, which all need the `clock` capability.
//!
//! In a task that has `spawn` or `join`, the cluster's log records timers and clock readings, so
//! that a restart can replay them:
//!
//! - A task hears of a timer a commit after it is due, which takes a few milliseconds. Time for which
//!   all of a shard's replicas are down is not counted.
//! - Each timer and each reading counts as about 5 bytes against its job's limit.
//! - After 4,096 readings, a clock that is read in a tight loop moves in ticks. They grow from 1
//!   µs to 50 ms over 20 minutes of that.
//! - After a [`sleep`], the task checks whether those that it joins have ended, and may have to
//!   wait for a slot again.
//!
//! Any other task restarts with new clocks and timers. Once 500 such tasks of one user are waiting
//! for timers on one node, further ones keep their slots while they wait. That does not count
//! against their time limit.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use crate::{
    executor,
    races::{self, End, Kind, Ticket},
    sys,
};

/// Time since this task started. A parent that was restarted counts from the start of its present try.
pub fn monotonic() -> Duration {
    Duration::from_nanos(sys::monotonic_ns())
}

/// The processor time that this task has had. A parent that was restarted counts what it repeats only once.
pub fn processor() -> Duration {
    Duration::from_nanos(sys::processor_ns())
}

/// Blocks the whole task and keeps its slot, as if it were computing.
pub fn sleep(duration: Duration) {
    sys::sleep(nanoseconds(duration));
    executor::after_sleep();
}

/// A future that is ready after `duration`. A task that awaits it gives its slot up.
/// It beats each task that ends after it is due, and loses to each that ended before.
/// Once it has fired, the task's result is not reused: it may have been a timeout.
pub fn timer(duration: Duration) -> Timer {
    executor::watch_given();
    if duration.is_zero() {
        // The host refuses this if the task lacks the capability.
        sys::sleep(0);
        executor::hear_all();
        return Timer(State::Fired(End::heard(Kind::ZeroTimer), Ticket::default()));
    }
    Timer(State::Running { id: executor::start_timer(nanoseconds(duration)), polled_after: None })
}

fn nanoseconds(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

/// See [`timer`].
#[must_use = "a timer does nothing unless it is awaited"]
pub struct Timer(State);

enum State {
    /// `polled_after` is how often the host had been asked for ends, when the timer was last polled.
    Running {
        id: sys::TaskId,
        polled_after: Option<u64>,
    },
    Fired(End, Ticket),
}

impl Future for Timer {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        if let State::Running { id, polled_after } = &mut self.0 {
            let mut end = executor::take_timers_end(*id, context.waker());
            // A task that keeps computing never waits in the executor, which would have asked the host. But
            // one that makes a timer for each result must not hear of results faster than it takes them.
            let must_ask = polled_after
                .map_or_else(|| !races::has_unseen_tasks(), |it| it == executor::asked_count());
            if end.is_none() && must_ask {
                executor::wait(Some(0));
                end = executor::take_timers_end(*id, context.waker());
            }
            *polled_after = Some(executor::asked_count());
            if let Some(end) = end {
                self.0 = State::Fired(end, Ticket::default());
            }
        }
        if let State::Fired(end, ticket) = &mut self.0
            && end.may_be_seen(ticket, context.waker())
        {
            sys::forbid_reuse();
            return Poll::Ready(());
        }
        Poll::Pending
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        if let State::Running { id, .. } = self.0 {
            executor::stop_timer(id);
        }
    }
}
