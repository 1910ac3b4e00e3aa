//! Moves attempts that are stranded on a crowded node (`worker/slots/crowding.rs`) to a slot elsewhere.
//!
//! A guest's memory never leaves its node, so the task starts again. Only leaves move: a parent needs
//! its slot for moments, and gets turns where it is.

use std::mem;

use kiln_ledger::Ledger;

use crate::{Decision, Placement, Scheduler, WaitingTask, tasks::find};

impl Scheduler {
    /// Call this once the waiting tasks have been placed, so that it uses only slots which none of them wants.
    pub(crate) fn move_stranded(&mut self, ledger: &Ledger, out: &mut Vec<Decision>) {
        for (from, attempt) in mem::take(&mut self.stranded) {
            let id = attempt.task;
            let Some((job, task)) = find(ledger, id) else { continue };
            let &[live] = task.live() else { continue };
            // A suspect's trial, or memory that it has had to wait for, would have to be won again.
            let must_stay =
                task.has_children() || task.is_suspect() || task.reserved_memory_bytes() > 0;
            if (live.number, live.node.id) != (attempt.number, from)
                || must_stay
                || self.is_pending(id)
            {
                continue;
            }
            let Placement { farm, shares, .. } = &mut self.placement;
            let (waiting, rank) =
                (WaitingTask::from_ledger(id, job, task), shares.share_rank(&job.user, id.job));
            let Some(to) = farm.reserve_elsewhere(&waiting, &rank, from) else { continue };
            tracing::debug!(%attempt, "moving an attempt that waits for a slot");
            let slots = farm.slots_for(to.id, waiting.cores);
            farm.hold_extra_cores(to.id, id, slots - 1);
            shares.charge(&job.user, id, to.id, slots);
            out.push(Decision::Release { node: live.node, attempts: vec![attempt] });
            self.begin_assigning(vec![(id, to)], out);
        }
    }
}
