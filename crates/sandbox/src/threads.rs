//! The threads that guests run on: one FIFO queue, served by threads that start on demand.
//!
//! A Tokio runtime would start all its threads at once, which costs too much when 1,000 nodes share
//! a machine.
//!
//! The queue has no lock. A node's sessions add to it, and must not wait for a guest's thread, which on
//! a saturated machine may itself wait seconds for a processor.

use std::{
    cell::Cell,
    pin::Pin,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicIsize, AtomicU32, AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    task::{Context, Poll},
    thread,
};

use async_task::{Runnable, ScheduleInfo, Task, WithInfo};
use crossbeam_deque::{Injector, Steal};
use parking_lot::Mutex;
use rustix::{
    io::Errno,
    process::{getpriority_process, setpriority_process},
    thread::futex,
    time::Timespec,
};
use tokio::runtime;

const IDLE_BEFORE_EXIT: Timespec = Timespec { tv_sec: 30, tv_nsec: 0 };
/// The niceness of guest threads. Competing with one spinning guest, the thread that renews leases
/// gets 75% of a core. A guest's thread needs a turn to stop, and a killed node's sockets stay open
/// until it has had one. With this, it waits for that only three times as long as other programs do.
const NICENESS: i32 = 5;

thread_local! {
    static IS_ABOUT_TO_BE_FREE: Cell<bool> = const { Cell::new(false) };
}

/// Runs `wake` as this thread's guest ends. The first guest that it wakes is left for this thread,
/// so a slot passes from one guest to the next without waiting for another thread to wake up.
pub(crate) fn wake_on_this_thread(wake: impl FnOnce()) {
    IS_ABOUT_TO_BE_FREE.set(true);
    wake();
    IS_ABOUT_TO_BE_FREE.set(false);
}

type Work = Box<dyn FnOnce() + Send>;

/// A thread that starts another for each piece of work. A new thread has its starter's priority and may
/// not raise it, so this one is started by [`Threads::new`], which no guest's thread calls.
static STARTER: LazyLock<mpsc::Sender<Work>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<Work>();
    let start = |work| _ = thread::Builder::new().name("kiln-free".into()).spawn(work);
    let serve = move || receiver.into_iter().for_each(start);
    _ = thread::Builder::new().name("kiln-starter".into()).spawn(serve);
    sender
});

/// Has `work` done at the node's own priority, and does not wait. If no thread can be started, it is
/// only dropped.
pub(crate) fn in_background(work: impl FnOnce() + Send + 'static) {
    _ = STARTER.send(Box::new(work));
}

/// Blocks while `work` is done at the node's own priority. If no thread can be started, this one does it.
pub(crate) fn at_normal_priority<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let work = Arc::new(Mutex::new(Some(work)));
    let (theirs, (reply, result)) = (work.clone(), mpsc::channel());
    _ = STARTER.send(Box::new(move || _ = theirs.lock().take().map(|work| reply.send(work()))));
    let do_it_here = |_| work.lock().take().expect("the work has panicked on its thread")();
    result.recv().unwrap_or_else(do_it_here)
}

pub(crate) struct Threads {
    max_count: usize,
    priority: i32,
    /// Holds each of the node's attempts at most once.
    ready: Injector<Runnable>,
    count: AtomicUsize,
    /// The threads that are not running a guest, less the guests that are ready.
    spare_count: AtomicIsize,
    /// The futex on which idle threads sleep. It changes whenever one should wake.
    wakes: AtomicU32,
}

impl Threads {
    pub(crate) fn new(max_count: usize) -> Arc<Self> {
        LazyLock::force(&STARTER);
        Arc::new(Self {
            max_count: max_count.max(1),
            priority: getpriority_process(None).unwrap_or(0) + NICENESS,
            ready: Injector::new(),
            count: AtomicUsize::new(0),
            spare_count: AtomicIsize::new(0),
            wakes: AtomicU32::new(0),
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
        self.ready.push(runnable);
        let is_short = self.spare_count.fetch_sub(1, SeqCst) <= 0;
        // A guest that has just yielded leaves its own thread free.
        if info.woken_while_running || IS_ABOUT_TO_BE_FREE.take() {
            return;
        }
        if is_short {
            self.start_thread_if_allowed();
        }
        self.wakes.fetch_add(1, SeqCst);
        _ = futex::wake(&self.wakes, futex::Flags::PRIVATE, 1);
    }

    fn start_thread_if_allowed(self: &Arc<Self>) {
        let one_more = |count| (count < self.max_count).then_some(count + 1);
        if self.count.fetch_update(SeqCst, SeqCst, one_more).is_err() {
            return;
        }
        let threads = self.clone();
        match thread::Builder::new().name("kiln-guest".into()).spawn(move || threads.serve()) {
            Ok(_) => _ = self.spare_count.fetch_add(1, SeqCst),
            Err(error) => {
                self.count.fetch_sub(1, SeqCst);
                tracing::error!(%error, "cannot start a thread for guests");
            }
        }
    }

    fn serve(&self) {
        if let Err(error) = setpriority_process(Some(rustix::thread::gettid()), self.priority) {
            tracing::warn!(%error, "cannot lower the priority of guests");
        }
        loop {
            // This is read first, so that a guest which is queued after the look ends the sleep.
            let wakes = self.wakes.load(SeqCst);
            match self.ready.steal() {
                Steal::Success(runnable) => {
                    runnable.run();
                    self.spare_count.fetch_add(1, SeqCst);
                }
                Steal::Retry => {}
                Steal::Empty => {
                    let limit = Some(&IDLE_BEFORE_EXIT);
                    let woken = futex::wait(&self.wakes, futex::Flags::PRIVATE, wakes, limit);
                    if woken == Err(Errno::TIMEDOUT) && self.retire_if_spare() {
                        return;
                    }
                }
            }
        }
    }

    /// Takes this thread out of the counts, unless a ready guest needs it. `count` is lowered first,
    /// so that whoever then finds no spare thread may start another.
    fn retire_if_spare(&self) -> bool {
        self.count.fetch_sub(1, SeqCst);
        let one_less = |spare| (spare > 0).then_some(spare - 1);
        let is_spare = self.spare_count.fetch_update(SeqCst, SeqCst, one_less).is_ok();
        self.count.fetch_add(usize::from(!is_spare), SeqCst);
        is_spare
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
