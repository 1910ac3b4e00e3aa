//! The call that keeps a job for longer than others, with its logs and outputs.

use std::time::Duration;

use kiln_types::JobId;
use serde::{Deserialize, Serialize};

use crate::watch::JobLookupError;

/// The most jobs that one user may have pinned in one shard.
pub const MAX_PINNED_JOBS: u32 = 10_000;

/// Pins or unpins a job, for its owner or an operator. The answer is the pin that it has afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinJob {
    /// The job.
    pub job: JobId,
    /// What to do.
    pub change: PinChange,
}
shard_call!(PinJob, "job.pin", Anyone, Result<Option<JobPin>, JobLookupError>, |this, n| this
    .job
    .shard(n));

/// A change to a job's pin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum PinChange {
    /// Keeps the job for at least this long, or until it is unpinned. It does nothing if its user has
    /// [`MAX_PINNED_JOBS`] others.
    Keep(Option<Duration>),
    /// Ends the pin that has this [number](JobPin::number), so a late copy of the call ends no later pin.
    End(u64),
}

/// What keeps a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobPin {
    /// It changes whenever the job is pinned again, and is never zero.
    pub number: u64,
    /// How much longer it lasts, unless that is until it is ended.
    pub left: Option<Duration>,
}
