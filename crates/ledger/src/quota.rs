//! What each user's live jobs take up, so that no one user can fill a shard's memory.

use std::{collections::BTreeMap, sync::Arc};

use kiln_types::Refusal;
use serde::{Deserialize, Serialize};

use crate::{Job, Ledger, Submission, tree::MAX_JOB_TASKS};

const MAX_LIVE_JOBS: u64 = if cfg!(test) { 50 } else { 20_000 };
/// Room for two jobs of the largest size.
const MAX_LIVE_TASKS: u64 = 2 * MAX_JOB_TASKS;
const MAX_LIVE_BYTES: u64 = 2 << 30;

/// The users that have a live job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Quotas(BTreeMap<Arc<str>, Used>);

/// A job's tasks count until the job ends, since its tree is held until then.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Used {
    jobs: u64,
    tasks: u64,
    size_bytes: u64,
}

impl Quotas {
    pub(crate) fn open(&mut self, job: &Job) {
        self.0.entry(job.user.clone()).or_default().jobs += 1;
        self.add(&job.user, job.counts.tasks, job.size_bytes);
    }

    pub(crate) fn add(&mut self, user: &str, tasks: u64, size_bytes: u64) {
        let Some(used) = self.0.get_mut(user) else { return };
        used.tasks += tasks;
        used.size_bytes += size_bytes;
    }

    pub(crate) fn close(&mut self, job: &Job) {
        let Some(used) = self.0.get_mut(&job.user) else { return };
        used.jobs -= 1;
        used.tasks -= job.counts.tasks;
        used.size_bytes -= job.size_bytes;
        if used.jobs == 0 {
            self.0.remove(&job.user);
        }
    }

    /// Whether the user may have another task, and `more_jobs` with it.
    pub(crate) fn check(&self, user: &str, more_jobs: u64) -> Result<(), Refusal> {
        let used = self.0.get(user).copied().unwrap_or_default();
        let limit = if used.jobs + more_jobs > MAX_LIVE_JOBS {
            format!("{MAX_LIVE_JOBS} live jobs")
        } else if used.tasks >= MAX_LIVE_TASKS || used.size_bytes >= MAX_LIVE_BYTES {
            format!("{MAX_LIVE_TASKS} tasks or {MAX_LIVE_BYTES} bytes in live jobs")
        } else {
            return Ok(());
        };
        Err(Refusal::TooMuchLiveWork { limit })
    }
}

impl Ledger {
    /// How many jobs have not ended.
    pub fn live_job_count(&self) -> u64 {
        self.live_jobs.len() as u64
    }

    /// How many of them are this user's.
    pub fn live_job_count_of(&self, user: &str) -> u64 {
        self.quotas.0.get(user).map_or(0, |used| used.jobs)
    }

    /// How many tasks they have. This goes through every user.
    pub fn live_task_count(&self) -> u64 {
        self.quotas.0.values().map(|used| used.tasks).sum()
    }

    /// Why a new job would be refused now, if it would.
    pub fn check_submission(&self, job: &Submission) -> Result<(), Refusal> {
        self.roster.check_eligible(&job.spec.options)?;
        self.quotas.check(&job.user, 1)
    }
}
