//! A parent's *event history*: all that it has been told besides its spec, and all that it has done.
//!
//! A node can lose a parent at any moment, and Kiln saves no guest's memory. So the next attempt runs the
//! guest from its start, and *replays* the history, which has three parts:
//!
//! - The ends of the tasks and timers that it awaited. Each has a number, which is its place in the log.
//! - Its *markers*, which say how far down that order each wait reached, and what each clock read. The
//!   ledger does not look inside them: see `worker/history/`.
//! - A count and a running hash of its *commands*: its spawns and cancels, and its timers' starts and stops.
//!
//! A guest is a function of the first two, so a replay makes the same commands, and those change nothing.
//! If it makes others it has *diverged*, and `tries.rs` begins a new try.
//!
//! Markers and timers count as their job's bytes, and have no limit of their own.

use crate::ledger::{Job, Ledger, Task, timers::Timer};
use crate::protocol::{Action, ClockAnchor, Commands, Markers};
use crate::types::{AttemptId, Outcome, TaskId, TryId};
use serde::{Deserialize, Serialize};
use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};
/// What a try's markers take of the ledger, besides their own bytes.
const RECORDED_BYTES: u64 = 64;

static FIRED: LazyLock<Outcome> = LazyLock::new(|| Outcome::Succeeded(Arc::default()));

/// The markers of one try.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recorded {
    bytes: Vec<u8>,
    clock: ClockAnchor,
}

/// The end of a task or of a timer, as a parent hears of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End<'a> {
    /// Its place among its job's ends, from 1.
    pub number: u64,
    /// The shard's clock at the latest entry, which is no earlier than the end.
    pub clock: Duration,
    /// A timer succeeds, with no value.
    pub outcome: &'a Outcome,
    /// See [`Task::is_tainted`].
    pub is_tainted: bool,
}

/// How an attempt's event stands to its try's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Novelty {
    /// The history has it already, from an earlier attempt or because its node has sent it twice.
    Repeated,
    /// It follows on from all of the history, or is no part of it.
    New,
    /// It contradicts the history.
    Divergent,
}

impl Task {
    pub(crate) fn present_try(&self, id: TaskId) -> TryId {
        TryId { task: id, number: self.try_number }
    }
}

impl Job {
    /// The try that the task's attempts replay. A recomputation replays the one that made the lost result,
    /// if there is a history of that, until it diverges or fails.
    pub(crate) fn replayed_try(&self, id: TaskId) -> TryId {
        let task = &self.tasks[&id];
        let original = task.recomputes.as_ref().filter(|_| task.try_number == 0).map(|it| it.task);
        let owner = original.filter(|it| self.tasks[it].commands.count > 0).unwrap_or(id);
        self.tasks[&owner].present_try(owner)
    }

    /// Whether an attempt that started now would have anything to replay.
    pub(crate) fn has_history(&self, id: TaskId) -> bool {
        let owner = self.replayed_try(id).task;
        self.tasks[&owner].commands.count > 0 || self.markers.contains_key(&owner)
    }

    /// Gives the next place among the job's ends.
    pub(crate) fn number_end(&mut self) -> u64 {
        self.end_count += 1;
        self.end_count
    }

    /// Compares an event of a live attempt of `id` with the history that it replays.
    pub(crate) fn novelty_of(&self, id: TaskId, action: &Action) -> Novelty {
        let owner = self.replayed_try(id).task;
        let recorded = self.tasks[&owner].commands;
        let of_command = |commands: Commands| match commands.count.checked_sub(recorded.count) {
            // Only the hash of the whole history is kept. Nothing can change until that has been checked.
            None => Novelty::Repeated,
            Some(0) if commands == recorded => Novelty::Repeated,
            Some(1) if owner == id => Novelty::New,
            Some(_) => Novelty::Divergent,
        };
        match action {
            Action::Spawn(spawn) => {
                match (of_command(spawn.commands), self.tasks.get(&spawn.child)) {
                    (Novelty::New, None) => Novelty::New,
                    (Novelty::Repeated, Some(it)) if it.parent == Some(owner) => Novelty::Repeated,
                    _ => Novelty::Divergent,
                }
            }
            Action::Cancel { commands, .. }
            | Action::StartTimer { commands, .. }
            | Action::StopTimer { commands, .. } => of_command(*commands),
            Action::Record(markers) => {
                let len_bytes = self.markers.get(&id).map_or(0, |it| it.bytes.len() as u64);
                match markers.offset {
                    offset if offset < len_bytes || owner != id => Novelty::Repeated,
                    offset if offset == len_bytes => Novelty::New,
                    _ => Novelty::Divergent,
                }
            }
            // A limit can end an attempt anywhere, so such a failure says nothing about its replay.
            Action::Finish(it) if it.commands != recorded && !it.outcome.is_circumstantial() => {
                Novelty::Divergent
            }
            Action::Diverge => Novelty::Divergent,
            _ => Novelty::New,
        }
    }
}

