//! When things happened to each task, for people who watch. No rule of the ledger reads any of it.
//!
//! It is worked out from each command's effects, so the rules need not know that it is kept. Times
//! are counted from the job's submit, and come from the stamps that leaders put on their entries.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiln_types::{AttemptId, JobId, NodeId, Object, Outcome, Phases, Span, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Act, Action, Command, Effect, Job, Ledger, State, Task};

/// Of a task's attempts, the latest this many are remembered.
const MAX_RECORDS: usize = 8;

/// What has happened to one task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// Its job's [`Activity::version`] when this last changed.
    pub version: u32,
    /// What it is doing now.
    pub status: Status,
    /// When it was accepted.
    pub spawned: Span,
    /// When it got its outcome, if it has one.
    pub ended: Span,
    /// When the end of some other task had last woken its parent, before it was spawned.
    pub parent_woke: Option<Span>,
    /// When the end of some other task last woke its accepted attempt.
    pub woke: Option<Span>,
    /// Its latest attempts, oldest first.
    pub attempts: Vec<AttemptRecord>,
}

/// A task's [`State`], as people think of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// It needs a node.
    #[default]
    Queued,
    /// It has a live attempt, and no child to wait for.
    Running {
        /// When that became so.
        since: Span,
    },
    /// It has children that have not ended, or is parked.
    Waiting,
    /// It ran, and returned a value.
    Succeeded,
    /// It took the result of an equal task.
    Reused,
    /// It has failed.
    Failed,
    /// It was cancelled.
    Cancelled,
}

impl Status {
    /// Whether the task has its outcome.
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running { .. } | Self::Waiting)
    }
}

/// One attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptRecord {
    /// Its number.
    pub number: u32,
    /// Where it ran.
    pub node: NodeId,
    /// When it was assigned.
    pub began: Span,
    /// When it stopped being live, if it has.
    pub ended: Span,
    /// What became of it.
    pub fate: Fate,
    /// Where its time went. All zero unless it ran to its end.
    pub phases: Phases,
    /// Its log, if it was [`Fate::Retried`]. An accepted attempt's is in its task.
    pub log: Option<Box<Object>>,
}

/// What became of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It may still act.
    Live,
    /// Its result is its task's.
    Accepted,
    /// It failed, and its task had asked to be tried again.
    Retried,
    /// Its node gave it up: to free memory, or for another node to run.
    Released,
    /// Its node was lost, or its twin won.
    Fenced,
    /// Its task was ended under it: by a cancel, or by one of the ledger's limits.
    Cancelled,
}

impl Fate {
    /// Whether another attempt has taken its place.
    pub fn is_superseded(self) -> bool {
        matches!(self, Self::Retried | Self::Released | Self::Fenced)
    }
}

/// What a whole job is doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// When it was submitted, by the wall clock of the leader then.
    pub submitted_unix_us: u64,
    /// Goes up whenever a task's [`History`] changes, so that a watcher can ask for the news alone.
    pub version: u32,
    /// When that last happened.
    pub changed: Span,
    /// Its running tasks by their place in the job, those that have run longest first.
    pub running: BTreeSet<(Span, u32)>,
    /// How many of its tasks are [`Status::Waiting`].
    pub waiting: u64,
    /// How many have failed.
    pub failed: u64,
    /// How many were cancelled.
    pub cancelled: u64,
}

/// What a command says that its effects do not.
#[derive(Default)]
pub(crate) struct Note {
    awake: Option<Span>,
    /// Of an attempt that has finished: its phases and, if it failed, its log.
    report: Option<(Phases, Option<Box<Object>>)>,
}

impl Note {
    pub(crate) fn of(command: &Command) -> Self {
        match command {
            Command::Act(Act { action: Action::Spawn(spawn), .. }) => {
                Self { awake: spawn.awake, report: None }
            }
            Command::Act(Act { action: Action::Finish(report), .. }) => {
                let has_failed = matches!(report.outcome, Outcome::Failed(_));
                let log = report.log.as_ref().filter(|_| has_failed).cloned().map(Box::new);
                Self { awake: report.awake, report: Some((report.phases, log)) }
            }
            _ => Self::default(),
        }
    }
}

impl Ledger {
    /// Says when the commands that follow were proposed.
    pub fn stamp(&mut self, unix_us: u64) {
        self.stamp_unix_us = unix_us;
    }

    /// The jobs that have not ended and were submitted before `before`, newest first.
    pub fn live_jobs(&self, before: (u64, JobId)) -> impl Iterator<Item = (u64, JobId)> {
        self.live_jobs.range(..before).rev().copied()
    }

