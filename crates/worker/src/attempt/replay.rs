//! Passes what a parent observes through its [`Transcript`].

use std::time::Duration;

use kiln_protocol::events::Action;
use kiln_types::{ClockKind, Outcome, Stopped, TaskId};

use super::Attempt;
use crate::{slots::AwayReason, transcript::Transcript};

/// A task that has been put out this often in a row might never stay for long enough to see its timer fire.
/// Nor might one that has been put out and then gets a node only by being overdue.
pub(super) const PUT_OUT_TOO_OFTEN: u8 = 3;

impl Attempt {
    /// What the guest is to read on a clock that really says `now`.
    pub fn read_clock(&self, clock: ClockKind, now: Duration) -> Duration {
        let time = self.with_transcript(|it| it.read(clock, now)).unwrap_or(now);
        self.send_readings_due_within(Duration::ZERO);
        self.causes.lock().note_reading((clock == ClockKind::Monotonic).then_some(time));
        time
    }

    /// Like [`Self::sleep`], but returns at once if an earlier attempt has slept here.
    pub async fn sleep_once(&self, duration: Duration) -> Result<(), Stopped> {
        match self.with_transcript(Transcript::has_slept) {
            Some(true) => self.check_live(),
            _ => {
                self.send_readings_due_within(duration);
                self.sleep(duration).await
            }
        }
    }

    /// What [`Self::wait`] gave an earlier attempt at this point, if one came so far. Unlike that, it may
    /// be called while children have yet to be given to [`Self::spawn`].
    pub async fn repeat_wait(
        &self,
        limit: Option<Duration>,
    ) -> Result<Option<Vec<(TaskId, Outcome)>>, Stopped> {
        match self.with_transcript(|it| it.repeat_wait(limit)).flatten() {
            Some(tasks) => {
                self.causes.lock().note_wait(limit, &tasks);
                let drift_left = self.with_transcript(|it| it.drift_left()).flatten();
                if let Some(time) = limit.min(drift_left).filter(|it| !it.is_zero())
                    && tasks.is_empty()
                {
                    self.idle(time).await?;
                }
                self.collect_exactly(&tasks).await.map(Some)
            }
            None => self.check_live().map(|()| None),
        }
    }

    /// Call this before each wait that is no repeat. Returns how much of `limit` is left to wait.
    ///
    /// Timers may have run out while the task was away. So its first wait must report all the children that
    /// ended meanwhile. That wait must also report the tasks from its arguments that have ended, and so must the
    /// poll that comes before a timer fires.
    pub(super) async fn prepare_wait(
        &self,
        limit: Option<Duration>,
    ) -> Result<Option<Duration>, Stopped> {
        self.send_readings_due_within(limit.unwrap_or(Duration::MAX));
        let is_back = self.with_transcript(Transcript::take_return) == Some(true);
        if is_back || limit == Some(Duration::ZERO) {
            self.await_watches().await?;
        }
        if !is_back {
            return Ok(limit);
        }
        let applied = self.until_outbox(|it| it.pending_attempts().all(|it| it != self.id));
        self.without_slot(applied).await?;
        let waited = self.is_put_out_often.then(|| self.with_transcript(|it| it.lag()));
        Ok(limit.map(|it| it.saturating_sub(waited.flatten().unwrap_or_default())))
    }

    /// Waits until the leader has said which of the tasks that it watches had ended already.
    async fn await_watches(&self) -> Result<(), Stopped> {
        let Some(number) = self.shared.state.lock().unanswered_watch(self.id) else {
            return Ok(());
        };
        self.without_slot(self.until_outbox(|it| number <= it.watched)).await
    }

    /// These tasks have ended, so their outcomes are on their way, and the attempt is not parked meanwhile.
    pub(super) async fn collect_exactly(
        &self,
        tasks: &[TaskId],
    ) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        let are_here = || {
            let mut state = self.shared.state.lock();
            state.attempts.get_mut(&self.id).is_none_or(|it| it.ended.select(tasks))
        };
        if !tasks.is_empty() && !are_here() {
            self.release_slot(AwayReason::Waiting);
            self.signal.until(|| are_here().then_some(())).await;
            self.checkpoint().await?;
        }
        let mut ended = Vec::new();
        while ended.len() < tasks.len() {
            ended.extend(self.collect().await?);
        }
        Ok(ended)
    }

    /// `time` is how long the guest may now be out of reach, in a wait or a sleep.
    pub(super) fn send_readings_due_within(&self, time: Duration) {
        if self.transcript.as_ref().is_some_and(|it| it.lock().is_part_due_within(time)) {
            self.send_transcript();
        }
    }

    /// Gives the ledger what the guest has observed so far.
    pub(super) fn send_transcript(&self) {
        if self.recomputes.is_none()
            && let Some(part) = self.with_transcript(Transcript::take_part).flatten()
        {
            self.shared.state.lock().send_event(self.id, Action::Transcribe(part));
        }
    }

    /// Uses the transcript, if the attempt has one, and counts its growth as the attempt's memory.
    pub(super) fn with_transcript<T>(&self, work: impl FnOnce(&mut Transcript) -> T) -> Option<T> {
        const COUNTED_IN_BYTES: u64 = 16 << 10;
        let counted_bytes = |it: &Transcript| it.size_bytes() / COUNTED_IN_BYTES * COUNTED_IN_BYTES;
        let mut transcript = self.transcript.as_ref()?.lock();
        let old_bytes = counted_bytes(&transcript);
        let value = work(&mut transcript);
        let (new_bytes, must_give_way) = (counted_bytes(&transcript), transcript.must_give_way());
        drop(transcript);
        if must_give_way {
            self.with_state(|state| state.end_attempt(self.id, Action::Depart));
        } else if new_bytes != old_bytes {
            self.shared
                .state
                .lock()
                .resize(self.id, |it| it.footprint.transcript_bytes = new_bytes);
        }
        Some(value)
    }
}
