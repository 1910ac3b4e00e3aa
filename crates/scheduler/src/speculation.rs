//! Starts a second attempt beside each one that `stragglers.rs` finds.

use std::time::Instant;

use kiln_ledger::Ledger;

use crate::{Decision, Needs, Scheduler};

impl Scheduler {
    /// Gives each straggler a speculative attempt on another node, but only in a slot that no waiting
    /// task wants.
    pub(crate) fn speculate(&mut self, ledger: &Ledger, now: Instant, out: &mut Vec<Decision>) {
        if !self.placement.farm.has_free_slot() {
            return;
        }
        for (of, first_node) in self.stragglers.find(now) {
            let task = ledger.task(of.task).filter(|it| it.spec.options.seat().is_none());
            let Some(task) = task else { continue };
            let is_wanted = |node| node != first_node && !self.stragglers.is_slow(node);
            if let Some(node) = self.placement.farm.reserve_free(&Needs::of(&task.spec), is_wanted)
            {
                tracing::info!(attempt = %of, "starting a speculative attempt beside a straggler");
                self.stragglers.forget(of);
                out.push(Decision::Speculate { of, node });
            }
        }
    }
}