    /// Writes down what the command that has just been applied did.
    pub(crate) fn chronicle(&mut self, mut note: Note) {
        for effect in &self.effects {
            let id = match *effect {
                Effect::Ready(id) | Effect::Ended(id) => id,
                Effect::Assigned { attempt, .. }
                | Effect::Forked { attempt, .. }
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
            job.chronicle(id, effect, &mut note);
            if *effect == Effect::Ended(id.job.root()) {
                self.live_jobs.remove(&(job.activity.submitted_unix_us, id.job));
            }
        }
    }
}

impl Job {
    fn chronicle(&mut self, id: TaskId, effect: &Effect, note: &mut Note) {
        let Some((index, _, task)) = self.tasks.get_full_mut(&id) else { return };
        let now = self.activity.changed;
        if task.history.version == 0 {
            task.history.spawned = now;
            task.history.parent_woke = note.awake.map(|awake| now - awake);
        }
        match *effect {
            Effect::Assigned { attempt, node } => task.history.begin(attempt, node.id, now),
            Effect::Retired { attempt, .. } => retire(task, attempt, note, now),
            Effect::Fenced { attempt, .. } => {
                let is_cancelled = task.outcome().is_some() && task.accepted.is_none();
                let fate = if is_cancelled { Fate::Cancelled } else { Fate::Fenced };
                task.history.end(attempt, fate, now);
            }
            Effect::Ended(_) => task.history.ended = now,
            _ => {}
        }
        self.activity.review(index, task, !matches!(effect, Effect::Forked { .. }));
        if let (Effect::Ended(_), Some(parent)) = (effect, task.parent)
            && let Some((index, _, parent)) = self.tasks.get_full_mut(&parent)
        {
            self.activity.review(index, parent, false);
        }
    }
}

fn retire(task: &mut Task, attempt: AttemptId, note: &mut Note, now: Span) {
    let Some((phases, log)) = note.report.take() else {
        task.history.end(attempt, Fate::Released, now);
        return;
    };
    let is_accepted = task.accepted == Some(attempt.number);
    if is_accepted {
        task.history.woke = note.awake.map(|awake| now - awake);
    }
    let fate = if is_accepted { Fate::Accepted } else { Fate::Retried };
    if let Some(record) = task.history.end(attempt, fate, now) {
        (record.phases, record.log) = (phases, log.filter(|_| !is_accepted));
    }
}

impl History {
    fn begin(&mut self, AttemptId { number, .. }: AttemptId, node: NodeId, now: Span) {
        if self.attempts.len() >= MAX_RECORDS {
            let oldest = self.attempts.iter().position(|record| record.fate != Fate::Live);
            self.attempts.remove(oldest.unwrap_or(0));
        }
        self.attempts.reserve_exact(1);
        let (fate, phases) = (Fate::Live, Phases::default());
        let record =
            AttemptRecord { number, node, began: now, ended: now, fate, phases, log: None };
        self.attempts.push(record);
    }

    fn end(&mut self, attempt: AttemptId, fate: Fate, now: Span) -> Option<&mut AttemptRecord> {
        let record = self.attempts.iter_mut().find(|record| record.number == attempt.number)?;
        (record.fate, record.ended) = (fate, now);
        Some(record)
    }
}

impl Activity {
    /// The time from the submit until `unix_us`. It never goes back, whatever a new leader's clock says.
    pub fn age(&self, unix_us: u64) -> Span {
        self.changed
            .max(Duration::from_micros(unix_us.saturating_sub(self.submitted_unix_us)).into())
    }

    /// Brings a task's status up to date, and the totals with it.
    fn review(&mut self, index: usize, task: &mut Task, has_news: bool) {
        let (before, after) = (task.history.status, status(task, self.changed));
        if has_news || before != after {
            self.version = self.version.saturating_add(1);
            (task.history.version, task.history.status) = (self.version, after);
        }
        if before == after {
            return;
        }
        match before {
            Status::Running { since } => _ = self.running.remove(&(since, index as u32)),
            Status::Waiting => self.waiting -= 1,
            _ => {}
        }
        match after {
            Status::Running { since } => _ = self.running.insert((since, index as u32)),
            Status::Waiting => self.waiting += 1,
            Status::Failed => self.failed += 1,
            Status::Cancelled => self.cancelled += 1,
            _ => {}
        }
    }
}

fn status(task: &Task, now: Span) -> Status {
    match (&task.state, task.history.status) {
        (State::Waiting, _) => Status::Queued,
        (State::Parked, _) => Status::Waiting,
        (State::Running(_), _) if task.open_children > 0 => Status::Waiting,
        (State::Running(_), running @ Status::Running { .. }) => running,
        (State::Running(_), _) => Status::Running { since: now },
        (State::Ended(Outcome::Succeeded(_)), _) if task.accepted.is_none() => Status::Reused,
        (State::Ended(Outcome::Succeeded(_)), _) => Status::Succeeded,
        (State::Ended(Outcome::Failed(_)), _) => Status::Failed,
        (State::Ended(Outcome::Cancelled), _) => Status::Cancelled,
    }
}
