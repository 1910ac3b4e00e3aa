//! When things happened to a task and its attempts. The ledger keeps this, and clients are shown it.

use kiln_types::{NodeId, Object, Phases, Span};
use serde::{Deserialize, Serialize};

/// What has happened to one task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskHistory {
    /// The version of its job when this last changed. See [`GetTasks::since`](crate::watch::GetTasks::since).
    pub version: u32,
    /// What it is doing now.
    pub status: TaskStatus,
    /// When it was accepted.
    pub spawned: Span,
    /// When it got its outcome, if it has one.
    pub ended: Span,
    /// When the end of some other task had last woken its parent, before it was spawned.
    pub parent_woke: Option<Span>,
    /// When the end of some other task last woke its accepted attempt.
    pub woke: Option<Span>,
    /// Where its parent's time had gone, when it was spawned.
    #[serde(default)]
    pub parent_phases: Option<PhaseMarks>,
    /// Where its accepted attempt's time had gone by [`Self::woke`].
    #[serde(default)]
    pub phases_at_wake: Option<Phases>,
    /// Its latest attempts, oldest first.
    pub attempts: Vec<AttemptRecord>,
}

/// An attempt's totals at two moments. Only the time between them can be on a critical path that comes
/// through the task that woke it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PhaseMarks {
    /// When the end of another task last woke it. They are all zero if none has.
    pub at_wake: Phases,
    /// When it spawned a child, or finished.
    pub total: Phases,
}

/// What a task is doing, in the terms that people are shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskStatus {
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

impl TaskStatus {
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
    /// The ledger still accepts its events.
    Live,
    /// Its result is its task's.
    Accepted,
    /// It failed, and its task had asked to be tried again.
    Retried,
    /// Its node gave it up: to free memory, or for another node to run.
    Released,
    /// Its node was lost, or another live attempt of its task finished or spawned first.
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
