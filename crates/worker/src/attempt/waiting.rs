//! An attempt's waits. Each reports ends in the order of the log, and a replayed one reports the same
//! ends as it did before.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use kiln_protocol::outcomes::GetOutcomes;
use kiln_types::{Outcome, Stopped, TaskId};
use tokio::time::{Instant, timeout};

use super::Attempt;
use crate::{
    history::WaitAnswer,
    slots::AwayReason,
    state::{HeardEnd, WorkerState},
};

/// A parent that polls for its children and never waits could hold the only slot for ever. So after
/// each `POLLING_SLICE` of slot time, one of its polls becomes a wait of `POLLING_PAUSE`.
const POLLING_SLICE: Duration = Duration::from_millis(250);
const POLLING_PAUSE: Duration = Duration::from_millis(25);

impl Attempt {
    /// Waits until a spawned or watched task or a timer has ended, or `limit` has passed. Returns the
    /// outcomes that have not been returned before, in the log's order, up to about a megabyte of them.
    pub async fn wait(&self, limit: Option<Duration>) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        self.wait_once_sent(limit, || async { Ok(()) }).await
    }

    /// Like [`Self::wait`], for a runner that gives children to [`Self::spawn`] some time after it has named
    /// them. `await_sent` must return once it has given them all.
    pub async fn wait_once_sent<F: Future<Output = Result<(), Stopped>>>(
        &self,
        limit: Option<Duration>,
        await_sent: impl Fn() -> F,
    ) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        if !self.keeps_history() {
            return self.hear_live(limit).await.map(outcomes_of);
        }
        let left = limit.map(|limit| self.follow(|it| it.time_left(limit))).transpose()?;
        let is_poll = limit == Some(Duration::ZERO);
        // Sending children seals the packs of their arguments, and a recomputation must seal its packs where
        // the original did. So both send them at each wait, but for a poll that reports nothing.
        let ends = match self.follow(|it| it.replay_wait(limit.is_some()))? {
            WaitAnswer::Live => {
                if !is_poll || self.has_unanswered_replay.load(Relaxed) {
                    await_sent().await?;
                }
                self.send_markers_if_due(left.unwrap_or(Duration::MAX));
                let ends = self.hear_live(left).await?;
                self.history.lock().record_wait(&Vec::from_iter(ends.iter().map(|it| it.number)));
                if is_poll && !ends.is_empty() {
                    await_sent().await?;
                }
                ends
            }
            WaitAnswer::Nothing if is_poll || self.recomputes.is_none() => Vec::new(),
            WaitAnswer::Nothing => await_sent().await.map(|()| Vec::new())?,
            WaitAnswer::Ends { count, through } => {
                if self.recomputes.is_some() {
                    await_sent().await?;
                }
                self.hear_again(count, through).await?
            }
        };
        let mut history = self.history.lock();
        ends.iter().for_each(|it| history.note_heard(it.task, it.shard_clock));
        Ok(outcomes_of(ends))
    }

    /// Takes the ends that have come, once there is one or `limit` has passed.
    async fn hear_live(&self, limit: Option<Duration>) -> Result<Vec<HeardEnd>, Stopped> {
        // The ends of children that it has found again come in the order of their spawns, so the earliest
        // is known only once all have come.
        if self.has_unanswered_replay.swap(false, Relaxed) {
            self.without_slot(self.until_state(|it| it.has_all_answers(self.id))).await?;
        }
        self.without_slot(self.until_state(|it| it.has_ends_in_order(self.id))).await?;
        self.await_any(limit).await?;
        // Its session may have changed meanwhile. Ends that come after this check have higher numbers.
        let latest = |state: &WorkerState| {
            state.has_ends_in_order(self.id).then(|| state.attempts.get(&self.id)?.ended.latest())
        };
        match self.without_slot(self.until_found(latest)).await? {
            Some(through) => self.collect(through).await,
            None => self.check_live().map(|()| Vec::new()),
        }
    }

    /// Takes the ends that this wait reported to an earlier attempt. They are on their way unless the guest has
    /// diverged, so the attempt is not parked meanwhile.
    async fn hear_again(&self, count: usize, through: u64) -> Result<Vec<HeardEnd>, Stopped> {
        let has_another = |state: &WorkerState| {
            let first = state.attempts.get(&self.id).and_then(|it| it.ended.earliest());
            let has_another = first.is_some_and(|number| number <= through);
            (has_another || state.has_all_answers(self.id)).then_some(has_another)
        };
        let mut ends = Vec::new();
        while ends.len() < count {
            if !self.without_slot(self.until_found(has_another)).await? {
                break;
            }
            ends.extend(self.collect(through).await?);
        }
        if ends.len() != count {
            return Err(self.diverge());
        }
        ends.sort_unstable_by_key(|it| it.number);
        Ok(ends)
    }

    /// Waits without a slot until the mailbox has an end, or `limit` has passed.
    async fn await_any(&self, limit: Option<Duration>) -> Result<(), Stopped> {
        let limit = if limit == Some(Duration::ZERO) { Some(self.polling_pause()) } else { limit };
        let has_outcome = |state: &WorkerState| {
            state.attempts.get(&self.id).is_none_or(|it| !it.ended.is_empty())
        };
        if limit == Some(Duration::ZERO) || has_outcome(&self.shared.state.lock()) {
            return self.check_live();
        }
        let awaits_none = |state: &WorkerState| {
            state.attempts.get(&self.id).is_some_and(|it| it.open.is_empty() && it.ended.is_empty())
        };
        if let Some(limit) = limit.filter(|_| awaits_none(&self.shared.state.lock())) {
            return self.idle(limit).await;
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
        self.checkpoint().await
    }

    async fn until_state(&self, holds: impl Fn(&WorkerState) -> bool) {
        self.until_found(|state| holds(state).then_some(())).await;
    }

    /// Waits until `find` gives something. It is tried whenever an end has come, or the leader has answered.
    async fn until_found<T>(&self, find: impl Fn(&WorkerState) -> Option<T>) -> T {
        let drained = {
            let mut state = self.shared.state.lock();
            if let Some(found) = find(&state) {
                return found;
            }
            state.outbox(self.shard).drained.clone()
        };
        loop {
            let answered = drained.notified();
            tokio::select! {
                biased;
                found = self.signal.until(|| find(&self.shared.state.lock())) => return found,
                () = answered => {}
            }
        }
    }

    /// Takes the earliest ends from the mailbox, none of them later than `through`. It fetches from the leader
    /// the outcomes that were too large to keep.
    async fn collect(&self, through: u64) -> Result<Vec<HeardEnd>, Stopped> {
        let tasks =
            self.shared.state.lock().attempts.get(&self.id).ok_or(Stopped)?.ended.to_fetch(through);
        let mut outcomes = Vec::new();
        if !tasks.is_empty() {
            let call = GetOutcomes { job: self.id.task.job, tasks: tasks.clone() };
            outcomes =
                self.without_slot(self.shared.leaders.call(&call)).await?.unwrap_or_default();
            if outcomes.is_empty() {
                self.give_up();
            }
        }
        let fetched = tasks.into_iter().zip(outcomes).collect();
        let mut state = self.shared.state.lock();
        state.resize(self.id, |it| it.ended.collect(through, fetched)).ok_or(Stopped)
    }

    /// Waits for a timeout when there is no task to wait for. Such a guest cannot be parked, so it
    /// gives up its slot only once it has an idle permit. Until then it keeps the slot, which stops
    /// the node from being sent more work, and it can be preempted as usual.
    async fn idle(&self, limit: Duration) -> Result<(), Stopped> {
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

fn outcomes_of(ends: Vec<HeardEnd>) -> Vec<(TaskId, Outcome)> {
    ends.into_iter().map(|it| (it.task, it.outcome)).collect()
}
