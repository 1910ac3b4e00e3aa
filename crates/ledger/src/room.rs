//! What jobs take of the replicas' disks, from their submit until they are archived. A replica that
//! cannot write its log stops, so work that would not fit is refused or ended.
//!
//! When room is short it is always those who have the most who give way, whoever came first.

use std::{collections::BTreeMap, sync::Arc};

use kiln_types::{Failure, JobId, Refusal};
use serde::{Deserialize, Serialize};

use crate::Ledger;

/// About what a task takes in a snapshot with one attempt, besides its spec and outcome.
pub(crate) const TASK_BYTES: u64 = 384;
/// The same, for the record of each further attempt.
pub(crate) const ATTEMPT_BYTES: u64 = 64;
/// Disks that are nearly full of something else must not stop ordinary builds.
const LEAST_ROOM_BYTES: u64 = 64 << 20;
/// A user who has less than this is never refused.
const FEW_BYTES: u64 = 1 << 20;
/// Looking for a job to end takes a pass over all of them, so it is done only after this much growth.
const REVIEW_EVERY_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Room {
    /// As a leader last measured it.
    measured_bytes: Option<u64>,
    by_job: BTreeMap<JobId, u64>,
    by_user: BTreeMap<Arc<str>, u64>,
    total_bytes: u64,
    unreviewed_bytes: u64,
}

impl Room {
    pub(crate) fn measured_bytes(&self) -> Option<u64> {
        self.measured_bytes
    }

    pub(crate) fn resize(&mut self, size_bytes: u64) {
        (self.measured_bytes, self.unreviewed_bytes) = (Some(size_bytes), REVIEW_EVERY_BYTES);
    }

    pub(crate) fn take(&mut self, user: &Arc<str>, job: JobId, size_bytes: u64) {
        *self.by_job.entry(job).or_default() += size_bytes;
        *self.by_user.entry(user.clone()).or_default() += size_bytes;
        self.total_bytes += size_bytes;
        self.unreviewed_bytes = self.unreviewed_bytes.saturating_add(size_bytes);
    }

    pub(crate) fn give_back(&mut self, user: &str, job: JobId) {
        let Some(used_bytes) = self.by_user.get_mut(user) else { return };
        let freed_bytes = self.by_job.remove(&job).unwrap_or(0);
        *used_bytes -= freed_bytes;
        self.total_bytes -= freed_bytes;
        if *used_bytes == 0 {
            self.by_user.remove(user);
        }
    }

    /// Whether it counts exactly these jobs.
    #[cfg(test)]
    pub(crate) fn counts<'a>(&self, jobs: impl Iterator<Item = &'a JobId>) -> bool {
        self.by_job.keys().eq(jobs) && self.total_bytes == self.by_job.values().sum::<u64>()
    }

    /// A user may add tasks until they have seven eighths of the room. Once all of it is taken, only
    /// those may who have under half as much as the largest user.
    pub(crate) fn check_task(&self, user: &str) -> Result<(), Refusal> {
        self.check(user, |size_bytes| match self.total_bytes < size_bytes {
            true => size_bytes / 8 * 7,
            false => (self.by_user.values().max().unwrap_or(&0) / 2).min(size_bytes / 8 * 7),
        })
    }

    /// Their tasks' results may take them to the whole of it.
    pub(crate) fn check_result(&self, user: &str) -> Result<(), Refusal> {
        self.check(user, |size_bytes| size_bytes)
    }

    fn check(&self, user: &str, share: impl Fn(u64) -> u64) -> Result<(), Refusal> {
        let limit_bytes = share(self.size_bytes()).max(FEW_BYTES);
        match self.by_user.get(user) < Some(&limit_bytes) {
            true => Ok(()),
            false => Err(refusal(limit_bytes)),
        }
    }

    fn size_bytes(&self) -> u64 {
        self.measured_bytes.map_or(u64::MAX, |it| it.max(LEAST_ROOM_BYTES))
    }
}

fn refusal(limit_bytes: u64) -> Refusal {
    let limit = format!(
        "{limit_bytes} bytes in jobs that are live or have only just ended, which is what the \
         disks of the shard's replicas have room for, beside other users' jobs"
    );
    Refusal::TooMuchLiveWork { limit }
}

impl Ledger {
    /// If the live jobs alone take all the room, fails the largest job of the user who has the most.
    /// Jobs that have ended are left out, since they will soon be archived.
    pub(crate) fn make_room(&mut self) {
        let (size_bytes, room) = (self.room.size_bytes(), &mut self.room);
        if room.total_bytes < size_bytes || room.unreviewed_bytes < REVIEW_EVERY_BYTES {
            return;
        }
        room.unreviewed_bytes = 0;
        let mut users = BTreeMap::<&str, (u64, Option<(u64, JobId)>)>::new();
        for (&id, &job_bytes) in self.room.by_job.iter().filter(|(id, _)| !self.is_ending(**id)) {
            if let Some(job) = self.job(id).filter(|job| job.outcome().is_none()) {
                let (used_bytes, largest) = users.entry(&job.user).or_default();
                *used_bytes += job_bytes;
                *largest = Some((job_bytes, id)).max(*largest);
            }
        }
        let live_bytes: u64 = users.values().map(|&(used_bytes, _)| used_bytes).sum();
        if let Some((used_bytes, Some((_, job)))) = users.into_values().max()
            && live_bytes >= size_bytes
        {
            let left_bytes = size_bytes.saturating_sub(live_bytes - used_bytes);
            self.end(job.root(), Failure::from(refusal(left_bytes)).into());
        }
    }
}
