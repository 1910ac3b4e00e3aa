//! Finished jobs are kept for a while, and within bounds. A job is first *whole*, then *trimmed* to
//! its root and the results that other tasks could reuse, then *bare* with its root alone.
//! At each of these steps it is [`Sealed`] if it is small.

use std::collections::VecDeque;

use kiln_types::{JobId, Outcome, Payload, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Job, Jobs, Ledger, Task, sealed::Sealed};

/// Past this many tasks in whole jobs, the oldest are trimmed.
const MAX_WHOLE_TASKS: u64 = if cfg!(test) { 200 } else { 200_000 };
/// The same, for what their specs and results weigh.
const MAX_WHOLE_BYTES: u64 = 1 << 30;
/// Past this many results in trimmed jobs, the oldest are made bare.
const MAX_KEPT_RESULTS: u64 = if cfg!(test) { 400 } else { 800_000 };
const MAX_KEPT_BYTES: u64 = 256 << 20;
/// Past this many finished jobs, the oldest are forgotten.
const MAX_RETAINED_JOBS: usize = if cfg!(test) { 10 } else { 200_000 };
/// The same, for what they would weigh if they were bare.
const MAX_BARE_BYTES: u64 = if cfg!(test) { 16 << 20 } else { 1 << 30 };
/// The latest this many are not sealed, since their joins are about to be answered.
const FRESH_JOBS: usize = if cfg!(test) { 2 } else { 256 };
/// A large job is trimmed over many commands, so that none holds the shard up. Each task took a
/// command to make, so this keeps pace.
const TRIM_STEP_TASKS: usize = 4;

/// The finished jobs, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Retention {
    jobs: VecDeque<JobId>,
    /// How many of the first are bare, and how many are not whole.
    bare_count: usize,
    cut_count: usize,
    /// How many of the first are no longer fresh.
    aged_count: usize,
    pub(crate) sealed: Sealed,
    /// A job counts as whole until all of it has been trimmed.
    whole_tasks: u64,
    whole_bytes: u64,
    kept_results: u64,
    kept_bytes: u64,
    bare_bytes: u64,
    forgotten: u64,
}

impl Retention {
    pub(crate) fn retain(&mut self, id: JobId, job: &Job) {
        self.jobs.push_back(id);
        self.whole_bytes += job.size_bytes;
        self.whole_tasks += job.counts.tasks;
        self.bare_bytes += job.bare_bytes();
    }

    pub(crate) fn enforce(&mut self, jobs: &mut Jobs) {
        while self.aged_count + FRESH_JOBS < self.jobs.len() {
            self.aged_count += 1;
            self.seal(jobs, self.aged_count - 1);
        }
        // The latest job stays whole whatever its size, since its owner may want to look into it.
        let has_older = |this: &Self| this.cut_count + 1 < this.jobs.len();
        while self.whole_bytes > MAX_WHOLE_BYTES && has_older(self) {
            self.trim_oldest(jobs, usize::MAX);
        }
        if self.whole_tasks > MAX_WHOLE_TASKS && has_older(self) {
            self.trim_oldest(jobs, TRIM_STEP_TASKS);
        }
        while (self.kept_results > MAX_KEPT_RESULTS || self.kept_bytes > MAX_KEPT_BYTES)
            && self.bare_count < self.cut_count
        {
            self.strip_oldest(jobs);
        }
        while self.jobs.len() > MAX_RETAINED_JOBS || self.bare_bytes > MAX_BARE_BYTES {
            self.forget_oldest(jobs);
        }
    }

    fn seal(&mut self, jobs: &mut Jobs, place: usize) {
        if place < self.aged_count {
            self.sealed.seal(jobs, self.jobs[place]);
        }
    }

