//! Lets the ledger count the copies of a node that is alive, but has no session with this leader.
//!
//! The ledger accepts a receipt only from an incarnation that it knows. A node that starts while its
//! link to this leader is down goes on storing packs for the others, whose results would be refused
//! for as long as that lasts. So the leader asks such a node who it is, directly and by way of the
//! node that sent the receipt, and enters it in the roster as silent.

use std::time::Duration;

use futures::{FutureExt, future::select_ok};
use kiln_ledger::LedgerCommand;
use kiln_protocol::GetNodeInfo;
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef, Receipt};
use tokio::time::{sleep, timeout};

use super::{AfterCommit, Finished, Leader};
use crate::state::ShardState;

const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// A node that has not answered is not asked again for this long.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Leader {
    /// Asks after each holder in `receipts` that the ledger would not count, but that may be alive.
    pub(super) fn ask_after_holders(
        &mut self,
        state: &ShardState,
        receipts: &[Receipt],
        sender: Option<NodeId>,
    ) {
        let roster = state.ledger.roster();
        let via = sender.and_then(|it| roster.member(it)).map(|it| it.info.node.address);
        for &node in receipts.iter().flat_map(|receipt| &receipt.holders) {
            if !roster.awaits_introduction(node) || !self.asked_after.insert(node) {
                continue;
            }
            // An answer shows that the node is alive after this, so it is the later incarnation.
            let outlived = roster.member(node.id).map(|it| it.info.node.incarnation);
            let network = self.io.leaders.network().clone();
            self.io.spawn(async move {
                let mut asks = vec![network.call(node.address, &GetNodeInfo).boxed()];
                asks.extend(via.map(|it| network.call_via(it, node.address, &GetNodeInfo).boxed()));
                let answer =
                    timeout(ANSWER_WITHIN, select_ok(asks)).await.ok().and_then(Result::ok);
                let info = answer.map(|(info, _)| Box::new(info)).filter(|it| it.node == node);
                if info.is_none() {
                    sleep(RETRY_PAUSE).await;
                }
                Finished::Introduction { node, info, outlived }
            });
        }
    }

    pub(super) fn introduce(
        &mut self,
        node: NodeRef,
        info: Option<Box<NodeInfo>>,
        outlived: Option<Incarnation>,
    ) {
        self.asked_after.remove(&node);
        if let Some(info) = info {
            let mut commands = vec![LedgerCommand::Introduce { info: *info, outlived }];
            // Its hello will find this incarnation on the roster, and so will not count the restart.
            if outlived != Some(node.incarnation) && self.scheduler.has_seen(node.id) {
                commands.push(LedgerCommand::CountRestart(node));
            }
            self.proposals.propose(commands, AfterCommit::Nothing);
        }
    }
}
