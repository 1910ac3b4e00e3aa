//! Finds the attempts that wait here while they could run elsewhere.
//!
//! A node has more attempts than slots once one has been preempted, or a parent has woken. An attempt that
//! moves loses its work, so it waits until that has cost about as much. It is then *stranded*, and its leader
//! moves it if there is a better place (`scheduler/moves.rs`).

use std::time::Duration;

use kiln_types::{AttemptId, Phase};

use super::{Slots, time_slicing::TIME_SLICE};

/// An attempt waits for this long, besides the time for which it has computed.
const LEAST_WAIT_TO_MOVE: Duration = Duration::from_millis(250);
/// A wait is over once the attempt has had a slot for this long, which is more than a time slice or a turn. Waits
/// that are over do not add up. A long task that is often suspended for a moment would otherwise be moved in the
/// end, and lose all its work to save one more moment.
pub(super) const WAIT_IS_OVER_AFTER: Duration = Duration::from_millis(500);

impl Slots {
    /// The attempts that have lost their slots, and have waited for so long that they should start again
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
            // Two that share a slot in time slices compute for as long as they wait, and would never part.
            let part = if self.share_rank(*id).is_modest { 2 } else { 1 };
            let limit = LEAST_WAIT_TO_MOVE + entry.time_in(Phase::Computing) / part;
            (entry.has_held || entry.was_promised_slot)
                && entry.time_in(Phase::Queueing) > entry.forgiven_wait + limit
        })
    }
}
