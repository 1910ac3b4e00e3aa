//! Forgets the transient nodes that have gone.

use std::{collections::BTreeMap, mem, time::Duration};

use kiln_ledger::LedgerCommand;
use kiln_protocol::{Leaders, Liveness, watch::ListJobs};
use kiln_types::{NodeRef, ShardId};
use tokio::time::{Instant, timeout};

use super::{AfterCommit, Finished, Leader};
use crate::state::ShardState;

/// This outlasts the node's leases, so no cancel still needs to know of them. And a node that only
/// restarts is remembered, so that a crash loop is noticed.
const FORGET_AFTER: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Departures {
    /// When each transient node that is down was first seen to be.
    since: BTreeMap<NodeRef, Instant>,
    looked_at: Option<Instant>,
    /// When the shards were last asked for their live jobs.
    asked_at: Option<Instant>,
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
        let (last, others): (Vec<_>, _) = due.partition(|node| {
            roster.member(node.id).is_some_and(|it| roster.is_last_of_its_kind(&it.info))
        });
        (self.departures.since, self.departures.looked_at) = (since, Some(now));
        self.forget_transient(others, now);
        if !last.is_empty() && self.departures.asked_at.is_none_or(|at| now >= at + ASK_EVERY) {
            self.departures.asked_at = Some(now);
            let leaders = self.io.leaders.clone();
            self.io.spawn(async move {
                let is_idle = timeout(ASK_EVERY, is_farm_idle(&leaders)).await == Ok(true);
                Finished::UnneededNodes(if is_idle { last } else { Vec::new() })
            });
        }
    }

    /// Forgets those of `nodes` that have not been back meanwhile.
    pub(super) fn forget_transient(&mut self, mut nodes: Vec<NodeRef>, now: Instant) {
        nodes
            .retain(|it| self.departures.since.get(it).is_some_and(|&at| now >= at + FORGET_AFTER));
        if !nodes.is_empty() {
            let commands = Vec::from_iter(nodes.into_iter().map(LedgerCommand::ForgetTransient));
            self.proposals.propose(commands, AfterCommit::Nothing);
        }
    }
}

/// Whether every shard says that it has no live job. Until then each keeps the last node of a kind,
/// or a new job's shard would decide whether it can wait for that node.
async fn is_farm_idle(leaders: &Leaders) -> bool {
    for shard in ShardId::all(leaders.shard_count()) {
        // Live jobs are listed first.
        let page = leaders.call(&ListJobs { shard, user: None, from: None }).await;
        if !page.is_ok_and(|it| it.jobs.iter().all(|job| job.ended_unix_us().is_some())) {
            return false;
        }
    }
    true
}
