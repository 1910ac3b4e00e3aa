//! The finished jobs that have yet to be archived, and how they are grouped into segments.
//!
//! A busy user's jobs get segments of their own, which count against that user's limits. The others share
//! one, since a segment for each of thousands of users would cost nearly as much as one for each job.

use crate::ledger::{Job, JobPins};
use crate::types::JobId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
/// A user reaches this only if their jobs cannot be archived, as when they are over their storage quota.
const MAX_USER_BYTES: u64 = 2 << 30;

/// Past this total, only users who have less than [`FEW_BYTES`] may submit.
const MAX_SHARD_BYTES: u64 = 4 * MAX_USER_BYTES;

const FEW_BYTES: u64 = MAX_USER_BYTES / 256;

/// A batch ends at either of these. The first keeps its command's pause to a few milliseconds.
const BATCH_JOBS: usize = 1_024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RecentJobs {
    /// Each job that finishes takes the next number.
    next_sequence: u64,
    #[serde(deserialize_with = "crate::types::decode_map")]
    sequences: OrdMap<JobId, u64>,
    #[serde(deserialize_with = "crate::types::decode_map")]
    by_sequence: OrdMap<u64, JobId>,
    #[serde(deserialize_with = "crate::types::decode_map")]
    accounts: OrdMap<Arc<str>, UserRecentJobs>,
    total_bytes: u64,
    /// The jobs below each of these numbers had finished by that time on the retention clock.
    #[serde(deserialize_with = "crate::types::decode_map")]
    finished_by: OrdMap<u64, Duration>,
    /// The next number when the clock was last read.
    undated_from: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct UserRecentJobs {
    weight_bytes: u64,
    #[serde(deserialize_with = "crate::types::decode_map")]
    by_sequence: OrdMap<u64, JobId>,
}

impl RecentJobs {
    pub(crate) fn add(&mut self, id: JobId, job: &Job) {
        let account = self.accounts.entry(job.user.clone()).or_default();
        account.weight_bytes += job.weight_bytes();
        account.by_sequence.insert(self.next_sequence, id);
        self.by_sequence.insert(self.next_sequence, id);
        self.sequences.insert(id, self.next_sequence);
        self.total_bytes += job.weight_bytes();
        self.next_sequence += 1;
    }

    /// Returns `None` if the job is not recent. A finished job never changes, so its weight is the
    /// same as when it was added.
    pub(super) fn remove(&mut self, id: JobId, job: &Job) -> Option<()> {
        let sequence = self.sequences.remove(&id)?;
        self.by_sequence.remove(&sequence);
        self.total_bytes -= job.weight_bytes();
        let account = self.accounts.get_mut(&job.user)?;
        account.weight_bytes -= job.weight_bytes();
        account.by_sequence.remove(&sequence);
        if account.by_sequence.is_empty() {
            self.accounts.remove(&job.user);
        }
        Some(())
    }

    /// Dates the jobs that had finished at the last call. Later ones may have finished after `now`,
    /// while its command was on its way.
    pub(super) fn note_time(&mut self, now: Duration) {
        let below = std::mem::replace(&mut self.undated_from, self.next_sequence);
        self.finished_by.entry(below).or_insert(now);
        let oldest = self.by_sequence.get_min().map_or(self.next_sequence, |it| it.0);
        while let Some(&(below, _)) = self.finished_by.get_min().filter(|it| it.0 <= oldest) {
            self.finished_by.remove(&below);
        }
    }

    /// The oldest of the jobs that had finished by `time`, and are not pinned.
    pub(super) fn finished_through(&self, time: Duration, pins: &JobPins) -> Vec<JobId> {
        let dates = self.finished_by.iter().take_while(|(_, at)| **at <= time);
        let below = dates.last().map_or(0, |(&below, _)| below);
        let finished = self.by_sequence.range(..below).map(|(_, &id)| id);
        finished.filter(|&id| !pins.has(id)).take(BATCH_JOBS).collect()
    }

    pub(crate) fn weight_bytes(&self, user: &str) -> u64 {
        self.accounts.get(user).map_or(0, |account| account.weight_bytes)
    }

    pub(super) fn limit_reached(&self, user: &str) -> Option<String> {
        let (limit_bytes, whose) = match self.weight_bytes(user) {
            MAX_USER_BYTES.. => (MAX_USER_BYTES, "a user's"),
            FEW_BYTES.. if self.total_bytes >= MAX_SHARD_BYTES => (MAX_SHARD_BYTES, "all users'"),
            _ => return None,
        };
        Some(format!("{limit_bytes} bytes of {whose} finished jobs that wait to be stored"))
    }
}
