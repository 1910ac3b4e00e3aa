//! Decides when to stop waiting for a parent to repeat a call that a client has cancelled.
//!
//! `Ledger::settle_lookalikes` in `ledger/lookalikes/settling.rs` does the rest. The ledger can tell that a
//! job stands still, but only a parent's node knows whether it is computing, or waits for a timer.

use std::time::Duration;

use kiln_ledger::{Ledger, LedgerCommand};
use kiln_protocol::watch::{AttemptSnapshot, Peek};
use kiln_types::{AttemptId, Phase};
use tokio::time::{Instant, timeout};

use super::Cancels;
use crate::leader::{AfterCommit, Finished, LeaderIo, Proposals};

const SETTLE_EVERY: Duration = Duration::from_secs(1);
/// By then, what the parent did before its wait has reached the ledger, or its node has been suspected.
const BLOCKED_AFTER: Duration = Duration::from_secs(5);

impl Cancels {
    /// Call this on each tick.
    pub(in crate::leader) fn settle_lookalikes(
        &mut self,
        io: &LeaderIo,
        ledger: &Ledger,
        proposals: &mut Proposals,
        now: Instant,
    ) {
        if self.settled_at.is_some_and(|at| now < at + SETTLE_EVERY) {
            return;
        }
        self.settled_at = Some(now);
        let commands = Vec::from_iter(ledger.due_settlements(proposals.unix_us()));
        if !commands.is_empty() {
            proposals.propose(commands, AfterCommit::Nothing);
        }
        for (parent, node) in ledger.parents_that_seem_stuck(proposals.unix_us()) {
            let network = io.leaders.network().clone();
            io.spawn(async move {
                let peek = Peek(vec![(parent, u64::MAX)]);
                let answer = timeout(BLOCKED_AFTER, network.call(node.address, &peek)).await;
                let is_blocked = matches!(answer, Ok(Ok(it)) if it.iter().any(is_blocked));
                Finished::ParentPeek { parent, is_blocked }
            });
        }
    }

    /// The parent's node says that only the end of another task can wake it.
    pub(in crate::leader) fn on_blocked(
        ledger: &Ledger,
        proposals: &mut Proposals,
        parent: AttemptId,
    ) {
        // The ledger looks only at its children, but a task from its arguments may wake it too.
        let mut given = ledger.task(parent.task).into_iter().flat_map(|it| &it.spec.args.tasks);
        if given.all(|&it| ledger.outcome(it).is_some())
            && ledger.parents_that_seem_stuck(proposals.unix_us()).any(|it| it.0 == parent)
        {
            let command = LedgerCommand::SettleLookalikes { parent, is_stuck: true };
            proposals.propose(vec![command], AfterCommit::Nothing);
        }
    }
}

fn is_blocked(snapshot: &AttemptSnapshot) -> bool {
    snapshot.awaits_tasks
        && matches!(snapshot.phase, Some((Phase::Waiting, it)) if Duration::from(it) >= BLOCKED_AFTER)
}
