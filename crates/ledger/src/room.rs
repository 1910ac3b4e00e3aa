//! What jobs take of the replicas' disks, from their submit until they are archived. A replica that
//! cannot write its log stops, so work that would not fit is refused.

use std::{collections::BTreeMap, sync::Arc};

use kiln_types::Refusal;
use serde::{Deserialize, Serialize};

/// About what a task takes in a snapshot, besides its spec and outcome.
const TASK_BYTES: u64 = 384;
/// Disks that are nearly full of something else must not stop ordinary builds.
const LEAST_ROOM_BYTES: u64 = 64 << 20;
/// A user who has less than this is never refused, so that others cannot shut them out.
const FEW_BYTES: u64 = 1 << 20;
/// A result up to this size is always taken, since its task is through and its job may be nearly so.
const SMALL_RESULT_BYTES: u64 = 1 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Room {
    /// As a leader last measured it.
    pub(crate) size_bytes: Option<u64>,
    by_user: BTreeMap<Arc<str>, u64>,
    total_bytes: u64,
}

impl Room {
    pub(crate) fn take(&mut self, user: &Arc<str>, tasks: u64, size_bytes: u64) {
        *self.by_user.entry(user.clone()).or_default() += size_bytes + tasks * TASK_BYTES;
        self.total_bytes += size_bytes + tasks * TASK_BYTES;
    }

    pub(crate) fn give_back(&mut self, user: &str, tasks: u64, size_bytes: u64) {
        let Some(used_bytes) = self.by_user.get_mut(user) else { return };
        let freed_bytes = (size_bytes + tasks * TASK_BYTES).min(*used_bytes);
        *used_bytes -= freed_bytes;
        self.total_bytes -= freed_bytes;
        if *used_bytes == 0 {
            self.by_user.remove(user);
        }
    }

    /// Whether it counts exactly these jobs.
    #[cfg(test)]
    pub(crate) fn counts<'a>(&self, jobs: impl Iterator<Item = &'a Arc<crate::Job>>) -> bool {
        self.total_bytes == jobs.map(|it| it.size_bytes + it.counts.tasks * TASK_BYTES).sum::<u64>()
    }

    /// A user may add tasks until they have seven eighths of what the others leave.
    pub(crate) fn check_task(&self, user: &str) -> Result<(), Refusal> {
        self.check(user, |left_bytes| left_bytes / 8 * 7)
    }

    /// Their tasks' results may then take half of the rest.
    pub(crate) fn check_result(&self, user: &str, size_bytes: u64) -> Result<(), Refusal> {
        match size_bytes <= SMALL_RESULT_BYTES {
            true => Ok(()),
            false => self.check(user, |left_bytes| left_bytes / 16 * 15),
        }
    }

    fn check(&self, user: &str, share: impl Fn(u64) -> u64) -> Result<(), Refusal> {
        let Some(size_bytes) = self.size_bytes else { return Ok(()) };
        let used_bytes = self.by_user.get(user).copied().unwrap_or(0);
        let left_bytes =
            size_bytes.max(LEAST_ROOM_BYTES).saturating_sub(self.total_bytes - used_bytes);
        let limit_bytes = share(left_bytes).max(FEW_BYTES);
        if used_bytes < limit_bytes {
            return Ok(());
        }
        let limit = format!(
            "{limit_bytes} bytes in jobs that are live or have only just ended, which is what the \
             disks of the shard's replicas have room for"
        );
        Err(Refusal::TooMuchLiveWork { limit })
    }
}
