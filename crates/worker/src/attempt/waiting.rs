//! An attempt's waits. Each reports ends and timers in the order of their times, and a replayed one reports
//! the same as it did before.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kiln_protocol::outcomes::GetOutcomes;
use kiln_types::{Outcome, Stopped, TaskId};
use tokio::time::{Instant, timeout};

use super::Attempt;
use crate::{
    history::{Timer, WaitAnswer},
    slots::AwayReason,
    state::{AttemptState, HeardEnd, WorkerState},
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
    /// them. `await_sent` must return once it has given or reserved them all.
    pub async fn wait_once_sent<F: Future<Output = Result<(), Stopped>>>(
        &self,
        limit: Option<Duration>,
        await_sent: impl Fn() -> F,
    ) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        if !self.keeps_history() {
            let (ends, timer_count) = self.hear_live(limit).await?;
            return self.tell(ends, timer_count);
        }
        let left = limit.map(|limit| self.follow(|it| it.time_left(limit))).transpose()?;
        let is_poll = limit == Some(Duration::ZERO);
        // Sending children seals the packs of their arguments, and a recomputation must seal its packs where
        // the original did. So both send them at each wait, but for a poll that reports nothing.
        let (ends, timer_count) = match self.follow(|it| it.replay_wait(limit.is_some()))? {
            WaitAnswer::Live => {
                if !is_poll || self.has_unanswered_replay.load(Relaxed) {
                    await_sent().await?;
                }
                self.send_markers_if_due(left.unwrap_or(Duration::MAX));
                let (ends, timer_count) = self.hear_live(left).await?;
                let numbers = Vec::from_iter(ends.iter().map(|it| it.number));
                self.history.lock().record_wait(&numbers, timer_count);
                if is_poll && ends.len() + timer_count > 0 {
                    await_sent().await?;
                }
                (ends, timer_count)
            }
            WaitAnswer::Nothing if is_poll || self.recomputes.is_none() => (Vec::new(), 0),
            WaitAnswer::Nothing => await_sent().await.map(|()| (Vec::new(), 0))?,
            WaitAnswer::Ends { count, through, timer_count } => {
                // A child that it is to hear of may be behind one whose arguments are slow to store.
                if count > 0 || self.recomputes.is_some() {
                    await_sent().await?;
                }
                (self.hear_again(count, through).await?, timer_count)
            }
        };
        self.tell(ends, timer_count)
    }

    /// Returns once a wait with this limit would have something to report, or would be over.
    pub async fn until_news(&self, limit: Option<Duration>) {
        let deadline = self.history.lock().next_deadline();
        let to_timer = deadline.map(|it| it.saturating_sub(*self.shard_clock().start()));
        let has_end = |state: &WorkerState| {
            state.attempts.get(&self.id).is_none_or(|it| !it.ended.is_empty())
        };
        let patience = limit.into_iter().chain(to_timer).min().unwrap_or(Duration::MAX);
        _ = timeout(patience, self.until_state(has_end)).await;
    }

    /// Merges ends with the earliest `timer_count` timers. A timer comes before a task that ended as it fell due.
    fn tell(
        &self,
        ends: Vec<HeardEnd>,
        timer_count: usize,
    ) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        let timers = self.follow(|history| {
            ends.last().inspect(|it| history.note_heard(it.shard_clock));
            history.fire_timers(timer_count)
        })?;
        let fired = |timer: Timer| (timer.id, Outcome::Succeeded(Arc::default()));
        let (mut told, mut timers) = (Vec::new(), VecDeque::from(timers));
        for end in ends {
            while let Some(timer) = timers.pop_front_if(|it| it.deadline <= end.shard_clock) {
                told.push(fired(timer));
            }
            told.push((end.task, end.outcome));
        }
        told.extend(timers.into_iter().map(fired));
        Ok(told)
    }

    /// Takes the ends that have come, and counts the timers that no other end can precede. It first waits until
    /// there is one of either, or `limit` has passed.
    async fn hear_live(&self, limit: Option<Duration>) -> Result<(Vec<HeardEnd>, usize), Stopped> {
        // The ends of children that it has found again come in the order of their spawns, so the earliest
        // is known only once all have come.
        if self.has_unanswered_replay.swap(false, Relaxed) {
            self.without_slot(self.until_state(|it| it.has_all_answers(self.id))).await?;
        }
        self.without_slot(self.until_state(|it| it.has_ends_in_order(self.id))).await?;
        self.await_any(limit).await?;
        // Its session may have changed meanwhile. Ends that come after this check have higher numbers, and
        // no earlier times.
        let reach = |state: &WorkerState| {
            let through = state.attempts.get(&self.id).and_then(|it| it.ended.latest());
            state.has_ends_in_order(self.id).then(|| (through, state.ledger_clock(self.id)))
        };
        let (through, mut time) = self.without_slot(self.until_found(reach)).await?;
        let mut ends = Vec::new();
        if let Some(through) = through {
            ends = self.collect(through).await?;
            // Large outcomes are collected a few at a time.
            let state = self.shared.state.lock();
            let left = state.attempts.get(&self.id).and_then(|it| it.ended.earliest_time());
            time = time.min(left.unwrap_or(time));
        }
        self.check_live().map(|()| (ends, self.history.lock().count_timers_due_by(time)))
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

    /// Waits without a slot until the mailbox has an end, a timer may be reported, or `limit` has passed.
    async fn await_any(&self, mut limit: Option<Duration>) -> Result<(), Stopped> {
        let deadline = self.history.lock().next_deadline();
        if deadline.is_some_and(|it| it <= *self.shard_clock().start()) {
            // The timer has fired, and only the ledger can say whether a task ended first. Even a poll waits for that.
            limit = None;
        } else if limit == Some(Duration::ZERO) {
            limit = Some(self.polling_pause());
        }
        let has_outcome = |state: &WorkerState| {
            state.attempts.get(&self.id).is_none_or(|it| !it.ended.is_empty())
                || deadline.is_some_and(|it| it <= state.ledger_clock(self.id))
        };
        if limit == Some(Duration::ZERO) || has_outcome(&self.shared.state.lock()) {
            return self.check_live();
        }
        let awaits_none = |state: &WorkerState| {
            let is_idle = |it: &AttemptState| it.open.is_empty() && it.ended.is_empty();
            deadline.is_none() && state.attempts.get(&self.id).is_some_and(is_idle)
        };
        if let Some(limit) = limit.filter(|_| awaits_none(&self.shared.state.lock())) {
            return self.idle(limit).await;
        }
        // A poll that has come this far may be parked too.
        self.send_markers_if_due(limit.unwrap_or(Duration::MAX));
        self.release_slot(AwayReason::Waiting);
        let until_outcome = self.signal.until(|| {
            let mut state = self.shared.state.lock();
            if !has_outcome(&state) {
                state.await_deadline(self.id, deadline);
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
        {
            let mut state = self.shared.state.lock();
            state.stop_waiting(self.id);
            state.await_deadline(self.id, None);
        }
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
