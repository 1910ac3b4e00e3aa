//! Keeps a connection's task from waking itself through the runtime.
//!
//! A connection's reader, writer and watchdog share a task, and signal each other. Tokio takes a
//! task that is woken while it runs to have yielded, and wakes an idle thread to come and steal it.
//! That costs more than a small call does.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures::task::AtomicWaker;

/// A future that wakes itself more often than this in a row lets the thread's other tasks run.
const POLLS_IN_A_ROW: usize = 3;

const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN_WHILE_POLLING: u8 = 2;

#[derive(Default)]
struct SelfWakeFilter {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for SelfWakeFilter {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.compare_exchange(POLLING, WOKEN_WHILE_POLLING, SeqCst, SeqCst) == Err(IDLE) {
            self.task.wake();
        }
    }
}

/// Runs `future`, and polls it again at once if it is woken while it is being polled.
pub(crate) async fn absorb_self_wakes<T>(future: impl Future<Output = T>) -> T {
    let (mut future, filter) = (pin!(future), Arc::<SelfWakeFilter>::default());
    let waker = Waker::from(filter.clone());
    poll_fn(|task| {
        filter.task.register(task.waker());
        for _ in 0..POLLS_IN_A_ROW {
            filter.state.store(POLLING, SeqCst);
            let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
            if filter.state.swap(IDLE, SeqCst) == POLLING || poll.is_ready() {
                return poll;
            }
        }
        task.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Count(AtomicU8);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    #[test]
    fn the_task_is_woken_from_outside_and_by_a_future_that_keeps_waking_itself() {
        for (self_wakes, task_wakes) in [(0, 0), (POLLS_IN_A_ROW - 1, 0), (POLLS_IN_A_ROW, 1)] {
            let (count, wakers) = (Arc::<Count>::default(), std::cell::RefCell::new(Vec::new()));
            let future = pin!(absorb_self_wakes(poll_fn(|context| {
                wakers.borrow_mut().push(context.waker().clone());
                if wakers.borrow().len() <= self_wakes {
                    context.waker().wake_by_ref();
                }
                Poll::<()>::Pending
            })));
            assert!(future.poll(&mut Context::from_waker(&count.clone().into())).is_pending());
            assert_eq!(wakers.borrow().len(), POLLS_IN_A_ROW.min(self_wakes + 1));
            assert_eq!(count.0.load(SeqCst), task_wakes);
            wakers.borrow()[0].wake_by_ref();
            assert_eq!(count.0.load(SeqCst), task_wakes + 1);
        }
    }
}
