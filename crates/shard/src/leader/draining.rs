//! The leader's part in emptying a node, and in forgetting it.

use kiln_ledger::{Command, Health, Member};
use kiln_protocol::{DrainStep, session::Order};
use kiln_types::{NodeId, ShardId};
use tokio::sync::oneshot;

use super::{Leader, Then};
use crate::state::{Change, State};

impl Leader {
    /// Replies once the step has committed.
    pub(crate) fn drain(
        &mut self,
        state: &State,
        node: NodeId,
        step: DrainStep,
        reply: oneshot::Sender<()>,
    ) {
        let member = state.ledger.roster().member(node);
        let commands = match step {
            DrainStep::Begin => vec![Command::Drain { node, draining: true }],
            DrainStep::Undo => vec![Command::Drain { node, draining: false }],
            DrainStep::Evict => {
                if let Some(Member { info, attempts, .. }) = member {
                    self.release(info.node, attempts.iter().copied().collect());
                }
                Vec::new()
            }
            DrainStep::Forget if member.is_some_and(|it| it.health == Health::Up) => Vec::new(),
            // If a join is pending, the ledger will keep the node and the catalog will not. That is
            // safe: it is still draining, so its copies do not count, and its scrub reports them again.
            DrainStep::Forget => {
                let forget = Change::Catalog(kiln_catalog::Command::Forget(node));
                self.propose_change(forget, Then::Nothing);
                vec![Command::Forget(node)]
            }
        };
        self.propose(commands, Then::Drained(node, reply));
    }

    /// The node's next session, which it opens at once, begins from what the roster now says.
    pub(super) fn on_drained(&mut self, node: NodeId, reply: oneshot::Sender<()>) {
        self.close_session(node);
        self.upkeep.roster_changed();
        _ = reply.send(());
    }

    /// Lets placement choose a node whose session has begun, unless it is draining.
    pub(super) fn put_in_service(&mut self, member: &Member) {
        let node = member.info.node.id;
        match member.draining {
            true => self.dispatch.placement.farm.remove(node),
            false => self.dispatch.placement.farm.add(member.info.clone()),
        }
        if self.shard == ShardId(0) {
            self.order(node, Order::Draining(member.draining));
        }
    }
}
