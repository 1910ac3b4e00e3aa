//! What each user's live jobs take up, so that no one user can fill a shard's memory.

use crate::ledger::{Job, Ledger, Submission, restarts::Weight, tree::MAX_JOB_TASKS};
use crate::types::{Failure, Refusal, TaskId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
const MAX_LIVE_JOBS: u64 = 20_000;

const MAX_LIVE_BYTES: u64 = 2 << 30;

/// Tasks that were accepted below [`MAX_LIVE_BYTES`] go on to add their results. This higher limit
/// bounds those too, and also counts the user's recent jobs.
const MAX_HELD_BYTES: u64 = MAX_LIVE_BYTES + (512 << 20);

/// The users that have a live job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Quotas(BTreeMap<Arc<str>, LiveUsage>);

/// The totals of one user's live jobs. A task counts until its job ends, because the whole tree
/// stays in memory until then. Those of abandoned tries do not, since a fault may have made them: `room.rs` bounds those.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct LiveUsage {
    jobs: u64,
    tasks: u64,
    size_bytes: u64,
}

impl Quotas {
    pub(crate) fn open(&mut self, job: &Job) {
        self.0.entry(job.user.clone()).or_default().jobs += 1;
        self.update(job, Weight::default());
    }

    /// Call this when the job's wanted tasks have changed, from `before`.
    pub(crate) fn update(&mut self, job: &Job, before: Weight) {
        let Some(used) = self.0.get_mut(&job.user) else { return };
        used.tasks = used.tasks + job.wanted.tasks - before.tasks;
        used.size_bytes = used.size_bytes + job.wanted.size_bytes - before.size_bytes;
    }

    pub(crate) fn close(&mut self, job: &Job) {
        let Some(used) = self.0.get_mut(&job.user) else { return };
        used.jobs -= 1;
        used.tasks -= job.wanted.tasks;
        used.size_bytes -= job.wanted.size_bytes;
        if used.jobs == 0 {
            self.0.remove(&job.user);
        }
    }

    /// Checks that the user has room for one more task and for `more_jobs` more jobs.
    pub(crate) fn check(&self, user: &str, more_jobs: u64) -> Result<(), Refusal> {
        let max_tasks = 2 * MAX_JOB_TASKS;
        let used = self.0.get(user).copied().unwrap_or_default();
        let limit = if used.jobs + more_jobs > MAX_LIVE_JOBS {
            format!("{MAX_LIVE_JOBS} live jobs")
        } else if used.tasks >= max_tasks || used.size_bytes >= MAX_LIVE_BYTES {
            format!("{max_tasks} tasks or {MAX_LIVE_BYTES} bytes in live jobs")
        } else {
            return Ok(());
        };
        Err(Refusal::TooMuchLiveWork { limit })
    }
}

impl Ledger {
    /// Charges `size_bytes` to a task, its live job and its user. Of those, `staged_bytes` count
    /// against the job's limit on names. If the user has no room, this fails the job and returns false.
    pub(crate) fn charge(&mut self, id: TaskId, size_bytes: u64, staged_bytes: u64) -> bool {
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return false };
        let live_bytes = self.quotas.0.get(&job.user).map_or(0, |used| used.size_bytes);
        if live_bytes + self.retention.recent.weight_bytes(&job.user) + size_bytes > MAX_HELD_BYTES
        {
            let limit =
                format!("{MAX_HELD_BYTES} bytes in jobs that are live or have only just ended");
            self.end(id.job.root(), Failure::from(Refusal::TooMuchLiveWork { limit }).into());
            return false;
        }
        self.room.take(&job.user, id.job, size_bytes);
        let before = job.wanted;
        job.add_weight(id, Weight { tasks: 0, size_bytes, staged_bytes });
        self.quotas.update(job, before);
        true
    }

    /// Gives back some of what [`Self::charge`] took, while the job is live.
    pub(crate) fn refund(&mut self, id: TaskId, size_bytes: u64) {
        let job = self.jobs.get_mut(&id.job).map(Arc::make_mut).expect("the job was charged");
        self.room.shrink(&job.user, id.job, size_bytes);
        let before = job.wanted;
        job.subtract_weight(id, Weight { size_bytes, ..Weight::default() });
        self.quotas.update(job, before);
    }

    /// Why a new job would be refused now, if it would.
    pub fn check_submission(&self, job: &Submission) -> Result<(), Refusal> {
        if !job.spec.options.is_for_client() {
            self.roster.check_eligible(&job.spec.options)?;
        }
        self.retention.check(&job.user)?;
        self.room.check_job(&job.user, job.size_bytes())?;
        self.quotas.check(&job.user, 1)
    }

    /// Whether a submit would make a new job now.
    pub fn would_accept(&self, job: &Submission) -> bool {
        self.find_job(job.job, job.key).is_none()
            && self.gone_for_submit(job.job).is_none()
            && self.check_submission(job).is_ok()
    }
}
