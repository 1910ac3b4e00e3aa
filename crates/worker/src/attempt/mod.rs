//! The interface through which a runner takes a slot, checks that it may run, and reports a result.

mod children;
mod memory;
mod replay;
mod trial;
mod waiting;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kiln_protocol::{
    MissingPacks, Recompute, Recovery,
    events::{Action, AttemptReport},
    session::{QuotaTerms, RUN_LEASE, RecomputeTarget, SMALL_REPORT_BYTES, Start},
};
use kiln_types::{AttemptId, Cap, ChildIds, Hint, Phases, ShardId, Span, Spec, Stopped, TaskId};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use self::memory::MemoryClaim;
pub(crate) use self::trial::{Presence, Solitude};
use crate::{
    WorkerShared,
    history::EventHistory,
    signal::{AttemptSignal, SlotHold},
    slots::{AwayReason, Slots},
    state::{ShardOutbox, WorkerState},
};

/// A task is told that data is lost only once this many of its attempts have found it so.
const MISSES_TO_CONFIRM_LOSS: u32 = 6;
const PREEMPTION_GRACE: Duration = Duration::from_millis(2);

/// One attempt on this node. If it is dropped before it has finished, it is released to its leader,
/// which runs the task again.
///
/// Every method that waits for long gives up the slot meanwhile, and returns holding one again.
pub struct Attempt {
    shared: Arc<WorkerShared>,
    shard: ShardId,
    id: AttemptId,
    owner: Arc<str>,
    spec: Arc<Spec>,
    hint: Hint,
    recomputes: Option<Arc<RecomputeTarget>>,
    signal: Arc<AttemptSignal>,
    child_ids: Mutex<ChildIds>,
    history: Mutex<EventHistory>,
    /// Whether it repeats commands, and has yet to make sure that the ledger has answered them all.
    has_unanswered_replay: AtomicBool,
    salt: u32,
    earlier_misses: u32,
    first_miss: std::sync::OnceLock<Instant>,
    quota: QuotaTerms,
    claim: MemoryClaim,
    job_attempts: u32,
    is_job_small: bool,
    user: u64,
    job_reuses: bool,
    job_rules: kiln_types::Rules,
    job_secret: kiln_types::JobSecret,
    child_count: AtomicUsize,
    /// A cached copy of [`Slots::held_time`]. Only this attempt's own calls change that.
    /// Whether it has left the worker's state already, so that dropping it needs no lock.
    is_removed: bool,
    held_time: Mutex<(Duration, Option<Instant>)>,
    /// Its slot time when it was last made to pause for polling without ever waiting.
    last_polling_pause: Mutex<Duration>,
    /// How long it kept its slot during timer waits, for want of an idle permit. This is not
    /// counted as slot time.
    idle_slot_time: Mutex<Duration>,
    /// When the end of another task last woke it, and where its time had gone by then.
    last_wake: Mutex<Option<(Instant, Phases)>>,
    has_reported: AtomicBool,
}

impl Attempt {
    pub(crate) fn new(
        shared: Arc<WorkerShared>,
        shard: ShardId,
        start: Start,
        signal: Arc<AttemptSignal>,
        is_in_a_turn: bool,
    ) -> Self {
        let has_clocks = start.spec.caps.allows(Cap::Clock);
        Self {
            claim: MemoryClaim::new(&start, is_in_a_turn),
            shared,
            shard,
            id: start.attempt,
            owner: start.owner,
            spec: start.spec,
            hint: start.hint,
            recomputes: start.recomputes,
            signal,
            child_ids: Mutex::new(ChildIds::new(start.replay.of)),
            has_unanswered_replay: AtomicBool::new(start.replay.commands.count > 0),
            history: Mutex::new(EventHistory::new(start.replay, has_clocks)),
            job_attempts: start.share_rank.job_load,
            is_job_small: start.share_rank.is_small,
            user: start.share_rank.user,
            job_reuses: start.job_reuses,
            job_rules: start.job_rules,
            job_secret: start.job_secret,
            salt: start.salt,
            earlier_misses: start.misses,
            first_miss: std::sync::OnceLock::new(),
            quota: start.quota,
            child_count: AtomicUsize::new(0),
            is_removed: false,
            held_time: Mutex::default(),
            last_polling_pause: Mutex::default(),
            idle_slot_time: Mutex::default(),
            last_wake: Mutex::default(),
            has_reported: AtomicBool::new(false),
        }
    }

