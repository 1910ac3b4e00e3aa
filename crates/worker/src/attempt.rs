//! What a running attempt can ask of its node: a slot, a permit to run, and to take its result.

mod children;

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use kiln_ledger::{Action, Report};
use kiln_protocol::session::{MAX_LOGGED_BYTES, Start, too_large_to_log};
use kiln_types::{
    AttemptId, Failure, FailureKind, Outcome, ShardId, Span, Spec, SpecHash, Stopped, TaskId,
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{
    Shared,
    board::Board,
    signal::{Hold, Signal},
    slots::Absence,
};

/// A task is told that data is lost only once this many of its attempts have found it so.
const MISSES_TO_BELIEVE: u32 = 6;

/// One attempt on this node. Dropped before it has finished, it is handed back to run elsewhere.
///
/// Every method that waits for long gives up the slot meanwhile, and returns holding one again.
pub struct Attempt {
    shared: Arc<Shared>,
    shard: ShardId,
    id: AttemptId,
    spec: Arc<Spec>,
    signal: Arc<Signal>,
    disowned: HashSet<TaskId>,
    earlier_misses: u32,
    job_attempts: u32,
    /// How many ids have been used for each spec.
    occurrences: Mutex<HashMap<SpecHash, u32>>,
    child_count: AtomicUsize,
    /// A copy of the board's figures, which only this attempt's own calls change.
    tenure: Mutex<(Duration, Option<Instant>)>,
    /// Its slot time when a poll last became a wait.
    rested_at: Mutex<Duration>,
    /// How long it has held a slot only because there was no room to idle.
    excused: Mutex<Duration>,
    /// When the end of another task last woke it.
    woke: Mutex<Option<Instant>>,
}

impl Attempt {
    pub(crate) fn new(
        shared: Arc<Shared>,
        shard: ShardId,
        start: Start,
        signal: Arc<Signal>,
    ) -> Self {
        Self {
            shared,
            shard,
            id: start.attempt,
            spec: start.spec,
            signal,
            disowned: start.disowned.into_iter().collect(),
            job_attempts: start.standing.job_load,
            earlier_misses: start.misses,
            occurrences: Mutex::default(),
            child_count: AtomicUsize::new(0),
            tenure: Mutex::default(),
            rested_at: Mutex::default(),
            excused: Mutex::default(),
            woke: Mutex::default(),
        }
    }

    /// Which attempt this is.
    pub fn id(&self) -> AttemptId {
        self.id
    }

    /// What it runs.
    pub fn spec(&self) -> &Arc<Spec> {
        &self.spec
    }

    /// How many attempts its job had under way in the whole cluster when this one was assigned.
    pub fn job_attempts(&self) -> u32 {
        self.job_attempts
    }

    /// Returns when the attempt is stopped. A runner races this against all its own work.
    pub async fn stopped(&self) -> Stopped {
        self.signal.until(|| self.signal.is_stopped().then_some(Stopped)).await
    }

    /// Waits for a slot, so that a guest need not be set up until it can run.
    pub async fn take_slot(&self) -> Result<(), Stopped> {
        if self.signal.is(Hold::Held) {
            return self.check_live();
        }
        self.with_board(|board| {
            if !self.signal.is_stopped() && !self.signal.is(Hold::Held) {
                board.slots.ask(self.id);
            }
        });
        let has_slot = || !self.signal.is(Hold::None) || self.signal.is_stopped();
        self.signal.until(|| has_slot().then_some(())).await;
        *self.tenure.lock() = self.shared.board.lock().slots.tenure(self.id);
        self.check_live()
    }

    /// Promise 4, on the node: call this when the guest's first instruction is next. It returns the
    /// task's *start*: a reading of the clock at which the permit held and no fence had come.
    pub async fn start(&self) -> Result<Duration, Stopped> {
        let lease = self.shared.lease(self.shard);
        loop {
            self.take_slot().await?;
            let renewed = lease.renewed.notified();
            // In this order. A fence that has not come by the last line is confirmed after `now`,
            // and came before any grant that the permit could be from.
            let now = self.shared.config.clock.now();
            if lease.lets_start(now) {
                self.shared.board.lock().attempts.get_mut(&self.id).ok_or(Stopped)?.started = true;
                return Ok(now);
            }
            self.leave(Absence::Brief);
            self.unless_stopped(renewed).await?;
        }
    }

    /// Call at every epoch and around every host call. It holds the guest while it is preempted,
    /// and ends it if it is fenced or its lease has lapsed, as after a long pause of the node.
    pub async fn checkpoint(&self) -> Result<(), Stopped> {
        self.take_slot().await?;
        if !self.shared.lease(self.shard).lets_run(self.shared.config.clock.now()) {
            self.give_up();
        }
        self.check_live()
    }

    /// How long the attempt has held a slot.
    pub fn slot_time(&self) -> Duration {
        let (held, since) = *self.tenure.lock();
        let held = held + since.map_or(Duration::ZERO, |since| since.elapsed());
        held.saturating_sub(*self.excused.lock())
    }

    /// The guest now takes this much memory.
    pub fn set_memory(&self, memory_bytes: u64) {
        let mut board = self.shared.board.lock();
        board.set_memory(self.id, memory_bytes);
        board.evict();
    }

    /// Holds the slot for this much longer, and stands still while preempted.
    pub async fn sleep(&self, duration: Duration) -> Result<(), Stopped> {
        let end = self.slot_time().saturating_add(duration);
        loop {
            self.checkpoint().await?;
            let Some(left) = end.checked_sub(self.slot_time()).filter(|left| !left.is_zero())
            else {
                return Ok(());
            };
            _ = timeout(left, self.disturbed()).await;
        }
    }

    /// Awaits data or replication. If that is not at hand, another attempt may use the slot.
    pub async fn without_slot<T>(&self, work: impl Future<Output = T>) -> Result<T, Stopped> {
        let mut work = std::pin::pin!(work);
        let first_try = std::future::poll_fn(|context| work.as_mut().poll(context).into()).await;
        if let std::task::Poll::Ready(value) = first_try {
            return Ok(value);
        }
        self.leave(Absence::Brief);
        let value = self.unless_stopped(work).await?;
        self.checkpoint().await.map(|()| value)
    }

    /// Stops the attempt, and hands its task back to run again.
    pub fn give_up(&self) {
        self.with_board(|board| board.retire(self.id, Action::Release));
    }

    /// Some data seems lost. This ends the attempt, so that another can look again, unless enough
    /// have looked already. Attempts that ended for other reasons do not count.
    pub fn miss_data(&self) -> Result<(), Stopped> {
        if self.earlier_misses + 1 < MISSES_TO_BELIEVE {
            self.with_board(|board| board.retire(self.id, Action::Miss));
        }
        self.check_live()
    }

    /// Call once the guest will never run again, before its results are stored.
    pub fn done_computing(&self) {
        self.leave(Absence::Done);
        self.shared.board.lock().set_memory(self.id, 0);
    }

    /// Offers the attempt's result to the ledger, which takes it only if the attempt is still live.
    pub fn finish(&self, mut report: Report) {
        if let Some(size_bytes) = too_large_to_log(&report) {
            let message = format!(
                "the result and the published names take {size_bytes} bytes and the limit is \
                 {MAX_LOGGED_BYTES}; put the objects in a tree"
            );
            report = Outcome::from(Failure::new(FailureKind::Misuse, message)).into();
        }
        report.awake = self.awake();
        self.with_board(|board| {
            report.phases = board.slots.phases(self.id).unwrap_or_default();
            board.retire(self.id, Action::Finish(report));
        });
    }

    fn awake(&self) -> Option<Span> {
        self.woke.lock().map(|woke| woke.elapsed().into())
    }

    /// Returns when the attempt must stop, or give up its slot.
    async fn disturbed(&self) {
        let is_disturbed = || self.signal.is_stopped() || !self.signal.is(Hold::Held);
        self.signal.until(|| is_disturbed().then_some(())).await;
    }

    fn leave(&self, absence: Absence) {
        *self.tenure.lock() = self.with_board(|board| {
            let absence = if self.signal.is_stopped() { Absence::Long } else { absence };
            board.slots.leave(self.id, absence);
            board.slots.tenure(self.id)
        });
    }

    /// For changes that leaders may need to hear of.
    fn with_board<T>(&self, change: impl FnOnce(&mut Board) -> T) -> T {
        let mut board = self.shared.board.lock();
        let value = change(&mut board);
        board.load_changed();
        value
    }

    fn check_live(&self) -> Result<(), Stopped> {
        if self.signal.is_stopped() { Err(Stopped) } else { Ok(()) }
    }

    /// Awaits `work`, or drops it if the attempt is stopped first.
    pub async fn unless_stopped<T>(&self, work: impl Future<Output = T>) -> Result<T, Stopped> {
        tokio::select! {
            biased;
            stopped = self.stopped() => Err(stopped),
            value = work => Ok(value),
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.with_board(|board| {
            board.retire(self.id, Action::Release);
            board.slots.remove(self.id);
        });
    }
}
