//! Lets a task's own reads overlap, although each call to the host blocks.
//!
//! A read first yields once, so that the task's other futures can begin their reads. A read that
//! begins while another is waiting sends a prefetch hint, and the node fetches its data while the
//! earlier reads complete.

use std::{cell::Cell, future::poll_fn, task::Poll};

use crate::races::Ticket;

thread_local! {
    /// How many reads have begun, and have not yet called the host.
    static WAITING_COUNT: Cell<usize> = const { Cell::new(0) };
    static HAS_YIELDED: Cell<bool> = const { Cell::new(false) };
}

struct WaitingRead;

impl Drop for WaitingRead {
    fn drop(&mut self) {
        WAITING_COUNT.set(WAITING_COUNT.get().saturating_sub(1));
    }
}

/// Await this just before a read. It calls `hint` if other reads are ahead of this one.
pub(crate) async fn yield_before_read(hint: impl FnOnce()) {
    if WAITING_COUNT.replace(WAITING_COUNT.get() + 1) > 0 {
        hint();
    }
    let _waiting = WaitingRead;
    let (mut is_first_poll, mut ticket) = (true, Ticket::default());
    poll_fn(|context| {
        if !std::mem::take(&mut is_first_poll) {
            return if ticket.lets_read(context.waker()) { Poll::Ready(()) } else { Poll::Pending };
        }
        HAS_YIELDED.set(true);
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// Whether a read has yielded since the last call.
pub(crate) fn take_has_yielded() -> bool {
    HAS_YIELDED.take()
}