    /// Which attempt this is.
    pub fn id(&self) -> AttemptId {
        self.id
    }

    /// The original task, if this attempt only recomputes that task's lost result.
    pub fn recomputes(&self) -> Option<&RecomputeTarget> {
        self.recomputes.as_deref()
    }

    /// Its task's id, or in a recomputation the original's. Its random bytes derive from that.
    pub fn original_task(&self) -> TaskId {
        self.recomputes().map_or(self.id.task, |original| original.task)
    }

    /// What makes its random bytes differ from those of earlier tries.
    pub fn salt(&self) -> u32 {
        self.salt
    }

    /// Reports missing packs to the job's leader. Returns the state of each one's recovery, or an
    /// empty list if the leader cannot be reached.
    pub async fn ask_to_recompute(
        &self,
        missing: Vec<MissingPacks>,
        is_stuck: bool,
    ) -> Vec<Recovery> {
        let stuck_attempt = is_stuck.then_some(self.id.number);
        let call = Recompute { asker: self.id.task, missing, stuck_attempt };
        self.shared.leaders.call(&call).await.unwrap_or_default()
    }

    /// Whether earlier attempts have ended because they could not find some data.
    pub fn follows_a_miss(&self) -> bool {
        self.earlier_misses > 0
    }

    /// Notes that a search for data, which `began` then, has found none. Returns when the first such
    /// search of this attempt's began.
    pub fn note_miss(&self, began: Instant) -> Instant {
        *self.first_miss.get_or_init(|| began)
    }

    /// How its writes count against its user's storage quota.
    pub fn quota_terms(&self) -> QuotaTerms {
        self.quota
    }

    /// What it runs.
    pub fn spec(&self) -> &Arc<Spec> {
        &self.spec
    }

    /// The estimates of its duration and placement that its parent's node made.
    pub fn hint(&self) -> Hint {
        self.hint
    }

    /// The user whose job it is part of.
    pub fn owner(&self) -> &Arc<str> {
        &self.owner
    }

    /// The numeric id of [`Self::owner`].
    pub fn user(&self) -> u64 {
        self.user
    }

    /// How many attempts its job had under way in the whole cluster when this one was assigned.
    pub fn job_attempts(&self) -> u32 {
        self.job_attempts
    }

    /// Whether its job was [small](kiln_protocol::session::FairShareRank::is_small) when this one was assigned.
    pub fn is_job_small(&self) -> bool {
        self.is_job_small
    }

    /// Whether its job's tasks may reuse earlier results, and leave theirs for later ones.
    pub fn job_reuses(&self) -> bool {
        self.job_reuses
    }

    /// The rules under which its job began.
    pub fn job_rules(&self) -> kiln_types::Rules {
        self.job_rules
    }

    /// What makes its random bytes unpredictable.
    pub fn job_secret(&self) -> kiln_types::JobSecret {
        self.job_secret
    }

    /// Returns when the attempt is stopped. A runner races this against all its own work.
    pub async fn stopped(&self) -> Stopped {
        self.signal.until(|| self.signal.is_stopped().then_some(Stopped)).await
    }

    /// Waits for a slot, so that a guest need not be set up until it can run.
    pub async fn take_slot(&self) -> Result<(), Stopped> {
        if self.signal.is(SlotHold::Held) {
            return self.check_live();
        }
        self.with_slots(|slots| {
            if !self.signal.is_stopped() && !self.signal.is(SlotHold::Held) {
                slots.request(self.id);
            }
        });
        let has_slot = || !self.signal.is(SlotHold::None) || self.signal.is_stopped();
        self.signal.until(|| has_slot().then_some(())).await;
        *self.held_time.lock() = self.shared.state.lock().slots.held_time(self.id);
        self.check_live()
    }

