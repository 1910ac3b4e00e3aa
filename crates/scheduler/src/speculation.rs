//! Starts a second attempt beside each one that `stragglers.rs` finds.

use std::time::Instant;

use kiln_ledger::Ledger;
use kiln_protocol::session::{Ask, FairShareRank};
use kiln_types::{AttemptId, NodeRef};

use crate::{
    Decision, Needs, Scheduler,
    asks::{Claim, Purpose},
    farm::Reservation,
    tasks::find,
};

impl Scheduler {
    /// Gives each straggler a speculative attempt on another node, but only in a slot that no waiting
    /// task wants.
    pub(crate) fn speculate(&mut self, ledger: &Ledger, now: Instant, out: &mut Vec<Decision>) {
        if !self.placement.farm.has_free_slot() {
            return;
        }
        for (of, first_node) in self.stragglers.find(now) {
            let found = find(ledger, of.task).filter(|(_, it)| it.spec.options.seat().is_none());
            let Some((job, task)) = found.filter(|_| !self.placement.asks.has(of.task)) else {
                continue;
            };
            let is_wanted = |node| node != first_node && !self.stragglers.is_slow(node);
            if let Some(room) = self.placement.farm.reserve_free(&Needs::of(&task.spec), is_wanted)
            {
                self.speculate_on(of, self.share_rank(&job.user, of.task.job), room, out);
            }
        }
    }

    /// Starts a speculative attempt in the room that is held for it, once its node has promised that.
    pub(crate) fn speculate_on(
        &mut self,
        of: AttemptId,
        rank: FairShareRank,
        Reservation { node, to_ask }: Reservation,
        out: &mut Vec<Decision>,
    ) {
        let Some(place) = to_ask else { return self.begin_speculating(of, node, out) };
        let ask = Ask { task: of.task, rank, cores: 1, place };
        self.placement.asks.add(Claim { node, purpose: Purpose::Speculate(of) }, ask);
    }

    pub(crate) fn begin_speculating(
        &mut self,
        of: AttemptId,
        node: NodeRef,
        out: &mut Vec<Decision>,
    ) {
        tracing::info!(attempt = %of, "starting a speculative attempt beside a straggler");
        self.stragglers.forget(of);
        out.push(Decision::Speculate { of, node });
    }
}
