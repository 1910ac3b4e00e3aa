//! What a running attempt can ask of its node.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kiln_ledger::{Action, Near, Report, Spawn};
use kiln_protocol::session::{MAX_LOGGED_BYTES, Start, too_large_to_log};
use kiln_types::{
    AttemptId, Failure, FailureKind, Outcome, Receipt, ShardId, Span, Spec, SpecHash, Stopped,
    TaskId,
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{
    Shared,
    board::Board,
    signal::{Hold, Signal},
    slots::Absence,
};

/// A parent that polls for its children, and never waits, would keep them from the only slot. So
/// for each `POLLING_TURN` of slot time, one of its polls becomes a wait of `POLLING_REST`.
const POLLING_TURN: Duration = Duration::from_millis(250);
const POLLING_REST: Duration = Duration::from_millis(25);
/// A spawn that waits longer than this for the ledger gives up its slot.
const SPAWN_HOLDS_SLOT_FOR: Duration = Duration::from_millis(250);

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
            self.with_board(|board| board.retire(self.id, Action::Release));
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

    /// Starts a child, or reattaches to it. Waits only if the ledger is behind with its job.
    pub async fn spawn(
        &self,
        spec: Spec,
        near: Vec<Near>,
        receipts: Vec<Receipt>,
    ) -> Result<TaskId, Stopped> {
        self.await_room_in_link().await?;
        let child = self.next_child(spec.hash());
        let spawn = Spawn { child, spec: Arc::new(spec), near, receipts, awake: self.awake() };
        let mut board = self.shared.board.lock();
        board.expect(self.id, child, true);
        board.act(self.id, Action::Spawn(spawn));
        self.check_live().map(|()| child)
    }

    /// Adds a task from the arguments to those that [`Self::wait`] reports.
    pub fn watch(&self, task: TaskId) {
        let mut board = self.shared.board.lock();
        board.expect(self.id, task, false);
        board.link(self.shard).watch(task);
    }

    /// The spawned and watched tasks that have ended since the last call: at least one, unless
    /// `limit` passes.
    pub async fn wait(&self, limit: Option<Duration>) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        let limit = if limit == Some(Duration::ZERO) { Some(self.rest_due()) } else { limit };
        let has_news =
            |board: &Board| board.attempts.get(&self.id).is_none_or(|it| !it.ended.is_empty());
        if limit != Some(Duration::ZERO) && !has_news(&self.shared.board.lock()) {
            let awaits_none = |board: &Board| {
                board
                    .attempts
                    .get(&self.id)
                    .is_some_and(|it| it.open.is_empty() && it.ended.is_empty())
            };
            if let Some(limit) = limit.filter(|_| awaits_none(&self.shared.board.lock())) {
                return self.idle(limit).await.map(|()| Vec::new());
            }
            self.leave(Absence::Long);
            let news = self.signal.until(|| {
                let mut board = self.shared.board.lock();
                if !has_news(&board) {
                    board.begin_waiting(self.id, limit.is_some());
                }
                has_news(&board).then_some(())
            });
            let news = async {
                news.await;
                *self.woke.lock() = Some(Instant::now());
            };
            match limit {
                Some(limit) => _ = timeout(limit, news).await,
                None => news.await,
            }
            self.shared.board.lock().stop_waiting(self.id);
            self.checkpoint().await?;
        }
        let mut board = self.shared.board.lock();
        Ok(std::mem::take(&mut board.attempts.get_mut(&self.id).ok_or(Stopped)?.ended))
    }

    /// Cancels a child, and returns once that is acknowledged.
    pub async fn cancel(&self, child: TaskId) -> Result<(), Stopped> {
        self.with_board(|board| {
            if board.attempts.contains_key(&self.id) {
                board.link(self.shard).cancelling.insert(child, self.id);
                board.act(self.id, Action::Cancel(child));
            }
        });
        self.leave(Absence::Long);
        let is_pending =
            || self.shared.board.lock().link(self.shard).cancelling.get(&child) == Some(&self.id);
        self.signal.until(|| (!is_pending()).then_some(())).await;
        self.checkpoint().await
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

    /// Waits for a timer alone. Such a guest cannot be evicted, so only so many may give their slots
    /// up. The rest keep theirs, which keeps more from coming, and can be preempted.
    async fn idle(&self, limit: Duration) -> Result<(), Stopped> {
        let slot_time = self.slot_time();
        let rest = async {
            let _room = tokio::select! {
                biased;
                room = self.shared.room_to_idle.acquire() => room,
                _ = self.sleep(Duration::MAX) => return,
            };
            self.leave(Absence::Long);
            self.stopped().await;
        };
        _ = timeout(limit, rest).await;
        self.checkpoint().await?;
        *self.tenure.lock() = self.shared.board.lock().slots.tenure(self.id);
        let held = self.slot_time().saturating_sub(slot_time);
        *self.excused.lock() += held;
        Ok(())
    }

    fn awake(&self) -> Option<Span> {
        self.woke.lock().map(|woke| woke.elapsed().into())
    }

    fn rest_due(&self) -> Duration {
        let (slot_time, mut rested_at) = (self.slot_time(), self.rested_at.lock());
        if slot_time < *rested_at + POLLING_TURN {
            return Duration::ZERO;
        }
        *rested_at = slot_time;
        POLLING_REST
    }

    fn next_child(&self, spec: SpecHash) -> TaskId {
        let mut occurrences = self.occurrences.lock();
        let occurrence = occurrences.entry(spec).or_default();
        loop {
            let child = self.id.task.child(spec, *occurrence);
            *occurrence += 1;
            if !self.disowned.contains(&child) {
                return child;
            }
        }
    }

    /// A short wait keeps the slot, unless it is preempted. If its own long children took the slot,
    /// the parent could not spawn the rest however many other nodes stood idle.
    async fn await_room_in_link(&self) -> Result<(), Stopped> {
        let (job, child_count) = (self.id.task.job, self.child_count.fetch_add(1, Relaxed));
        let has_room = || self.shared.board.lock().link(self.shard).has_room(job, child_count);
        if has_room() {
            return Ok(());
        }
        let drained = self.shared.board.lock().link(self.shard).drained.clone();
        let room = async || {
            loop {
                let drained = drained.notified();
                if has_room() {
                    return;
                }
                drained.await;
            }
        };
        tokio::select! {
            biased;
            _ = timeout(SPAWN_HOLDS_SLOT_FOR, room()) => {}
            () = self.disturbed() => self.checkpoint().await?,
        }
        self.without_slot(room()).await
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

    async fn unless_stopped<T>(&self, work: impl Future<Output = T>) -> Result<T, Stopped> {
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