    /// Takes up to `limit` tasks off the end of the oldest whole job. Parents outlast their children.
    fn trim_oldest(&mut self, jobs: &mut Jobs, limit: usize) {
        let job = self.sealed.unseal(jobs, self.jobs[self.cut_count]);
        if job.kept.capacity() == 0 {
            job.kept.reserve_exact(job.tasks.len() - 1);
        }
        for _ in 0..limit.min(job.tasks.len() - 1) {
            let Some((id, task)) = job.tasks.pop() else { break };
            let Some(result) = task.reusable_result() else { continue };
            let encoded = postcard::to_stdvec(result).expect("plain data always encodes");
            self.kept_results += 1;
            self.kept_bytes += encoded.len() as u64;
            job.kept.insert(id, encoded.into_boxed_slice().into());
        }
        if job.tasks.len() == 1 {
            job.tasks.shrink_to_fit();
            job.kept.shrink_to_fit();
            job.tasks[0].children = Vec::new();
            self.whole_tasks -= job.counts.tasks;
            self.whole_bytes -= job.size_bytes;
            self.seal(jobs, self.cut_count);
            self.cut_count += 1;
        }
    }

    fn strip_oldest(&mut self, jobs: &mut Jobs) {
        let kept = std::mem::take(&mut self.sealed.unseal(jobs, self.jobs[self.bare_count]).kept);
        self.kept_results -= kept.len() as u64;
        self.kept_bytes -= kept.values().map(|encoded| encoded.len() as u64).sum::<u64>();
        self.seal(jobs, self.bare_count);
        self.bare_count += 1;
    }

    fn forget_oldest(&mut self, jobs: &mut Jobs) {
        if self.cut_count == 0 {
            self.trim_oldest(jobs, usize::MAX);
        }
        if self.bare_count == 0 {
            self.strip_oldest(jobs);
        }
        let Some(id) = self.jobs.pop_front() else { return };
        self.bare_bytes -= self.sealed.unseal(jobs, id).bare_bytes();
        jobs.remove(&id);
        self.aged_count = self.aged_count.saturating_sub(1);
        self.bare_count -= 1;
        self.cut_count -= 1;
        self.forgotten += 1;
    }
}

impl Task {
    fn reusable_result(&self) -> Option<&Payload> {
        let Some(Outcome::Succeeded(result)) = self.outcome() else { return None };
        (self.spec.options.cache && !self.is_tainted).then_some(result)
    }
}

impl Job {
    /// The results of the tasks that have been trimmed, from the `first` on. More are only ever added
    /// at the end, until all go together.
    pub fn kept_results(&self, first: usize) -> impl Iterator<Item = Payload> {
        self.kept.values().skip(first).filter_map(|encoded| postcard::from_bytes(encoded).ok())
    }

    /// The result of a task that has been trimmed, if it may still be reused.
    pub fn kept_result(&self, id: TaskId) -> Option<Payload> {
        postcard::from_bytes(self.kept.get(&id)?).ok()
    }

    fn bare_bytes(&self) -> u64 {
        let outcome_bytes = self.outcome().map_or(0, Outcome::size_bytes);
        (self.tasks[0].spec.size_bytes() + outcome_bytes) as u64 + self.staged_bytes
    }
}

impl Ledger {
    /// How many jobs have ever finished here. The leader notes this against its own clock, and
    /// later expires the jobs that it counted.
    pub fn finished_jobs(&self) -> u64 {
        self.retention.forgotten + self.retention.jobs.len() as u64
    }

    /// How many of those have been forgotten.
    pub fn forgotten_jobs(&self) -> u64 {
        self.retention.forgotten
    }

    /// The finished jobs that are retained, newest first, leaving out the newest `skipped`.
    pub fn retained_jobs(&self, skipped: usize) -> impl Iterator<Item = JobId> {
        self.retention.jobs.iter().rev().skip(skipped).copied()
    }

    pub(crate) fn expire(&mut self, finished_before: u64) {
        while self.retention.forgotten < finished_before && !self.retention.jobs.is_empty() {
            self.retention.forget_oldest(&mut self.jobs);
        }
    }
}
