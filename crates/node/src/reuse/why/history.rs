//! Keeps a summary of each job's cached calls in the key-value store, under its owner's name.

use kiln_kv::{Key, Kv, KvEntry};
use kiln_shard::CachedCalls;
use kiln_types::JobId;
use serde::{Serialize, de::DeserializeOwned};

use super::summary::CallSummary;
use crate::kv_values::{encode, get_decoded};

/// How many of a user's earlier jobs of one kind are looked through.
const MAX_EARLIER_JOBS: usize = 12;

#[derive(Serialize)]
enum HistoryKey<'a> {
    /// The key of a user's latest jobs of one kind, each with when it was submitted.
    Jobs { user: &'a str, kind: &'a str },
    /// The key of one job's call summaries.
    Calls(JobId),
}

impl HistoryKey<'_> {
    fn hash(&self) -> Key {
        Key(blake3::derive_key("kiln 2027-01 job history", &encode(self)))
    }

    async fn get<T: DeserializeOwned>(&self, kv: &Kv, user: &str) -> Vec<T> {
        get_decoded(kv, user, self.hash(), 0).await
    }
}

pub(super) fn entries(job: &CachedCalls, summaries: &[CallSummary]) -> [KvEntry; 2] {
    let (jobs, at) = (HistoryKey::Jobs { user: &job.user, kind: &job.kind }, job.submitted_unix_us);
    [
        KvEntry { key: HistoryKey::Calls(job.job).hash(), id: 0, value: encode(&summaries).into() },
        KvEntry { key: jobs.hash(), id: at, value: encode(&(at, job.job)).into() },
    ]
}

/// The owner's jobs of the same kind that were submitted before `job`, newest first.
pub(super) async fn earlier_jobs(kv: &Kv, job: &CachedCalls) -> Vec<JobId> {
    let key = HistoryKey::Jobs { user: &job.user, kind: &job.kind };
    let mut jobs: Vec<(u64, JobId)> = key.get(kv, &job.user).await;
    jobs.retain(|&(at, _)| at < job.submitted_unix_us);
    jobs.sort_unstable();
    jobs.into_iter().rev().take(MAX_EARLIER_JOBS).map(|(_, job)| job).collect()
}

pub(super) async fn summaries(kv: &Kv, user: &str, job: JobId) -> Vec<CallSummary> {
    HistoryKey::Calls(job).get(kv, user).await.pop().unwrap_or_default()
}