    /// Waits for memory, a slot and a valid permit. Call this immediately before the guest's first
    /// instruction.
    ///
    /// This is the node's part of promise 4. It returns the task's start time: a reading of the
    /// clock at which the permit was valid and no stop had arrived.
    pub async fn start(&self) -> Result<Duration, Stopped> {
        let lease = self.shared.lease(self.shard);
        self.reserve_memory().await?;
        self.fetch_markers().await?;
        loop {
            if !self.is_in_grace() {
                self.take_slot().await?;
            }
            let renewed = lease.renewed.notified();
            // The order matters: read the clock, check the permit, then check for a stop. Any stop
            // that was sent before the permit's grant has already arrived, and one that has not
            // arrived by the last check is confirmed only after `now`.
            let now = self.shared.config.clock.now();
            if lease.lets_start(now) {
                self.check_live()?;
                self.history.lock().start_clock(&self.shard_clock());
                let mut state = self.shared.state.lock();
                state.attempts.get_mut(&self.id).ok_or(Stopped)?.started = true;
                state.set_has_guest(self.id, true);
                return Ok(now);
            }
            self.release_slot(AwayReason::Permit);
            let mut renewed = std::pin::pin!(self.unless_stopped(renewed));
            match timeout(RUN_LEASE, &mut renewed).await {
                Ok(renewed) => renewed?,
                // Its leader could hear of a release only once it could give a permit too. So the attempt
                // stays, and lets other shards have its place meanwhile.
                Err(_) => {
                    self.count_as_load(false);
                    renewed.await?;
                }
            }
        }
    }

    /// Suspends the guest while it is preempted. Fails if the attempt has been stopped or the guest's lease
    /// has expired, as it may have after a long pause of the node. Call this at every Wasmtime
    /// epoch and around every host call.
    pub async fn checkpoint(&self) -> Result<(), Stopped> {
        self.take_slot().await?;
        self.check_lease()
    }

    /// Like [`Self::checkpoint`], but a guest that has only just got its slot keeps it. Many are done
    /// sooner than they could be suspended and resumed.
    pub async fn checkpoint_after_grace(&self) -> Result<(), Stopped> {
        self.send_markers_if_due(Duration::ZERO);
        if self.is_in_grace() { self.check_lease() } else { self.checkpoint().await }
    }

    fn is_in_grace(&self) -> bool {
        self.signal.is(SlotHold::YieldRequested)
            && self.held_time.lock().1.is_some_and(|it| it.elapsed() < PREEMPTION_GRACE)
    }

    fn check_lease(&self) -> Result<(), Stopped> {
        if !self.shared.lease(self.shard).lets_run(self.shared.config.clock.now()) {
            self.with_state(|state| state.end_for_want_of_lease(self.id));
        }
        self.check_live()
    }

    /// When the attempt must stop, by the lease's clock, unless its lease is renewed.
    pub fn lease_end(&self) -> Duration {
        self.shared.lease(self.shard).end()
    }

    /// Waits until [`Self::lease_end`] is later than `known`, for a guest that has no checkpoints.
    pub async fn lease_end_after(&self, known: Duration) -> Duration {
        let lease = self.shared.lease(self.shard);
        loop {
            let renewed = lease.renewed.notified();
            if lease.end() > known {
                return lease.end();
            }
            renewed.await;
        }
    }

    /// How long the attempt has held a slot.
    pub fn slot_time(&self) -> Duration {
        let (held, since) = *self.held_time.lock();
        let held = held + since.map_or(Duration::ZERO, |since| since.elapsed());
        held.saturating_sub(*self.idle_slot_time.lock())
    }

    /// Sleeps for `duration` of slot time, without giving up the slot. Time spent preempted does
    /// not count.
    pub async fn sleep(&self, duration: Duration) -> Result<(), Stopped> {
        let end = self.slot_time().saturating_add(duration);
        loop {
            self.checkpoint().await?;
            let Some(left) = end.checked_sub(self.slot_time()).filter(|left| !left.is_zero())
            else {
                return Ok(());
            };
            _ = timeout(left, self.until_interrupted()).await;
        }
    }

