//! An attempt as a parent: it spawns other tasks, waits for them and cancels them.

use std::{collections::BTreeMap, pin::Pin, sync::atomic::Ordering::Relaxed, time::Duration};

use kiln_protocol::{
    NoLeader,
    events::{Action, Spawn},
    outcomes::{GetArgumentPacks, GetOutcomes, GetStagedNames, IsLive},
    watch::PhaseMarks,
};
use kiln_types::{Object, Outcome, PackId, Spec, Stopped, TaskId};
use tokio::time::{Instant, timeout};

use super::Attempt;
use crate::{slots::AwayReason, state::WorkerState};

/// A parent that polls for its children and never waits could hold the only slot for ever. So after
/// each `POLLING_SLICE` of slot time, one of its polls becomes a wait of `POLLING_PAUSE`.
const POLLING_SLICE: Duration = Duration::from_millis(250);
const POLLING_PAUSE: Duration = Duration::from_millis(25);
/// A spawn that waits longer than this for the ledger gives up its slot.
const SPAWN_HOLDS_SLOT_FOR: Duration = Duration::from_millis(250);

/// For how long an attempt keeps its slot while it asks for an outcome again.
const RECALL_GRACE: Duration = Duration::from_millis(100);

impl Attempt {
    /// Names its next child, which it must then give to [`Self::spawn`].
    pub fn name_child(&self, spec: &Spec) -> TaskId {
        let mut ids = self.child_ids.lock();
        let child = ids.next_for(spec);
        self.causes.lock().note_spawn(child);
        self.with_transcript(|it| it.note_spawn(child, ids.first_id(child)));
        self.send_transcript();
        child
    }

    /// Applies backpressure: waits while the job has too many events in the outbox. Call this
    /// before each spawn.
    ///
    /// The parent keeps its slot during a short wait, unless it is preempted. Otherwise one of its
    /// own long children could take the slot, and the parent could not spawn the rest, however many
    /// other nodes were idle.
    pub async fn await_room_to_spawn(&self) -> Result<(), Stopped> {
        let child_count = self.child_count.fetch_add(1, Relaxed);
        if self.has_room_in_outbox(child_count) {
            return self.check_live();
        }
        let room = || self.room_in_outbox(child_count);
        tokio::select! {
            biased;
            _ = timeout(SPAWN_HOLDS_SLOT_FOR, room()) => {}
            () = self.until_interrupted() => self.checkpoint().await?,
        }
        self.without_slot(room()).await?;
        self.check_live()
    }

    /// Queues a child for the ledger, which starts it or reattaches the parent to it.
    /// `OpenSession::send` in `worker/session/mod.rs` takes it from the outbox.
    pub fn spawn(&self, spawn: Spawn) -> Result<(), Stopped> {
        let (child, mut spawn) = (spawn.child, Spawn { awake: self.awake(), ..spawn });
        spawn.is_transcribed = self.transcript.is_some();
        spawn.cause = self.causes.lock().take(child);
        let mut state = self.shared.state.lock();
        let at_wake = self.phases_at_wake().unwrap_or_default();
        spawn.phases = state.slots.phases(self.id).map(|total| PhaseMarks { at_wake, total });
        state.await_task(self.id, child, true);
        state.send_event(self.id, Action::Spawn(spawn));
        self.check_live()
    }

    /// Adds a task from the arguments to those that [`Self::wait`] reports.
    pub fn watch(&self, task: TaskId) {
        self.watched.lock().push(task);
        self.causes.lock().note_awaited();
        self.with_transcript(|it| it.note_awaited(task));
        self.shared.state.lock().watch(self.id, task);
    }

