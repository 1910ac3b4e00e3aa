//! A parent's *event history*: all that it has been told besides its spec, and all that it has done.
//!
//! A node can lose a parent at any moment, and Kiln saves no guest's memory. So the next attempt runs the
//! guest from its start, and *replays* the history, which has three parts:
//!
//! - The ends of the tasks that it awaited. Each has a number, which is its place in the log, and a time.
//! - Its *markers*, which say how far down that order each wait reached, what each clock read, and when each
//!   timer began. The ledger does not look inside them: see `worker/history/`.
//! - A count and a running hash of its *commands*: its spawns and cancels.
//!
//! A guest is a function of the first two, so a replay makes the same commands, and those change nothing.
//! If it makes others it has *diverged*, and `tries.rs` begins a new try.
//!
//! Markers count as their job's bytes, and have no limit of their own.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kiln_protocol::{
    events::{Action, ClockAnchor, Commands, Markers, Spawn},
    session::Replay,
};
use kiln_types::{AttemptId, Outcome, TaskId, TryId};
use serde::{Deserialize, Serialize};

use crate::{Job, Ledger, Task};

/// What a try's markers take of the ledger, besides their own bytes.
const RECORDED_BYTES: u64 = 64;
/// The most markers that one message to a node carries.
const PAGE_BYTES: usize = if cfg!(test) { 16 } else { 256 << 10 };

/// The markers of one try.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recorded {
    bytes: Vec<u8>,
    clock: ClockAnchor,
}

/// The end of a task, as a parent hears of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End<'a> {
    /// Its place among its job's ends, from 1.
    pub number: u64,
    /// The shard's clock at the entry that ended it.
    pub clock: Duration,
    /// How it ended.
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
        let owner = original.filter(|&it| self.has_recorded(it)).unwrap_or(id);
        self.tasks[&owner].present_try(owner)
    }

    /// What an attempt of the task that starts now must replay.
    pub fn replay_for(&self, id: TaskId) -> Replay {
        let of = self.replayed_try(id);
        let recorded = self.markers.get(&of.task);
        Replay {
            of,
            commands: self.tasks[&of.task].commands,
            markers: self.markers_from(of, 0),
            markers_len_bytes: recorded.map_or(0, |it| it.bytes.len() as u64),
            clock: recorded.map(|it| it.clock),
        }
    }

    /// A page of a try's markers. It is empty if there are no more, or the try has been abandoned.
    pub fn markers_from(&self, of: TryId, from: u64) -> Bytes {
        let recorded = self.markers.get(&of.task);
        let recorded = recorded.filter(|_| self.tasks[&of.task].try_number == of.number);
        let rest = recorded.and_then(|it| it.bytes.get(from as usize..)).unwrap_or_default();
        Bytes::copy_from_slice(&rest[..rest.len().min(PAGE_BYTES)])
    }

    /// Whether an attempt that started now would have anything to replay.
    pub(crate) fn has_history(&self, id: TaskId) -> bool {
        self.has_recorded(self.replayed_try(id).task)
    }

    fn has_recorded(&self, id: TaskId) -> bool {
        self.tasks[&id].commands.count > 0 || self.markers.contains_key(&id)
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
            Action::Spawn(Spawn { child, commands, .. })
            | Action::Reserve { child, commands, .. } => {
                match (of_command(*commands), self.tasks.get(child)) {
                    (Novelty::New, None) => Novelty::New,
                    (Novelty::Repeated, Some(it)) if it.parent == Some(owner) => Novelty::Repeated,
                    _ => Novelty::Divergent,
                }
            }
            Action::Cancel { commands, .. } => of_command(*commands),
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
    /// How a task has ended, if it has.
    pub fn end_of(&self, id: TaskId) -> Option<End<'_>> {
        let task @ &Task { end_number: number, end_clock_ns, is_tainted, .. } = self.task(id)?;
        let clock = Duration::from_nanos(end_clock_ns);
        Some(End { number, clock, outcome: task.outcome()?, is_tainted })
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
        if self.charge_within_job_limit(id, overhead_bytes + markers.bytes.len() as u64) {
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
        let job = self.live_job_mut(id.job);
        job.tasks[&id].commands = Commands::default();
        if let Some(recorded) = job.markers.remove(&id) {
            self.refund(id, RECORDED_BYTES + recorded.bytes.len() as u64);
        }
    }

    /// Call this as a task ends. While its job lives, a recomputation may replay a try that succeeded.
    pub(crate) fn close_history(&mut self, id: TaskId, outcome: &Outcome) {
        self.live_job_mut(id.job).attempt_writers.remove(&id);
        self.alarms.clear(id);
        if id.is_root() {
            for owner in Vec::from_iter(self.jobs[&id.job].markers.keys().copied()) {
                self.drop_history(owner);
            }
        } else if !matches!(outcome, Outcome::Succeeded(_)) {
            self.drop_history(id);
        }
    }
}
