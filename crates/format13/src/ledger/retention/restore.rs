//! Takes in pinned jobs from a backup. They arrive in a segment, and are never in the ledger whole.

use super::{ArchivedJob, SegmentBlob};
use crate::ledger::Ledger;
use crate::protocol::PinChange;
use crate::types::{JobId, JobKey, Receipt};
use serde::{Deserialize, Serialize};
use std::time::Duration;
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
    /// Pins each job, and first adds it unless the shard has it or remembers that it has gone.
    pub(crate) fn restore(&mut self, Restoration { jobs, file, receipts }: Restoration) {
        if !self.roster.accepts_receipts(&receipts) || self.archive().is_out_of_numbers() {
            return;
        }
        let is_new = |id: JobId| !self.has_job(id) && self.gone(id).is_none();
        let new = Vec::from_iter(jobs.iter().filter(|it| is_new(it.job.id)));
        for RestoredJob { job, key, .. } in &new {
            if let Some(key) = key.filter(|&key| self.find_job(job.id, Some(key)).is_none()) {
                self.keys.insert(key, job.id);
            }
        }
        let new = Vec::from_iter(new.into_iter().map(|it| it.job.clone()));
        self.retention.archive.add(&new, None, file, self.retention.clock);
        for RestoredJob { job, pinned_for, .. } in jobs {
            self.change_pin(job.id, job.user, PinChange::Keep(pinned_for));
        }
    }
}
