//! Keeps each task's history: when it was spawned, when it ran, and on which nodes. It is shown to
//! users, and the scheduler and hints learn from it. No state transition of the ledger depends on
//! it.
//!
//! It is worked out from each command's effects, so the rules need not know that it is kept. Times
//! are counted from the job's submit, and come from the stamps that leaders put on their entries.

use crate::ledger::{Effect, Job, Ledger, LedgerCommand, Task, TaskState};
use crate::protocol::{
    Action, AttemptEvent, AttemptRecord, Fate, PhaseMarks, TaskHistory, TaskStatus,
};
use crate::types::{AttemptId, NodeId, Object, Outcome, Phases, Span, TaskId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
/// Of a task's attempts, the latest this many are remembered.
pub(crate) const MAX_RECORDS: usize = 8;

/// What a whole job is doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// When it was submitted, by the wall clock of the leader then.
    pub submitted_unix_us: u64,
    /// Increases whenever a task's [`TaskHistory`] changes, so that a client can ask for only the
    /// tasks that have changed.
    pub version: u32,
    /// When `version` last increased.
    pub changed: Span,
    /// When one of its recomputations last ended. A job may outlast the longest [`Span`].
    recomputed_unix_us: u64,
    /// The start time and index of each running task, so the one that has run longest is first.
    pub running: BTreeSet<(Span, u32)>,
    /// How many of its tasks are [`TaskStatus::Waiting`].
    pub waiting: u64,
    /// How many have failed.
    pub failed: u64,
    /// How many were cancelled.
    pub cancelled: u64,
}

/// The parts of a command that the history needs, and that the command's effects do not carry.
#[derive(Default)]
pub(crate) struct CommandDetails {
    awake: Option<Span>,
    parent_phases: Option<PhaseMarks>,
    phases_at_wake: Option<Phases>,
    /// If the command finishes an attempt, this has its phases, and its log if it failed.
    report: Option<(Phases, Option<Box<Object>>)>,
}

impl CommandDetails {
    pub(crate) fn of(command: &LedgerCommand) -> Self {
        match command {
            LedgerCommand::Attempt(AttemptEvent { action: Action::Spawn(spawn), .. }) => {
                Self { awake: spawn.awake, parent_phases: spawn.phases, ..Self::default() }
            }
            LedgerCommand::Attempt(AttemptEvent { action: Action::Finish(report), .. }) => {
                let has_failed = matches!(report.outcome, Outcome::Failed(_));
                let log = report.log.as_ref().filter(|_| has_failed).cloned().map(Box::new);
                Self {
                    awake: report.awake,
                    parent_phases: None,
                    phases_at_wake: report.phases_at_wake,
                    report: Some((report.phases, log)),
                }
            }
            // A client acts on what it has just heard.
            LedgerCommand::AddTask { .. } => {
                Self { awake: Some(Span::default()), ..Self::default() }
            }
            _ => Self::default(),
        }
    }
}

impl Ledger {
    /// Sets the time stamp for the commands that are applied next.
    pub fn stamp(&mut self, unix_us: u64) {
        self.stamp_unix_us = unix_us;
    }

    /// Updates tasks' histories from the effects of the command that has just been applied.
    pub(crate) fn update_history(&mut self, mut details: CommandDetails) {
        for effect in &self.effects {
            let id = match *effect {
                Effect::Ready(id) | Effect::Ended(id) => id,
                Effect::Assigned { attempt, .. }
                | Effect::BecameParent { attempt, .. }
                | Effect::Retired { attempt, .. }
                | Effect::Fenced { attempt, .. } => attempt.task,
                _ => continue,
            };
            let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { continue };
            if job.activity.version == 0 {
                job.activity.submitted_unix_us = self.stamp_unix_us;
                self.live_jobs.insert((self.stamp_unix_us, id.job));
            }
            job.activity.changed = job.activity.age(self.stamp_unix_us);
            job.update_history(id, effect, &mut details);
            if *effect == Effect::Ended(id) && job.tasks[&id].recomputes.is_some() {
                job.activity.recomputed_unix_us = self.stamp_unix_us;
            }
            if *effect == Effect::Ended(id.job.root()) {
                self.live_jobs.remove(&(job.activity.submitted_unix_us, id.job));
            }
        }
    }
}

