//! Remembers the ids of deleted jobs, for as long as a finished job is kept.

use std::{sync::Arc, time::Duration};

use imbl::{OrdMap, OrdSet};
use kiln_types::JobId;
use serde::{Deserialize, Serialize};

/// Past this many, a user's oldest are forgotten. Each takes about 150 bytes.
const MAX_PER_USER: usize = if cfg!(test) { 20 } else { 50_000 };
/// The most that one command removes.
const REMOVE_STEP: usize = 4_096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tombstones {
    next_sequence: u64,
    jobs: OrdSet<JobId>,
    #[serde(deserialize_with = "kiln_types::decode_map")]
    by_sequence: OrdMap<u64, Tombstone>,
    #[serde(deserialize_with = "kiln_types::decode_map")]
    by_user: OrdMap<Arc<str>, OrdSet<u64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tombstone {
    job: JobId,
    user: Arc<str>,
    deleted_at: Duration,
}

impl Tombstones {
    pub(super) fn add(&mut self, job: JobId, user: Arc<str>, deleted_at: Duration) {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.jobs.insert(job);
        self.by_sequence.insert(sequence, Tombstone { job, user: user.clone(), deleted_at });
        let theirs = self.by_user.entry(user).or_default();
        theirs.insert(sequence);
        if let Some(&oldest) = theirs.get_min().filter(|_| theirs.len() > MAX_PER_USER) {
            self.remove(oldest);
        }
    }

    pub(super) fn contains(&self, job: JobId) -> bool {
        self.jobs.contains(&job)
    }

    pub(super) fn remove_through(&mut self, time: Duration) {
        let due = self.by_sequence.iter().take_while(|(_, it)| it.deleted_at <= time);
        for sequence in Vec::from_iter(due.take(REMOVE_STEP).map(|(&sequence, _)| sequence)) {
            self.remove(sequence);
        }
    }

    fn remove(&mut self, sequence: u64) {
        let Some(Tombstone { job, user, .. }) = self.by_sequence.remove(&sequence) else { return };
        self.jobs.remove(&job);
        let Some(theirs) = self.by_user.get_mut(&user) else { return };
        theirs.remove(&sequence);
        if theirs.is_empty() {
            self.by_user.remove(&user);
        }
    }
}
