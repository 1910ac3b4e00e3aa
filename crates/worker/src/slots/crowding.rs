//! Keeps attempts from waiting here while they could run elsewhere.
//!
//! Leaders act on reports that may be a second old, and two of them may fill one slot. So a node can have
//! more attempts than slots while other nodes are idle. The rule is that an attempt waits for a slot only
//! until that has cost about as much as moving would:
//!
//! - A new attempt loses nothing by moving. It is handed back as it arrives, unless a slot is likely to
//!   come free before another node could start it.
//! - One that has begun would lose its work. Once it has waited for a part of that time it is *stranded*,
//!   and its leader moves it if there is a better place (`scheduler/moves.rs`).

use std::time::Duration;

use kiln_protocol::session::FairShareRank;
use kiln_types::{AttemptId, Phase};

use super::{Slots, time_slicing::TIME_SLICE};

/// An attempt that has begun waits for this long, besides half the time for which it has computed.
/// With a whole, two attempts that share a slot in time slices would never part.
const LEAST_WAIT_TO_MOVE: Duration = Duration::from_millis(250);

impl Slots {
    /// Whether a new attempt of this rank would soon have a slot. Two users who are both modest can have a
    /// slot each, so one suspends the other only if its leader `may_suspend_modest`.
    pub(crate) fn has_place_for(&self, rank: &FairShareRank, may_suspend_modest: bool) -> bool {
        if self.free() > 0 || self.queue_depth.is_worth_queueing() {
            return true;
        }
        let may_suspend = |(victim, _): (FairShareRank, u32)| {
            rank.preempts(&victim) && (may_suspend_modest || !victim.is_modest)
        };
        // A parent that has woken for one of its children will soon wait for the next.
        let present = self.holders.keys().chain(&self.fetching);
        let parent_count = present.filter(|id| self.entries[id].is_parent).count();
        self.free() + parent_count as i32 > 0 || self.load(0).heaviest.is_some_and(may_suspend)
    }

    /// The attempts that have begun, and have waited for a slot for so long that they should start again
    /// elsewhere.
    pub(crate) fn stranded(&self) -> impl Iterator<Item = AttemptId> {
        let queued = self.queued_jobs.iter().flat_map(|job| self.jobs[job].queue.values());
        // One that shares a slot in time slices may hold it whenever this is asked.
        let in_slices = self.holders.iter().filter(|&(&id, since)| {
            self.share_rank(id).is_modest
                && since.elapsed() < 2 * TIME_SLICE
                && !self.queued_jobs.is_empty()
        });
        queued.map(|&(id, _)| id).chain(in_slices.map(|(&id, _)| id)).filter(|id| {
            let entry = &self.entries[id];
            let limit = LEAST_WAIT_TO_MOVE + entry.time_in(Phase::Computing) / 2;
            entry.has_held && entry.time_in(Phase::Queueing) > limit
        })
    }
}
