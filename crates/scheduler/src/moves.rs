//! Moves attempts that are stranded on a crowded node (`worker/slots/stranded.rs`) to a slot elsewhere.
//!
//! A guest's memory never leaves its node, so the task starts again. Only leaves move: a parent needs
//! its slot for moments, and gets turns where it is. A task that its job may be waiting for gets a speculative
//! attempt instead, so that its first can still win if that gets its slot back.

use std::{mem, time::Instant};

use kiln_ledger::Ledger;
use kiln_protocol::session::Ask;
use kiln_types::{AttemptId, NodeRef};

use crate::{
    Decision, Placement, Scheduler, WaitingTask,
    asks::{Claim, Purpose},
    farm::Reservation,
    tasks::find,
};

impl Scheduler {
    /// Call this once the waiting tasks have been placed, so that it uses only slots which none of them wants.
    pub(crate) fn move_stranded(&mut self, ledger: &Ledger, now: Instant, out: &mut Vec<Decision>) {
        for (from, attempt) in mem::take(&mut self.stranded) {
            let id = attempt.task;
            let Some((job, task)) = find(ledger, id) else { continue };
            if !self.may_move(ledger, attempt)
                || task.live()[0].node.id != from
                || self.placement.asks.has(id)
            {
                continue;
            }
            let Placement { farm, shares, asks, .. } = &mut self.placement;
            let (waiting, rank) =
                (WaitingTask::from_ledger(id, job, task), shares.share_rank(&job.user, id.job));
            // Its job can spare the time, as it could if the task had yet to start.
            let hinted = WaitingTask { last_run: task.hint.last_run, ..waiting.clone() };
            if shares.can_delay(&hinted, now) {
                continue;
            }
            let Some(Reservation { node, to_ask }) =
                farm.reserve_elsewhere(&waiting, &rank, from, now)
            else {
                continue;
            };
            let is_copied =
                task.hint.is_urgent() && !rank.is_small && task.spec.options.seat().is_none();
            if is_copied {
                self.speculate_on(attempt, rank, Reservation { node, to_ask }, out);
                continue;
            }
            let cores = farm.slots_for(node.id, waiting.cores);
            farm.hold_extra_cores(node.id, id, cores - 1);
            if let Some(place) = to_ask {
                let claim = Claim { node, purpose: Purpose::Move(attempt) };
                asks.add(claim, Ask { task: id, rank, cores, place });
            } else {
                self.leave_node(ledger, attempt, node, out);
                self.begin_assigning(vec![(id, node)], out);
            }
        }
    }

    /// Whether this is its task's only attempt, and nothing but its work would be lost with it.
    pub(crate) fn may_move(&self, ledger: &Ledger, attempt: AttemptId) -> bool {
        let Some(task) = ledger.task(attempt.task) else { return false };
        // A suspect's trial, or memory that it has had to wait for, would have to be won again.
        let must_stay =
            task.has_children() || task.is_suspect() || task.reserved_memory_bytes() > 0;
        matches!(task.live(), [live] if live.number == attempt.number)
            && !must_stay
            && !self.is_pending(attempt.task)
    }

    /// Releases an attempt that [may move](Self::may_move). The caller must assign its task `to` the other node.
    pub(crate) fn leave_node(
        &mut self,
        ledger: &Ledger,
        attempt: AttemptId,
        to: NodeRef,
        out: &mut Vec<Decision>,
    ) {
        let Some((job, task)) = find(ledger, attempt.task) else { return };
        tracing::debug!(%attempt, "moving an attempt that waits for a slot");
        let Placement { farm, shares, .. } = &mut self.placement;
        let slots = farm.slots_for(to.id, kiln_command::cores_of(&task.spec));
        shares.charge(&job.user, attempt.task, to.id, slots);
        out.push(Decision::Release { node: task.live()[0].node, attempts: vec![attempt] });
    }
}