impl Ledger {
    /// How a task or a timer has ended, if it has.
    pub fn end_of(&self, id: TaskId) -> Option<End<'_>> {
        let (job, clock) = (self.job(id.job)?, self.clock);
        match job.tasks.get(&id) {
            Some(task @ &Task { end_number: number, is_tainted, .. }) => {
                Some(End { number, clock, outcome: task.outcome()?, is_tainted })
            }
            None => match *job.timers.get(&id)? {
                Timer::Fired { number, .. } => {
                    Some(End { number, clock, outcome: &FIRED, is_tainted: false })
                }
                Timer::Running { .. } => None,
            },
        }
    }

    /// Adds a command to the history. Only one live attempt can have a history, so this fences its twin.
    pub(crate) fn record_command(&mut self, attempt: AttemptId, commands: Commands) {
        self.fence_twin_of(attempt);
        let task = &mut self.live_job_mut(attempt.task.job).tasks[&attempt.task];
        debug_assert_eq!(commands.count, task.commands.count + 1, "{attempt} skips a command");
        task.commands = commands;
    }

    pub(crate) fn record_markers(&mut self, attempt: AttemptId, markers: Markers) {
        self.fence_twin_of(attempt);
        // The guest made these readings before this entry, and so before any command that follows it. A clock
        // that counts from here covers all that the log sees such a command take.
        let clock = markers.clock.and(ClockAnchor::at(markers.clock.reached, self.clock));
        let (id, job) = (attempt.task, self.live_job_mut(attempt.task.job));
        let overhead_bytes = if job.markers.contains_key(&id) { 0 } else { RECORDED_BYTES };
        if self.charge_history(id, overhead_bytes + markers.bytes.len() as u64) {
            let first = || Arc::new(Recorded { bytes: Vec::new(), clock });
            let recorded =
                Arc::make_mut(self.live_job_mut(id.job).markers.entry(id).or_insert_with(first));
            debug_assert_eq!(markers.offset, recorded.bytes.len() as u64, "{attempt} leaves a gap");
            recorded.bytes.extend_from_slice(&markers.bytes);
            recorded.clock = recorded.clock.and(clock);
        }
    }

    /// Drops the history of a try that nothing will replay.
    pub(crate) fn drop_history(&mut self, id: TaskId) {
        self.drop_timers(id, |_| true);
        let job = self.live_job_mut(id.job);
        job.tasks[&id].commands = Commands::default();
        if let Some(recorded) = job.markers.remove(&id) {
            self.refund(id, RECORDED_BYTES + recorded.bytes.len() as u64);
        }
    }

    /// Call this as a task ends. While its job lives, a recomputation may replay a try that succeeded.
    pub(crate) fn close_history(&mut self, id: TaskId, outcome: &Outcome) {
        self.live_job_mut(id.job).attempt_writers.remove(&id);
        if id.is_root() {
            let job = self.live_job_mut(id.job);
            let owners = job.markers.keys().copied().chain(job.timers.values().map(Timer::owner));
            std::collections::BTreeSet::from_iter(owners)
                .into_iter()
                .for_each(|it| self.drop_history(it));
        } else if matches!(outcome, Outcome::Succeeded(_)) {
            self.drop_timers(id, |it| matches!(it, Timer::Running { .. }));
        } else {
            self.drop_history(id);
        }
    }
}
