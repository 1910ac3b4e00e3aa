//! A small finished job is *sealed*: kept encoded, and decoded for whoever asks about it.
//!
//! That is one allocation instead of dozens, and a snapshot has only to copy it.
//! No command can change a finished job, so the rules never look here.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use kiln_types::JobId;
use serde::{Deserialize, Serialize};

use crate::{Job, Jobs, Ledger};

/// A larger job would take too long to decode for each question about one of its tasks.
const MAX_TASKS: usize = 32;
const MAX_BYTES: usize = 32 << 10;

/// A job is either here or in the ledger's [`Jobs`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sealed(imbl::OrdMap<JobId, Bytes>);

fn decode(encoded: &Bytes) -> Job {
    postcard::from_bytes(encoded).expect("it was encoded here, and a snapshot has a checksum")
}

impl Sealed {
    /// Takes the job out of `jobs`, if it is there and is small.
    pub(crate) fn seal(&mut self, jobs: &mut Jobs, id: JobId) {
        let is_small = |job: &&Arc<Job>| job.tasks.len() + job.kept.len() <= MAX_TASKS;
        let Some(job) = jobs.get(&id).filter(is_small) else { return };
        if let Ok(encoded) = postcard::to_slice(job, &mut [0; MAX_BYTES]) {
            self.0.insert(id, Bytes::copy_from_slice(encoded));
            jobs.remove(&id);
        }
    }

    /// Puts the job back in `jobs`, unless it is there.
    pub(crate) fn unseal<'a>(&mut self, jobs: &'a mut Jobs, id: JobId) -> &'a mut Job {
        jobs.extend(self.0.remove(&id).map(|encoded| (id, Arc::new(decode(&encoded)))));
        Arc::make_mut(&mut jobs[&id])
    }
}

impl Ledger {
    /// Whether a job is live or retained.
    pub fn has_job(&self, id: JobId) -> bool {
        self.jobs.contains_key(&id) || self.retention.sealed.0.contains_key(&id)
    }

    /// A job that is live or retained, even if it has been sealed.
    pub fn recall(&self, id: JobId) -> Option<Cow<'_, Job>> {
        let sealed = || self.retention.sealed.0.get(&id).map(decode).map(Cow::Owned);
        self.job(id).map(Cow::Borrowed).or_else(sealed)
    }

    /// Every job that is live or retained, in order of id from `first` on.
    pub fn recall_from(&self, first: JobId) -> impl Iterator<Item = (JobId, Cow<'_, Job>)> {
        let mut plain = self.jobs.range(first..).peekable();
        let mut sealed = self.retention.sealed.0.range(first..).peekable();
        std::iter::from_fn(move || {
            match plain.next_if(|(id, _)| sealed.peek().is_none_or(|(other, _)| id < other)) {
                Some((&id, job)) => Some((id, Cow::Borrowed(&**job))),
                None => sealed.next().map(|(&id, encoded)| (id, Cow::Owned(decode(encoded)))),
            }
        })
    }
}
