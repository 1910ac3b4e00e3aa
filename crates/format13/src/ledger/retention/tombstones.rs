//! Remembers ids that must start no job, for as long as a finished job is kept.

use crate::types::JobId;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
/// Past this many, a user's oldest are forgotten. Each takes about 150 bytes.
const MAX_PER_USER: usize = 50_000;

/// The most that one command removes.
const REMOVE_STEP: usize = 4_096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tombstones {
    next_sequence: u64,
    /// The job that each id stood for.
    #[serde(deserialize_with = "crate::types::decode_map")]
    jobs: OrdMap<JobId, JobId>,
    #[serde(deserialize_with = "crate::types::decode_map")]
    by_sequence: OrdMap<u64, Tombstone>,
    #[serde(deserialize_with = "crate::types::decode_map")]
    by_user: OrdMap<Arc<str>, OrdSet<u64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tombstone {
    job: JobId,
    user: Arc<str>,
    added_at: Duration,
}

impl Tombstones {
    pub(super) fn add(&mut self, job: JobId, meant: JobId, user: Arc<str>, added_at: Duration) {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.jobs.insert(job, meant);
        self.by_sequence.insert(sequence, Tombstone { job, user: user.clone(), added_at });
        let theirs = self.by_user.entry(user).or_default();
        theirs.insert(sequence);
        if let Some(&oldest) = theirs.get_min().filter(|_| theirs.len() > MAX_PER_USER) {
            self.remove(oldest);
        }
    }

    pub(super) fn get(&self, job: JobId) -> Option<JobId> {
        self.jobs.get(&job).copied()
    }

    /// Returns the ids that it removed, each with the job that it stood for and its user.
    pub(super) fn remove_through(&mut self, time: Duration) -> Vec<(JobId, JobId, Arc<str>)> {
        let due = self.by_sequence.iter().take_while(|(_, it)| it.added_at <= time);
        let due = Vec::from_iter(due.take(REMOVE_STEP).map(|(&sequence, _)| sequence));
        due.into_iter().filter_map(|sequence| self.remove(sequence)).collect()
    }

    fn remove(&mut self, sequence: u64) -> Option<(JobId, JobId, Arc<str>)> {
        let Tombstone { job, user, .. } = self.by_sequence.remove(&sequence)?;
        let meant = self.jobs.remove(&job);
        let theirs = self.by_user.get_mut(&user)?;
        theirs.remove(&sequence);
        if theirs.is_empty() {
            self.by_user.remove(&user);
        }
        Some((job, meant?, user))
    }
}
