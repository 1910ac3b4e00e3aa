//! A parent stops counting towards its user's share when it spawns, because it will mostly wait. It
//! counts again while it computes. Otherwise its user would look idle, and nothing could preempt it.

use std::collections::BTreeMap;

use kiln_ledger::Ledger;
use kiln_types::{AttemptId, NodeId};

use crate::Shares;

#[derive(Default)]
pub(crate) struct Parents {
    /// The parents that each node last reported to be computing.
    computing: BTreeMap<NodeId, Vec<AttemptId>>,
}

impl Parents {
    /// Counts `parents` towards their users' shares, in place of those that `node` last reported.
    pub(crate) fn charge(
        &mut self,
        ledger: &Ledger,
        shares: &mut Shares,
        node: NodeId,
        parents: Vec<AttemptId>,
    ) {
        let computing = self.computing.entry(node).or_default();
        let is_live = |attempt: &&AttemptId| ledger.is_live(**attempt);
        for attempt in computing.iter().filter(is_live) {
            shares.release(attempt.task, node);
        }
        for attempt in parents.iter().filter(is_live) {
            if let Some(job) = ledger.job(attempt.task.job) {
                shares.charge(&job.user, attempt.task, node, 1);
            }
        }
        *computing = parents;
    }
}
