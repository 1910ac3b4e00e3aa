//! Passes all that a parent is told, and all that it does, through its [`EventHistory`].

use std::{ops::RangeInclusive, time::Duration};

use kiln_protocol::{
    events::{Action, Commands, Markers},
    outcomes::GetMarkers,
};
use kiln_types::{Cap, ClockKind, Stopped, TaskId, TryId};

use super::Attempt;
use crate::{
    history::{Command, Diverged, EventHistory},
    state::Unsent,
};

impl Attempt {
    /// The try that it is part of, or that it repeats if it is a recomputation.
    pub fn try_id(&self) -> TryId {
        self.history.lock().of()
    }

    /// Whether what it is told is recorded. A task that can neither spawn nor join makes no commands, so it
    /// can always start again from nothing.
    pub(super) fn keeps_history(&self) -> bool {
        self.spec.caps.allows(Cap::Join)
    }

    /// What the guest is to read on a clock that really says `now`.
    pub fn read_clock(&self, clock: ClockKind, now: Duration) -> Duration {
        if !self.keeps_history() {
            return now;
        }
        // An attempt that has diverged is stopped, and can do nothing with the answer.
        let time = self.follow(|it| it.read(clock, now)).unwrap_or(now);
        self.send_markers_if_due(Duration::ZERO);
        time
    }

    /// Starts a timer, which counts from now. [`Self::wait`] reports its end under the id that this returns.
    pub fn start_timer(&self, duration: Duration) -> Result<TaskId, Stopped> {
        let shard_clock = *self.shard_clock().end();
        let timer = self.follow(|it| it.start_timer(duration, shard_clock))?;
        self.send_markers_if_due(Duration::ZERO);
        self.check_live().map(|()| timer)
    }

    /// Stops a timer whose end [`Self::wait`] has not reported. It then never will.
    pub fn stop_timer(&self, timer: TaskId) {
        self.history.lock().stop_timer(timer);
    }

    /// The least and the most that its shard's clock can say now.
    pub(super) fn shard_clock(&self) -> RangeInclusive<Duration> {
        self.shared.lease(self.shard).shard_clock(&*self.shared.config.clock)
    }

    /// Like [`Self::sleep`], but leaves out what earlier attempts have slept here.
    pub async fn sleep_once(&self, duration: Duration) -> Result<(), Stopped> {
        if !self.keeps_history() {
            return self.sleep(duration).await;
        }
        let left = self.follow(|it| it.time_left(duration))?;
        if self.history.lock().is_replaying() {
            return self.check_live();
        }
        self.send_markers_if_due(left);
        self.sleep(left).await
    }

    /// Fetches the markers that did not fit in its start.
    pub(super) async fn fetch_markers(&self) -> Result<(), Stopped> {
        let Some((first, len_bytes)) = self.history.lock().incomplete_markers() else {
            return Ok(());
        };
        let mut markers = Vec::from(first);
        while (markers.len() as u64) < len_bytes {
            let call = GetMarkers { of: self.try_id(), from: markers.len() as u64 };
            match self.without_slot(self.shared.leaders.call(&call)).await? {
                Ok(page) if !page.is_empty() => markers.extend(page),
                _ => {
                    self.give_up();
                    return Err(Stopped);
                }
            }
        }
        // If a later attempt has added some, this one has been fenced.
        markers.truncate(len_bytes as usize);
        self.history.lock().complete_markers(markers.into());
        Ok(())
    }

    /// Adds a command to the history, behind the markers that it follows from. `event` makes what the
    /// ledger is to be sent for it.
    pub(super) fn command(
        &self,
        command: Command,
        event: impl FnOnce(Commands) -> Unsent,
    ) -> Result<Commands, Stopped> {
        let commands = self.follow(|it| it.note_command(command))?;
        self.send_markers(EventHistory::take_markers);
        self.shared.state.lock().send_in_order(self.id, event(commands));
        Ok(commands)
    }

    /// `time` is how long the guest may now be out of reach, in a wait or a sleep.
    pub(super) fn send_markers_if_due(&self, time: Duration) {
        if self.keeps_history() {
            self.send_markers(|it| it.take_due_markers(time));
        }
    }

    /// Call this once the guest has returned, if anything will have to repeat its last steps exactly.
    pub(super) fn send_last_markers(&self) {
        self.send_markers(|it| it.has_begun().then(|| it.take_markers())?);
    }

    fn send_markers(&self, take: impl FnOnce(&mut EventHistory) -> Option<Markers>) {
        // The history stays locked, so that markers are sent in the order in which they were taken.
        let mut history = self.history.lock();
        if let Some(markers) = take(&mut history) {
            self.shared.state.lock().send_in_order(self.id, Unsent::Event(Action::Record(markers)));
        }
    }

    /// Takes one step in the history, and ends the attempt if that diverges.
    pub(super) fn follow<T>(
        &self,
        step: impl FnOnce(&mut EventHistory) -> Result<T, Diverged>,
    ) -> Result<T, Stopped> {
        let taken = step(&mut self.history.lock());
        taken.map_err(|Diverged| self.diverge())
    }

    pub(super) fn diverge(&self) -> Stopped {
        tracing::info!(attempt = %self.id, "a parent has not repeated its event history");
        self.with_state(|state| state.end_attempt(self.id, Action::Diverge));
        Stopped
    }
}
