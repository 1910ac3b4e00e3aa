//! Finished jobs are kept for a while, and within bounds: first whole, then as their result alone.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use kiln_types::JobId;
use serde::{Deserialize, Serialize};

use crate::{Job, Ledger};

/// Past this many tasks in finished jobs, the oldest keep only their root.
const MAX_RETAINED_TASKS: u64 = if cfg!(test) { 2_000 } else { 200_000 };
/// The same, for what their specs and results weigh.
const MAX_RETAINED_BYTES: u64 = 1 << 30;
/// Past this many finished jobs, the oldest are forgotten.
const MAX_RETAINED_JOBS: usize = if cfg!(test) { 10 } else { 200_000 };

/// The finished jobs, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Retention {
    trimmed: VecDeque<JobId>,
    /// Each with its count of tasks, and its weight.
    whole: VecDeque<(JobId, u64, u64)>,
    whole_tasks: u64,
    whole_bytes: u64,
    forgotten: u64,
}

impl Retention {
    pub(crate) fn retain(&mut self, id: JobId, job: &Job) {
        self.whole.push_back((id, job.counts.tasks, job.size_bytes));
        self.whole_bytes += job.size_bytes;
        self.whole_tasks += job.counts.tasks;
    }

    pub(crate) fn enforce(&mut self, jobs: &mut BTreeMap<JobId, Arc<Job>>) {
        // The latest job stays whole whatever its size, since its owner may want to look into it.
        while (self.whole_tasks > MAX_RETAINED_TASKS || self.whole_bytes > MAX_RETAINED_BYTES)
            && self.whole.len() > 1
        {
            self.trim_oldest(jobs);
        }
        while self.len() > MAX_RETAINED_JOBS {
            self.forget_oldest(jobs);
        }
    }

    fn len(&self) -> usize {
        self.trimmed.len() + self.whole.len()
    }

    fn trim_oldest(&mut self, jobs: &mut BTreeMap<JobId, Arc<Job>>) {
        let Some((id, tasks, size_bytes)) = self.whole.pop_front() else { return };
        self.whole_tasks -= tasks;
        self.whole_bytes -= size_bytes;
        self.trimmed.push_back(id);
        let Some(job) = jobs.get_mut(&id).map(Arc::make_mut) else { return };
        job.tasks.truncate(1);
        job.tasks.shrink_to_fit();
        job.tasks[0].children = Vec::new();
    }

    fn forget_oldest(&mut self, jobs: &mut BTreeMap<JobId, Arc<Job>>) {
        if self.trimmed.is_empty() {
            self.trim_oldest(jobs);
        }
        if let Some(id) = self.trimmed.pop_front() {
            jobs.remove(&id);
            self.forgotten += 1;
        }
    }
}

impl Ledger {
    /// How many jobs have ever finished here. The leader notes this against its own clock, and
    /// later expires the jobs that it counted.
    pub fn finished_jobs(&self) -> u64 {
        self.retention.forgotten + self.retention.len() as u64
    }

    /// The finished jobs that are retained, newest first, leaving out the newest `skipped`.
    pub fn retained_jobs(&self, skipped: usize) -> impl Iterator<Item = JobId> {
        let Retention { trimmed, whole, .. } = &self.retention;
        let at = |i: usize| trimmed.get(i).copied().unwrap_or_else(|| whole[i - trimmed.len()].0);
        (0..self.retention.len().saturating_sub(skipped)).rev().map(at)
    }

    pub(crate) fn expire(&mut self, finished_before: u64) {
        while self.retention.forgotten < finished_before && self.retention.len() > 0 {
            self.retention.forget_oldest(&mut self.jobs);
        }
    }
}
