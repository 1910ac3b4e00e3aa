//! Shares slots in time slices among *modest* users (see [`FairShareRank`]) when a node is a slot
//! or two short.
//!
//! A node runs short when a parent wakes, or two shards fill the same slot, and no heavy user has a
//! slot there to give up. By rank alone, the busiest of the modest users would then stall for
//! seconds, although they are within their share. Time slicing spreads the delay over all of them.

use std::time::Duration;

use kiln_types::AttemptId;

use super::{FairShareRank, Slots, entry::QueueReason};
use crate::signal::SlotHold;

pub(super) const TIME_SLICE: Duration = Duration::from_millis(40);

impl Slots {
    /// Asks the holders whose time slice is over to yield.
    pub(crate) fn end_time_slices(&self) {
        let yielding_count = self.holders.len() - self.preemptible().count();
        let started = self.modest_waiters().filter(|&(reason, _)| reason != QueueReason::Fresh);
        for (_, waiter) in started.skip(yielding_count).take_while(|_| self.is_time_slicing()) {
            let peers = self.preemptible().filter(|&(holder, since)| {
                since.elapsed() > TIME_SLICE
                    && are_peers(self.share_rank(waiter), self.share_rank(holder))
            });
            if let Some((holder, _)) = peers.min_by_key(|&(_, since)| since) {
                self.entries[&holder].signal.set_hold(SlotHold::YieldRequested);
            }
        }
    }

    /// Whether few enough modest attempts are queued for time slicing to apply. With more, rank
    /// decides as usual, so nobody can use time slices to take more than about half of a lighter
    /// user's time.
    pub(super) fn is_time_slicing(&self) -> bool {
        let empty_slots = self.count - self.holders.len();
        self.modest_waiters().nth(empty_slots + self.count.div_ceil(2)).is_none()
    }

    fn modest_waiters(&self) -> impl Iterator<Item = (QueueReason, AttemptId)> {
        let jobs = self.queued_jobs.iter().map(|job| &self.jobs[job]);
        let queues = jobs.filter(|job| job.share_rank.is_modest).flat_map(|job| &job.queue);
        queues.map(|(key, &(id, _))| (key.reason, id))
    }

    /// Among the jobs that share time slices with `first`, the queued attempt that requested a slot
    /// earliest.
    ///
    /// This compares request numbers, not times. Otherwise a holder that had just yielded could tie
    /// with the attempt that it yielded to, get the slot straight back, and spin.
    pub(super) fn next_in_rotation(&self, first: AttemptId) -> Option<AttemptId> {
        let jobs =
            self.is_time_slicing().then_some(&self.queued_jobs)?.iter().map(|id| &self.jobs[id]);
        let peers = jobs.filter(|job| are_peers(self.share_rank(first), job.share_rank));
        let heads = peers.filter_map(|job| job.queue.first_key_value());
        heads.min_by_key(|(key, _)| key.number).map(|(_, &(id, _))| id)
    }
}

/// Whether two jobs share time slices with each other.
pub(super) fn are_peers(one: FairShareRank, other: FairShareRank) -> bool {
    one.is_modest && other.is_modest && one.priority == other.priority
}