    /// Awaits a fetch or a write. If `work` is not ready at once, another attempt may use the slot
    /// meanwhile.
    pub async fn without_slot<T>(&self, work: impl Future<Output = T>) -> Result<T, Stopped> {
        let mut work = std::pin::pin!(work);
        let first_try = std::future::poll_fn(|context| work.as_mut().poll(context).into()).await;
        if let std::task::Poll::Ready(value) = first_try {
            return Ok(value);
        }
        self.send_markers_if_due(Duration::MAX);
        self.release_slot(AwayReason::Fetching);
        let value = self.unless_stopped(work).await?;
        self.checkpoint().await.map(|()| value)
    }

    /// Sets whether the attempt counts towards the load that the node reports to leaders. Call this
    /// only while the attempt neither holds a slot nor waits for one.
    pub fn count_as_load(&self, is_load: bool) {
        self.release_slot(if is_load { AwayReason::Fetching } else { AwayReason::Waiting });
    }

    /// Stops the attempt, and hands its task back to run again.
    pub fn give_up(&self) {
        self.with_state(|state| state.end_attempt(self.id, Action::Release));
    }

    /// Like [`Self::give_up`], because the compiler has died of the attempt's module. The ledger fails
    /// a task that has `spent` too long like that.
    pub fn report_compiler_death(&self, spent: Duration) {
        self.with_state(|state| state.end_attempt(self.id, Action::CompilerDied { spent }));
    }

    /// Reports that some data seems to be lost. This ends the attempt so that another can try
    /// again, unless enough earlier attempts have already found the data missing. In that case it
    /// returns `Ok`, and the guest may be told of the loss.
    pub fn report_missing_data(&self) -> Result<(), Stopped> {
        if self.earlier_misses + 1 < MISSES_TO_CONFIRM_LOSS {
            self.with_state(|state| state.end_attempt(self.id, Action::DataNotFound));
        }
        self.check_live()
    }

    /// The attempt has met something that its spec does not determine, such as a refusal or a store
    /// error. Its result will not be reused, nor that of any task that joins it.
    pub fn taint(&self) {
        if let Some(record) = self.shared.state.lock().attempts.get_mut(&self.id) {
            record.is_tainted = true;
        }
    }

    /// Whether it has been tainted, directly or by a task that it joined. A stopped attempt counts
    /// as tainted.
    pub fn is_tainted(&self) -> bool {
        self.shared.state.lock().attempts.get(&self.id).is_none_or(|record| record.is_tainted)
    }

    /// Call once the guest will never run again, before its results are stored.
    pub fn done_computing(&self) {
        self.release_slot(AwayReason::Storing);
        self.free_guest_memory();
        self.note_end_of_guest();
    }

    /// None of the task's own code will run again. So the attempt needs no lease any more, and its result is
    /// delivered however long its shard is away.
    pub fn note_end_of_guest(&self) {
        self.shared.state.lock().set_has_guest(self.id, false);
    }

    /// Call before [`Self::finish`]. A large report waits here while its job or its user already
    /// has many bytes in the outbox, and counts against its user's memory meanwhile. Otherwise one
    /// job could queue any amount in front of other jobs' events.
    pub async fn await_room_to_finish(&self, report: &AttemptReport) -> Result<(), Stopped> {
        match report.size_bytes() > SMALL_REPORT_BYTES {
            true => self.unless_stopped(self.room_in_outbox(0)).await,
            false => Ok(()),
        }
    }

    fn has_room_in_outbox(&self, child_count: usize) -> bool {
        let mut state = self.shared.state.lock();
        state.outbox(self.shard).has_room(self.user, self.id.task.job, child_count)
    }

    async fn room_in_outbox(&self, child_count: usize) {
        let (user, job) = (self.user, self.id.task.job);
        self.until_outbox(|outbox| outbox.has_room(user, job, child_count)).await;
    }