    /// Waits until a spawned or watched task has ended, or `limit` has passed. Returns the outcomes
    /// that have not been returned before, up to about a megabyte of them.
    pub async fn wait(&self, limit: Option<Duration>) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        if let Some(ended) = self.repeat_wait(limit).await? {
            return Ok(ended);
        }
        let left = self.prepare_wait(limit).await?;
        let ended = match self.with_transcript(|it| it.next_in_order()).flatten() {
            Some(tasks) => self.collect_exactly(&tasks).await?,
            None => self.wait_for_any(left).await?,
        };
        let tasks = Vec::from_iter(ended.iter().map(|it| it.0));
        self.causes.lock().note_wait(limit, &tasks);
        self.with_transcript(|it| it.note_wait(limit, &tasks));
        Ok(ended)
    }

    async fn wait_for_any(
        &self,
        limit: Option<Duration>,
    ) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        self.shared.state.lock().attempts.get_mut(&self.id).ok_or(Stopped)?.ended.select_all();
        let limit = if limit == Some(Duration::ZERO) { Some(self.polling_pause()) } else { limit };
        let has_outcome = |state: &WorkerState| {
            state.attempts.get(&self.id).is_none_or(|it| !it.ended.is_empty())
        };
        if limit != Some(Duration::ZERO) && !has_outcome(&self.shared.state.lock()) {
            let awaits_none = |state: &WorkerState| {
                state
                    .attempts
                    .get(&self.id)
                    .is_some_and(|it| it.open.is_empty() && it.ended.is_empty())
            };
            if let Some(limit) = limit.filter(|_| awaits_none(&self.shared.state.lock())) {
                return self.idle(limit).await.map(|()| Vec::new());
            }
            self.release_slot(AwayReason::Waiting);
            let until_outcome = self.signal.until(|| {
                let mut state = self.shared.state.lock();
                if !has_outcome(&state) {
                    state.begin_waiting(self.id, limit.is_some());
                }
                has_outcome(&state).then(|| state.slots.phases(self.id).unwrap_or_default())
            });
            let until_outcome = async {
                let phases = until_outcome.await;
                *self.last_wake.lock() = Some((Instant::now(), phases));
            };
            match limit {
                Some(limit) => _ = timeout(limit, until_outcome).await,
                None => until_outcome.await,
            }
            self.shared.state.lock().stop_waiting(self.id);
            self.checkpoint().await?;
        }
        self.collect().await
    }

    /// Asks the leader again for the outcome of a task that has ended.
    pub async fn outcome(&self, task: TaskId) -> Result<Option<Outcome>, Stopped> {
        let call = GetOutcomes { job: task.job, tasks: vec![task] };
        // A parent may ask for thousands in a row, and would wait behind a sibling for each if it
        // gave up its slot at once.
        let mut call = std::pin::pin!(self.shared.leaders.call(&call));
        let outcomes =
            match self.unless_stopped(tokio::time::timeout(RECALL_GRACE, &mut call)).await? {
                Ok(outcomes) => outcomes,
                Err(_) => self.without_slot(call).await?,
            };
        Ok(outcomes.unwrap_or_default().pop())
    }

    /// Takes outcomes from the mailbox, and fetches from the leader those that were too large to
    /// keep.
    pub(super) async fn collect(&self) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        let missing =
            self.shared.state.lock().attempts.get(&self.id).ok_or(Stopped)?.ended.to_fetch();
        let mut fetched = Vec::new();
        if let Some(tasks) = missing {
            let call = GetOutcomes { job: self.id.task.job, tasks };
            fetched = self.without_slot(self.shared.leaders.call(&call)).await?.unwrap_or_default();
            if fetched.is_empty() {
                self.give_up();
            }
        }
        self.shared.state.lock().resize(self.id, |it| it.ended.collect(fetched)).ok_or(Stopped)
    }

    /// For a job's root whose guest has returned, asks its leader which names its descendants have
    /// published. Children that have not ended yet will add none.
    pub async fn staged_names(&self) -> Result<BTreeMap<String, Object>, NoLeader> {
        let has_open_children = self.with_state(|state| {
            let has_any = state.attempts.get(&self.id).is_some_and(|it| !it.open.is_empty());
            if has_any {
                state.send_event(self.id, Action::Return);
            }
            has_any
        });
        // A later attempt's spawn may reattach it to a child that has published already.
        if has_open_children || self.id.number > 1 {
            self.until_outbox(|outbox| outbox.pending_attempts().all(|it| it != self.id)).await;
        }
        self.shared.leaders.call(&GetStagedNames { root: self.id }).await
    }

    /// Asks the leader which packs have the roots of the arguments of its task's children. The future
    /// does not keep the attempt from being dropped.
    pub fn argument_packs(&self) -> impl Future<Output = Result<Vec<PackId>, NoLeader>> + use<> {
        let (leaders, task) = (self.shared.leaders.clone(), self.original_task());
        async move {
            let (mut packs, mut next) = (Vec::new(), Some(0));
            while let Some(from) = next {
                let page = leaders.call(&GetArgumentPacks { task, from }).await?;
                packs.extend(page.packs);
                next = page.next;
            }
            Ok(packs)
        }
    }

    /// Returns a function that asks the leader whether this attempt is live, and that does not keep
    /// the attempt from being dropped. It gives false if no leader answers.
    pub fn liveness_check(
        &self,
    ) -> impl Fn() -> Pin<Box<dyn Future<Output = bool> + Send>> + use<> {
        let (shared, id) = (self.shared.clone(), self.id);
        move || {
            let leaders = shared.leaders.clone();
            Box::pin(async move { leaders.call(&IsLive(id)).await.unwrap_or(false) })
        }
    }

    /// Cancels a child, and returns once that is acknowledged.
    pub async fn cancel(&self, child: TaskId) -> Result<(), Stopped> {
        let (parent, first_id) = ((self.id, self.user), self.child_ids.lock().first_id(child));
        self.with_transcript(|it| it.note_cancel(first_id));
        self.with_state(|state| {
            if state.attempts.contains_key(&self.id) {
                state.outbox(self.shard).cancelling.insert(child, parent);
                state.send_event(self.id, Action::Cancel(child));
            }
        });
        self.send_transcript();
        self.release_slot(AwayReason::Waiting);
        let is_pending =
            || self.shared.state.lock().outbox(self.shard).cancelling.get(&child) == Some(&parent);
        self.signal.until(|| (!is_pending()).then_some(())).await;
        self.checkpoint().await
    }

    /// Waits for a timer when there is no task to wait for. Such a guest cannot be parked, so it
    /// gives up its slot only once it has an idle permit. Until then it keeps the slot, which stops
    /// the node from being sent more work, and it can be preempted as usual.
    pub(super) async fn idle(&self, limit: Duration) -> Result<(), Stopped> {
        let slot_time = self.slot_time();
        let release_when_permitted = async {
            let _permit = tokio::select! {
                biased;
                room = self.shared.idle_limiter.acquire(self.user) => room,
                _ = self.sleep(Duration::MAX) => return,
            };
            self.release_slot(AwayReason::Waiting);
            self.stopped().await;
        };
        _ = timeout(limit, release_when_permitted).await;
        self.checkpoint().await?;
        *self.held_time.lock() = self.shared.state.lock().slots.held_time(self.id);
        let held = self.slot_time().saturating_sub(slot_time);
        *self.idle_slot_time.lock() += held;
        Ok(())
    }

    /// How long a poll must wait: zero, except once in each [`POLLING_SLICE`].
    fn polling_pause(&self) -> Duration {
        let (slot_time, mut last_polling_pause) =
            (self.slot_time(), self.last_polling_pause.lock());
        if slot_time < *last_polling_pause + POLLING_SLICE {
            return Duration::ZERO;
        }
        *last_polling_pause = slot_time;
        POLLING_PAUSE
    }
}
