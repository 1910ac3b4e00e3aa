//! The checkpoint at which a guest can be paused, timed and stopped. A guest passes it before its
//! first instruction, at every epoch and at every host call.

use std::{
    future::{pending, poll_fn},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};

use kiln_types::{Failure, FailureKind, Stopped};
use rustix::time::{ClockId, clock_gettime};
use wasmtime::{Result, UpdateDeadline};

use crate::Host;

/// No epoch ends inside a host call. So a guest that has had its thread for this long, which is two
/// epochs, yields it at the checkpoint.
const MAX_POLL: Duration = Duration::from_millis(8);

/// One guest's checkpoint state. Only one thread uses it at a time, and the atomics are there only
/// to make it `Sync`.
pub(super) struct Checkpoint {
    host: Arc<dyn Host>,
    time_limit: Duration,
    started: OnceLock<Instant>,
    stopped: AtomicBool,
    /// The processor time that the guest used before the current poll.
    used_ns: AtomicU64,
    /// The thread's processor clock when the current poll began.
    poll_began_ns: AtomicU64,
    created: Instant,
    /// When the current poll should end, in nanoseconds since `created`.
    poll_ends_ns: AtomicU64,
    /// Whether the guest has been suspended since it last passed the checkpoint.
    has_waited: AtomicBool,
}

impl Checkpoint {
    pub(super) fn new(host: Arc<dyn Host>, time_limit: Duration) -> Self {
        Self {
            host,
            time_limit,
            started: OnceLock::new(),
            stopped: AtomicBool::new(false),
            used_ns: AtomicU64::new(0),
            poll_began_ns: AtomicU64::new(0),
            created: Instant::now(),
            poll_ends_ns: AtomicU64::new(0),
            has_waited: AtomicBool::new(false),
        }
    }

    /// Returns when the guest may continue. The time limit is checked here only after a wait or a
    /// yield. In the guest's own code, [`Self::on_epoch`] checks it.
    pub(super) async fn pass(&self) -> Result<()> {
        if self.has_started()
            && self.created.elapsed().as_nanos() > self.poll_ends_ns.load(Relaxed).into()
        {
            yield_to_other_guests().await;
        }
        self.ask_host().await?;
        if self.has_waited.load(Relaxed) {
            self.has_waited.store(false, Relaxed);
            self.time_left()?;
        }
        Ok(())
    }

    /// Call this as a host call returns. If the call waited, the lease may have expired in the
    /// meantime.
    pub(super) async fn pass_after_wait(&self) -> Result<()> {
        if self.has_waited.load(Relaxed) { self.pass().await } else { Ok(()) }
    }

    async fn ask_host(&self) -> Result<(), Stopped> {
        if self.has_started() {
            return self.host.checkpoint().await;
        }
        self.host.start().await?;
        self.started.get_or_init(Instant::now);
        Ok(())
    }

    /// Runs at each epoch. A Wasmtime store is created with its deadline already passed, and every
    /// function checks the epoch on entry. So this also runs just before the guest's first
    /// instruction.
    pub(super) fn on_epoch(self: Arc<Self>) -> Result<UpdateDeadline> {
        if self.has_started() {
            self.time_left()?;
        }
        let pause = async move {
            if self.has_started() {
                yield_to_other_guests().await;
            }
            if self.ask_host().await.is_err() {
                // Wasmtime gives this future no way to fail. `GuestRun::run` sees the flag, and
                // drops the guest.
                self.stopped.store(true, Relaxed);
                pending::<()>().await;
            }
        };
        Ok(UpdateDeadline::YieldCustom(1, Box::pin(pause)))
    }

    pub(super) fn has_started(&self) -> bool {
        self.started.get().is_some()
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.stopped.load(Relaxed)
    }

    pub(super) fn since_start(&self) -> Duration {
        self.started.get().map(Instant::elapsed).unwrap_or_default()
    }

    pub(super) fn time_left(&self) -> Result<Duration, Failure> {
        self.time_limit.checked_sub(self.host.slot_time()).ok_or_else(|| self.out_of_time())
    }

    pub(super) fn out_of_time(&self) -> Failure {
        let limit = self.time_limit;
        let message = format!("the task ran for over {limit:?}; do less in it, or raise `time`");
        Failure::new(FailureKind::TimeLimit, message)
    }

    /// Counts the processor time of one poll as the guest's.
    pub(super) fn metered<T>(&self, poll: impl FnOnce() -> T) -> T {
        self.poll_began_ns.store(thread_time_ns(), Relaxed);
        self.poll_ends_ns.store((self.created.elapsed() + MAX_POLL).as_nanos() as u64, Relaxed);
        let result = poll();
        self.has_waited.store(true, Relaxed);
        self.used_ns.store(self.processor_ns(), Relaxed);
        result
    }

    /// The guest's total processor time. It is meaningful only inside [`metered`](Self::metered).
    pub(super) fn processor_ns(&self) -> u64 {
        self.used_ns.load(Relaxed)
            + thread_time_ns().saturating_sub(self.poll_began_ns.load(Relaxed))
    }
}

fn thread_time_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

async fn yield_to_other_guests() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