impl Job {
    fn update_history(&mut self, id: TaskId, effect: &Effect, details: &mut CommandDetails) {
        let Some((index, task)) = self.tasks.find_mut(&id) else { return };
        let now = self.activity.changed;
        if task.history.version == 0 {
            task.history.spawned = now;
            task.history.parent_woke = details.awake.map(|awake| now - awake);
            task.history.parent_phases = details.parent_phases;
        }
        match *effect {
            Effect::Assigned { attempt, node } => {
                begin_record(&mut task.history, attempt, node.id, now)
            }
            Effect::Retired { attempt, .. } => retire(task, attempt, details, now),
            Effect::Fenced { attempt, .. } => {
                let is_cancelled = task.decided().is_some() && task.accepted.is_none();
                let fate = if is_cancelled { Fate::Cancelled } else { Fate::Fenced };
                end_record(&mut task.history, attempt, fate, now);
            }
            Effect::Ended(_) => task.history.ended = now,
            _ => {}
        }
        if let [AttemptRecord { node: NodeId::CLIENT, began, ended, .. }] =
            task.history.attempts[..]
        {
            (task.history.spawned, task.history.ended) = (began, ended);
            task.history.parent_woke = task.parent.map(|_| began);
        }
        self.activity.refresh_status(index, task, !matches!(effect, Effect::BecameParent { .. }));
        if let (Effect::Ended(_), Some(parent)) = (effect, task.parent)
            && let Some((index, parent)) = self.tasks.find_mut(&parent)
        {
            self.activity.refresh_status(index, parent, false);
        }
    }
}

fn retire(task: &mut Task, attempt: AttemptId, details: &mut CommandDetails, now: Span) {
    let Some((phases, log)) = details.report.take() else {
        end_record(&mut task.history, attempt, Fate::Released, now);
        return;
    };
    let is_accepted = task.accepted == Some(attempt.number);
    if is_accepted {
        task.history.woke = details.awake.map(|awake| now - awake);
        task.history.phases_at_wake = details.phases_at_wake;
    }
    let fate = if is_accepted { Fate::Accepted } else { Fate::Retried };
    if let Some(record) = end_record(&mut task.history, attempt, fate, now) {
        (record.phases, record.log) = (phases, log.filter(|_| !is_accepted));
    }
}

fn begin_record(
    history: &mut TaskHistory,
    AttemptId { number, .. }: AttemptId,
    node: NodeId,
    now: Span,
) {
    if history.attempts.len() >= MAX_RECORDS {
        let oldest = history.attempts.iter().position(|record| record.fate != Fate::Live);
        history.attempts.remove(oldest.unwrap_or(0));
    }
    history.attempts.reserve_exact(1);
    let (fate, phases) = (Fate::Live, Phases::default());
    let record = AttemptRecord { number, node, began: now, ended: now, fate, phases, log: None };
    history.attempts.push(record);
}

fn end_record(
    history: &mut TaskHistory,
    attempt: AttemptId,
    fate: Fate,
    now: Span,
) -> Option<&mut AttemptRecord> {
    let record = history.attempts.iter_mut().find(|record| record.number == attempt.number)?;
    (record.fate, record.ended) = (fate, now);
    Some(record)
}

impl Activity {
    /// The job's age at `unix_us`. It never decreases, even if a new leader's clock is behind the
    /// last one's.
    pub fn age(&self, unix_us: u64) -> Span {
        self.changed
            .max(Duration::from_micros(unix_us.saturating_sub(self.submitted_unix_us)).into())
    }

    /// Brings a task's status up to date, and the totals with it.
    fn refresh_status(&mut self, index: usize, task: &mut Task, has_changed: bool) {
        let (before, after) = (task.history.status, status(task, self.changed));
        if has_changed || before != after {
            self.version = self.version.saturating_add(1);
            (task.history.version, task.history.status) = (self.version, after);
        }
        if before == after {
            return;
        }
        match before {
            TaskStatus::Running { since } => _ = self.running.remove(&(since, index as u32)),
            TaskStatus::Waiting => self.waiting -= 1,
            _ => {}
        }
        match after {
            TaskStatus::Running { since } => _ = self.running.insert((since, index as u32)),
            TaskStatus::Waiting => self.waiting += 1,
            TaskStatus::Failed => self.failed += 1,
            TaskStatus::Cancelled => self.cancelled += 1,
            _ => {}
        }
    }
}

fn status(task: &Task, now: Span) -> TaskStatus {
    match (&task.state, task.history.status) {
        (TaskState::Waiting, _) => TaskStatus::Queued,
        (TaskState::Parked | TaskState::Ending(_), _) => TaskStatus::Waiting,
        (TaskState::Running(_), _) if task.open_children > 0 => TaskStatus::Waiting,
        (TaskState::Running(_), running @ TaskStatus::Running { .. }) => running,
        (TaskState::Running(_), _) => TaskStatus::Running { since: now },
        (TaskState::Ended(Outcome::Succeeded(_)), _) if task.accepted.is_none() => {
            TaskStatus::Reused
        }
        (TaskState::Ended(Outcome::Succeeded(_)), _) => TaskStatus::Succeeded,
        (TaskState::Ended(Outcome::Failed(_)), _) => TaskStatus::Failed,
        (TaskState::Ended(Outcome::Cancelled), _) => TaskStatus::Cancelled,
    }
}
