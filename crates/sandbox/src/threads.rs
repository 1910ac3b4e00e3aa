//! The threads that guests run on: one first-come queue, served by as few threads as will do.
//!
//! A Tokio runtime would start all its threads at once, and 1,000 nodes share a machine.

use std::{
    cell::Cell,
    collections::VecDeque,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    thread,
    time::Duration,
};

use async_task::{Runnable, ScheduleInfo, Task, WithInfo};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime;

const IDLE_BEFORE_EXIT: Duration = Duration::from_secs(30);
/// Against one spinning guest, a thread that keeps leases gets 97% of a core.
const NICENESS: i32 = 15;

thread_local! {
    static IS_ABOUT_TO_BE_FREE: Cell<bool> = const { Cell::new(false) };
}

/// Runs `wake` as this thread's guest ends. The first guest that it wakes is left for this thread,
/// so a slot passes from one guest to the next without waiting for another thread to wake up.
pub(crate) fn handing_over(wake: impl FnOnce()) {
    IS_ABOUT_TO_BE_FREE.set(true);
    wake();
    IS_ABOUT_TO_BE_FREE.set(false);
}

pub(crate) struct Threads {
    max_count: usize,
    priority: i32,
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    /// Holds each of the node's attempts at most once.
    ready: VecDeque<Runnable>,
    count: usize,
    busy_count: usize,
}

impl Threads {
    pub(crate) fn new(max_count: usize) -> Arc<Self> {
        Arc::new(Self {
            max_count: max_count.max(1),
            priority: getpriority_process(None).unwrap_or(0) + NICENESS,
            state: Mutex::default(),
            has_work: Condvar::new(),
        })
    }

    /// Dropping the task drops the future, on one of these threads, as soon as it has yielded.
    pub(crate) fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        runtime: runtime::Handle,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let future = InRuntime { runtime, future: Some(Box::pin(future)) };
        let threads = self.clone();
        let schedule = WithInfo(move |runnable, info| threads.schedule(runnable, info));
        let builder = async_task::Builder::new().propagate_panic(true);
        let (runnable, task) = builder.spawn(|()| future, schedule);
        runnable.schedule();
        task
    }

    fn schedule(self: &Arc<Self>, runnable: Runnable, info: ScheduleInfo) {
        let mut state = self.state.lock();
        state.ready.push_back(runnable);
        // A guest that has just yielded leaves its own thread free.
        if info.woken_while_running || IS_ABOUT_TO_BE_FREE.take() {
            return;
        }
        let is_short = state.ready.len() > state.count - state.busy_count;
        if is_short && state.count < self.max_count {
            let threads = self.clone();
            match thread::Builder::new().name("kiln-guest".into()).spawn(move || threads.serve()) {
                Ok(_) => state.count += 1,
                Err(error) => tracing::error!(%error, "cannot start a thread for guests"),
            }
        }
        drop(state);
        self.has_work.notify_one();
    }

    fn serve(&self) {
        if let Err(error) = setpriority_process(Some(rustix::thread::gettid()), self.priority) {
            tracing::warn!(%error, "cannot lower the priority of guests");
        }
        let mut state = self.state.lock();
        loop {
            while let Some(runnable) = state.ready.pop_front() {
                state.busy_count += 1;
                MutexGuard::unlocked(&mut state, || runnable.run());
                state.busy_count -= 1;
            }
            let timed_out = self.has_work.wait_for(&mut state, IDLE_BEFORE_EXIT).timed_out();
            if timed_out && state.ready.is_empty() {
                state.count -= 1;
                return;
            }
        }
    }
}

/// Polls a future, and drops it, in the context of a Tokio runtime that is on other threads.
struct InRuntime<F> {
    runtime: runtime::Handle,
    future: Option<Pin<Box<F>>>,
}

impl<F: Future> Future for InRuntime<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let Self { runtime, future } = self.get_mut();
        let _entered = runtime.enter();
        future.as_mut().map_or(Poll::Pending, |future| future.as_mut().poll(context))
    }
}

impl<F> Drop for InRuntime<F> {
    fn drop(&mut self) {
        let _entered = self.runtime.enter();
        self.future = None;
    }
}