    /// Waits until `holds` is true, which is checked whenever the shard has applied events.
    async fn until_outbox(&self, holds: impl Fn(&ShardOutbox) -> bool) {
        let drained = self.shared.state.lock().outbox(self.shard).drained.clone();
        loop {
            let drained = drained.notified();
            if holds(self.shared.state.lock().outbox(self.shard)) {
                return;
            }
            drained.await;
        }
    }

    /// Says in due course whether the ledger has accepted this attempt's outcome. Call this before
    /// [`Self::finish`].
    pub fn acceptance(&self) -> impl Future<Output = bool> + Send + use<> {
        let (sender, accepted) = oneshot::channel();
        if let Some(record) = self.shared.state.lock().attempts.get_mut(&self.id) {
            record.on_accepted.push(sender);
        }
        async { accepted.await.is_ok() }
    }

    /// Offers the attempt's result to the ledger, which takes it only if the attempt is still live.
    /// `OpenSession::send` in `worker/session/mod.rs` takes it from the outbox.
    pub fn finish(&self, mut report: AttemptReport) {
        if report.writer.is_some() {
            self.send_last_markers();
        }
        report.is_tainted = self.is_tainted();
        (report.awake, report.phases_at_wake) = (self.awake(), self.phases_at_wake());
        self.has_reported.store(true, Relaxed);
        self.with_state(|state| {
            report.commands =
                state.attempts.get(&self.id).map(|it| it.commands).unwrap_or_default();
            report.phases = state.slots.phases(self.id).unwrap_or_default();
            let senders =
                state.attempts.get_mut(&self.id).map(|it| std::mem::take(&mut it.on_accepted));
            if let Some(senders) = senders.filter(|it| !it.is_empty()) {
                report.awaits_acceptance = true;
                state.outbox(self.shard).offered.insert(self.id, senders);
            }
            state.end_attempt(self.id, Action::Finish(report));
        });
    }

    /// The time that it has spent in each phase, or `None` if its report already includes that.
    pub fn unreported_phases(&self) -> Option<Phases> {
        let is_unreported = !self.has_reported.load(Relaxed);
        is_unreported.then(|| self.with_state(|state| state.slots.phases(self.id))).flatten()
    }

    /// The time since the end of another task last woke it.
    fn awake(&self) -> Option<Span> {
        self.last_wake.lock().map(|(woke_at, _)| woke_at.elapsed().into())
    }

    fn phases_at_wake(&self) -> Option<Phases> {
        self.last_wake.lock().map(|(_, phases)| phases)
    }

    /// Returns when the attempt must stop, or give up its slot.
    pub async fn until_interrupted(&self) {
        let is_interrupted = || self.signal.is_stopped() || !self.signal.is(SlotHold::Held);
        self.signal.until(|| is_interrupted().then_some(())).await;
    }

    fn release_slot(&self, reason: AwayReason) {
        *self.held_time.lock() = self.with_slots(|slots| {
            let reason = if self.signal.is_stopped() { AwayReason::Waiting } else { reason };
            slots.release_slot(self.id, reason);
            slots.held_time(self.id)
        });
    }

    /// Changes the slots, and wakes the sessions only if the load has changed enough to report. A
    /// guest releases its slot for every fetch, and that seldom changes the node's load.
    fn with_slots<T>(&self, change: impl FnOnce(&mut Slots) -> T) -> T {
        let mut state = self.shared.state.lock();
        let before = state.slots.rough_load();
        let value = change(&mut state.slots);
        if before.is_outdated_by(&state.slots.rough_load()) {
            state.load_changed();
        }
        value
    }

    /// Changes the worker's state, and wakes the sessions that report changes of load.
    fn with_state<T>(&self, change: impl FnOnce(&mut WorkerState) -> T) -> T {
        let mut state = self.shared.state.lock();
        let value = change(&mut state);
        state.load_changed();
        value
    }

    fn remove_from(&mut self, state: &mut WorkerState) {
        state.end_attempt(self.id, Action::Release);
        state.slots.remove(self.id);
        state.load_changed();
        self.is_removed = true;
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
        if !self.is_removed {
            self.remove_from(&mut self.shared.clone().state.lock());
        }
    }
}
