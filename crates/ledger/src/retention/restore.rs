//! Takes in pinned jobs from a backup. They arrive in a segment, and are never in the ledger whole.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiln_protocol::job_pins::PinChange;
use kiln_types::{JobId, JobKey, Object, Outcome, Receipt};
use serde::{Deserialize, Serialize};

use super::{ArchivedJob, SegmentBlob};
use crate::{Job, Ledger, TaskState};

/// Says that some jobs from a backup have been written to the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restoration {
    /// The jobs.
    pub jobs: Vec<RestoredJob>,
    /// Where they are.
    pub file: SegmentBlob,
    /// Who has stored the file.
    pub receipts: Vec<Receipt>,
}

/// One job of a [`Restoration`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoredJob {
    /// What the archive needs to know of it.
    pub job: ArchivedJob,
    /// The key that it was submitted under, if a submit with that key would come to this shard.
    pub key: Option<JobKey>,
    /// How long to pin it for, unless that is until it is unpinned.
    pub pinned_for: Option<Duration>,
}

impl Ledger {
    /// Adds and pins each job, unless the shard remembers that it has gone. A finished job that the
    /// shard has moves to the new segment, since its old record may be lost, or lead to lost packs.
    pub(crate) fn restore(&mut self, Restoration { jobs, file, receipts }: Restoration) {
        if !self.roster.accepts_receipts(&receipts) || self.archive().is_out_of_numbers() {
            return;
        }
        let (mut taken, mut seen) = (Vec::new(), BTreeSet::new());
        for RestoredJob { job, key, .. } in jobs.iter().filter(|it| seen.insert(it.job.id)) {
            let was_here = self.release(job.id).is_some() || self.retention.archive.remove(job.id);
            if was_here || !self.has_job(job.id) && self.gone(job.id).is_none() {
                if let Some(key) = key.filter(|&key| self.find_job(job.id, Some(key)).is_none()) {
                    self.keys.insert(key, job.id);
                }
                taken.push(job.clone());
            }
        }
        self.retention.archive.add(&taken, None, file, self.retention.clock);
        for RestoredJob { job, pinned_for, .. } in jobs {
            self.change_pin(job.id, job.user, PinChange::Keep(pinned_for));
        }
    }

    /// The job in another shard that a submit with this id and key must go to, unless that has gone.
    pub fn moved_job(&self, id: JobId, key: Option<JobKey>) -> Option<JobId> {
        self.retention.moved_keys.get(&key?).copied().filter(|_| self.find_job(id, key).is_none())
    }

    pub(crate) fn move_keys(&mut self, keys: Vec<(JobKey, JobId)>) {
        self.retention.moved_keys.extend(keys);
    }

    pub(crate) fn free_key(&mut self, key: JobKey, job: JobId) {
        if self.retention.moved_keys.get(&key) == Some(&job) {
            self.retention.moved_keys.remove(&key);
        }
    }
}

impl Job {
    /// The hash of the key that it was submitted under.
    pub fn key(&self) -> Option<JobKey> {
        self.key
    }

    /// Shows `change` every object that a finished job refers to. This is for a copy of the job.
    pub fn change_objects(&mut self, mut change: impl FnMut(&mut Object)) {
        self.published.values_mut().for_each(&mut change);
        self.tasks.rebuild(|id, task| {
            Arc::make_mut(&mut task.spec).objects_mut().for_each(&mut change);
            if let TaskState::Ended(Outcome::Succeeded(result)) = &mut task.state {
                Arc::make_mut(result).objects.iter_mut().for_each(&mut change);
            }
            let retried = task.history.attempts.iter_mut().filter_map(|it| it.log.as_deref_mut());
            task.log.as_deref_mut().into_iter().chain(retried).for_each(&mut change);
            Some(id)
        });
    }
}
