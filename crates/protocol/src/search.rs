//! The call that searches all the jobs that a shard keeps.

use kiln_types::ShardId;
use serde::{Deserialize, Serialize};

use crate::watch::{JobView, JobsCursor, JobsPage, TaskStatus};

/// The most jobs on one page.
pub const PAGE_JOBS: usize = 50;

/// Lists the jobs that pass a filter and that the caller may see: their own and the public ones, or all
/// for an operator. The order is that of [`ListJobs`](crate::watch::ListJobs).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchJobs {
    /// The shard.
    pub shard: ShardId,
    /// Which jobs.
    pub filter: JobFilter,
    /// How many would be enough for now. Each one that is archived costs a read.
    pub count: usize,
    /// The caller has enough jobs that ended at this time or later, so earlier ones may be left out.
    pub enough_since_unix_us: u64,
    /// What the last page ended with.
    pub from: Option<JobsCursor>,
}
shard_call!(SearchJobs, "job.search", Anyone, Result<JobsPage, BadFilter>, |this, _| this.shard);

/// A job must meet every condition that is set.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobFilter {
    /// Its owner.
    pub user: Option<String>,
    /// Its name.
    pub name: Option<Pattern>,
    /// Its [rank](kiln_types::JobOptions::rank_in_name) is at least this.
    pub least_rank_in_name: u64,
    /// Each of these must match one of its tags.
    pub tags: Vec<Pattern>,
    /// It is in one of these states.
    pub states: Vec<JobState>,
    /// It was submitted at this time or later.
    pub since_unix_us: Option<u64>,
    /// It was submitted before this time.
    pub until_unix_us: Option<u64>,
    /// It is pinned.
    pub is_pinned: bool,
}

impl JobFilter {
    /// All of one user's jobs.
    pub fn of_user(user: &str) -> Self {
        Self { user: Some(user.into()), ..Self::default() }
    }
}

/// A test of a name or a tag.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Pattern {
    /// It is this text.
    Exact(String),
    /// It is this text, or matches it as a shell's glob, in which `*` also matches `/`.
    Glob(String),
}

/// Why a search was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("cannot search for that: {0}")]
pub struct BadFilter(pub String);

/// What a whole job is doing, in the terms that people are shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobState {
    /// None of its tasks has had a node yet.
    Queued,
    /// It has begun, and has not ended.
    Running,
    /// It returned a value. In a filter, this covers [`Self::Reused`] too.
    Succeeded,
    /// It took the result of an equal task.
    Reused,
    /// It has failed, or is one command that exited with a code other than 0.
    Failed,
    /// It was cancelled.
    Cancelled,
}

impl JobState {
    /// Every state.
    pub const ALL: [Self; 6] =
        [Self::Queued, Self::Running, Self::Succeeded, Self::Reused, Self::Failed, Self::Cancelled];

    /// What people type and read.
    pub fn word(self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::Running => "running",
            Self::Succeeded => "succeeded",
            Self::Reused => "reused",
            Self::Failed => "failed",
            Self::Cancelled => "cancelled",
        }
    }

    /// The state that has this [word](Self::word).
    pub fn from_word(word: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.word() == word)
    }

    /// The state of a job whose root has this `status`, and which has had this many `attempts`.
    pub fn of(status: TaskStatus, attempts: u64, is_failed_command: bool) -> Self {
        match status {
            TaskStatus::Queued if attempts == 0 => Self::Queued,
            TaskStatus::Queued | TaskStatus::Running { .. } | TaskStatus::Waiting => Self::Running,
            TaskStatus::Succeeded | TaskStatus::Reused if is_failed_command => Self::Failed,
            TaskStatus::Succeeded => Self::Succeeded,
            TaskStatus::Reused => Self::Reused,
            TaskStatus::Failed => Self::Failed,
            TaskStatus::Cancelled => Self::Cancelled,
        }
    }
}

impl JobView {
    /// What the job is doing.
    pub fn state(&self) -> JobState {
        JobState::of(self.status, self.counts.attempts, self.counts.tasks == 1 && self.failed == 1)
    }
}
