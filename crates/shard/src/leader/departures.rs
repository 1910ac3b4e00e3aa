//! Forgets the transient nodes that have gone.

use std::{collections::BTreeMap, mem, time::Duration};

use kiln_ledger::LedgerCommand;
use kiln_protocol::Liveness;
use kiln_types::NodeRef;
use tokio::time::Instant;

use super::{AfterCommit, Leader};
use crate::state::ShardState;

/// This outlasts the node's leases, so no cancel still needs to know of them. And a node that only
/// restarts is remembered, so that a crash loop is noticed.
const FORGET_AFTER: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Departures {
    /// When each transient node that is down was first seen to be.
    since: BTreeMap<NodeRef, Instant>,
    looked_at: Option<Instant>,
}

impl Departures {
    /// The node is back, and may be given new leases.
    pub(super) fn on_connected(&mut self, node: NodeRef) {
        self.since.remove(&node);
    }
}

impl Leader {
    pub(super) fn forget_departed(&mut self, state: &ShardState, now: Instant) {
        if self.departures.looked_at.is_some_and(|at| now < at + LOOK_EVERY) {
            return;
        }
        let (roster, before) = (state.ledger.roster(), mem::take(&mut self.departures.since));
        for forgotten in before.keys().filter(|node| roster.member(node.id).is_none()) {
            self.sessions.forget(forgotten.id);
            self.settings.remove(&forgotten.id);
            self.twins.remove(&forgotten.id);
        }
        let down =
            roster.members().filter(|it| it.info.is_transient && it.liveness != Liveness::Up);
        let with_time = |node| (node, before.get(&node).copied().unwrap_or(now));
        let since = BTreeMap::from_iter(down.map(|it| with_time(it.info.node)));
        let due = since.iter().filter(|&(_, &at)| now >= at + FORGET_AFTER).map(|(&node, _)| node);
        let due = due.filter(|&node| state.ledger.may_forget(node));
        let commands = Vec::from_iter(due.map(LedgerCommand::ForgetTransient));
        if !commands.is_empty() {
            self.proposals.propose(commands, AfterCommit::Nothing);
        }
        self.departures = Departures { since, looked_at: Some(now) };
    }
}
