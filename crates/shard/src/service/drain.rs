//! Answers the steps of a drain, of which a copy may come after a later step.

use std::sync::Arc;

use kiln_net::Peer;
use kiln_protocol::{DrainNode, DrainStep, NotLeader};

use crate::{
    leader::{Inbox, Leader, LeaderCall},
    state::ShardState,
};

pub(super) async fn take_step(
    inbox: Inbox,
    asker: Arc<Peer>,
    call: DrainNode,
) -> Result<Result<(), u64>, NotLeader> {
    let DrainNode { node, step, version, .. } = call;
    let look = move |_: &Leader, state: &ShardState| state.ledger.roster().drain_state(node);
    match (step, inbox.ask_confirmed(look).await?) {
        (DrainStep::Begin | DrainStep::Undo, (_, latest)) if latest != version => {
            return Ok(Err(latest));
        }
        (DrainStep::Evict, (false, _)) => return Ok(Ok(())),
        _ => {}
    }
    inbox.call(|reply| LeaderCall::Drain { call, asker, reply }).await?;
    // The opposite step may have committed first, and the ledger then dropped this one.
    Ok(match (step, inbox.ask(look).await?) {
        (DrainStep::Begin, (false, latest)) | (DrainStep::Undo, (true, latest)) => Err(latest),
        _ => Ok(()),
    })
}
