//! A shortcut: commits a lone task's assignment while its result is being looked up, and not afterwards.
//!
//! A job that spawns one task at a time would otherwise wait for the two in turn at every step. Nothing
//! more happens until both have finished. If the lookup has missed, the node is then told of the
//! attempt. Otherwise the attempt is released without having started, so nothing runs that could be reused.

use std::time::Instant;

use kiln_ledger::Ledger;
use kiln_protocol::KeyClaim;
use kiln_types::{AttemptId, NodeRef, TaskId};

use crate::{Decision, Scheduler, SearchResult};

/// A job's next lookup is expected to miss once this many of its tasks have ended, and none was reused.
const MIN_MISSES: u64 = 32;

pub(crate) struct EarlyAssignment {
    pub(crate) task: TaskId,
    node: NodeRef,
    answer: Option<(KeyClaim, SearchResult)>,
}

impl EarlyAssignment {
    /// Takes this task's answer out of a search's, if it is among them.
    pub(crate) fn take_answer(&mut self, found: &mut Vec<(KeyClaim, SearchResult)>) {
        if let Some(index) = found.iter().position(|(claim, _)| claim.task == self.task) {
            self.answer = Some(found.remove(index));
        }
    }
}

/// Whether `task` is still being spawned, is all that its job has to run, and will probably miss.
fn is_worth_assigning_early(ledger: &Ledger, task: TaskId) -> bool {
    ledger.task(task).is_none()
        && ledger.job(task.job).map(|job| job.counts).is_some_and(|counts| {
            counts.reused == 0
                && counts.ended >= MIN_MISSES
                && counts.ended + counts.parents == counts.tasks
        })
}

impl Scheduler {
    /// Assigns the task that is about to be looked up, if it is the only one and no task waits for a node.
    pub(crate) fn assign_early(&mut self, ledger: &Ledger, now: Instant, out: &mut Vec<Decision>) {
        let Some(waiting) = self.reuse.lone_new_lookup() else { return };
        let task = waiting.task;
        if self.early.is_some() || self.waiting() > 0 || !is_worth_assigning_early(ledger, task) {
            return;
        }
        self.placement.shares.enqueue(waiting.clone());
        let placed = self.placement.place(1, now);
        let Some(&(_, node)) = placed.first() else {
            // To ask a node would take about as long as the lookup.
            self.placement.withdraw_ask(task);
            self.placement.shares.withdraw(task);
            return;
        };
        self.early = Some(EarlyAssignment { task, node, answer: None });
        self.assigning.insert(task);
        out.push(Decision::Assign(placed));
    }

    /// Starts or releases the attempt, once its assignment has committed and its lookup has finished.
    pub(crate) fn settle_early_assignment(
        &mut self,
        ledger: &Ledger,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        let early =
            self.early.take_if(|it| it.answer.is_some() && !self.assigning.contains(&it.task));
        let Some(EarlyAssignment { task, node, answer: Some(answer) }) = early else { return };
        // If its lookup was dropped meanwhile, its start was not held back.
        if !self.reuse.is_pending(task) {
            return;
        }
        let attempt = AttemptId { task, number: 1 };
        // The ledger may have refused the assignment, or the node may have been lost since.
        if ledger.is_live(attempt) {
            if matches!(answer.1, SearchResult::Nothing) {
                self.reuse.forget(task);
                return self.start(ledger, attempt, node, now, out);
            }
            out.push(Decision::Release { node, attempts: vec![attempt] });
        }
        self.reuse.on_found(ledger, &mut self.placement.shares, vec![answer], now, out);
    }
}
