//! Turns Raft's leadership into reigns, and feeds each reign's proposals to Raft.

use std::{collections::VecDeque, convert::Infallible, future::pending, sync::Arc};

use openraft::{
    ServerState,
    async_runtime::WatchReceiver,
    impls::ProgressResponder,
    raft::ClientWriteResult,
    type_config::alias::{CommittedLeaderIdOf, OneshotReceiverOf},
};
use tokio::time::sleep;

use super::{Running, Seat, keeper, outbox::Outbox, reign::Office};
use crate::{
    Command,
    config::{HEARTBEAT, QUORUM_PATIENCE},
    raft::{Place, Proposal, Types},
};

/// Once this many batches are on their way, proposals gather into larger ones.
const WINDOW_BATCHES: usize = 64;

type Written = OneshotReceiverOf<Types, ClientWriteResult<Types>>;

pub(super) async fn run<C: Command>(
    seat: &Seat,
    running: &Arc<Running>,
    outbox: &Outbox<C>,
) -> Infallible {
    loop {
        let Some(term) = until_term(running, |term| term.is_some()).await else { continue };
        // Raft refuses writes until it has heard from a quorum, and again when it stops hearing.
        let Ok(Ok(begun)) = write(running, term, Proposal::Begin).await.await else {
            sleep(HEARTBEAT / 10).await;
            continue;
        };
        let office = Office::new(running.clone(), term, begun.log_id.index);
        tracing::info!(shard = %seat.shard(), term, reign = office.reign, "leading");
        outbox.lead(&office).await;
        tokio::select! {
            biased;
            () = office.ended() => {}
            _ = until_term(running, |now| now != Some(term)) => {}
            never = pump(&office) => match never {},
            () = until_quorum_lost(running) => {}
            never = keeper::run(seat, &office) => match never {},
        }
        tracing::info!(shard = %seat.shard(), term, reign = office.reign, "no longer leading");
        office.end();
        outbox.follow().await;
    }
}

/// Waits until the term in which this replica leads, if any, is `wanted`.
async fn until_term(running: &Running, wanted: impl Fn(Option<u64>) -> bool) -> Option<u64> {
    let mut changes = running.raft.server_metrics();
    loop {
        let term = {
            let now = changes.borrow_watched();
            let leads = now.state == ServerState::Leader && now.current_leader == Some(now.id);
            leads.then_some(now.vote.leader_id.term)
        };
        if wanted(term) {
            return term;
        }
        if changes.changed().await.is_err() {
            return pending().await;
        }
    }
}

async fn until_quorum_lost(running: &Running) {
    while let Some(left) = QUORUM_PATIENCE.checked_sub(running.silence().unwrap_or_default()) {
        sleep(left.max(HEARTBEAT)).await;
    }
}

async fn write(running: &Running, term: u64, proposal: Proposal) -> Written {
    let (responder, written) = ProgressResponder::complete_only();
    let leader = CommittedLeaderIdOf::<Types>::new(term);
    _ = running.raft.write(proposal).with_leader(leader).responder(responder).await;
    written
}

async fn pump(office: &Office) -> Infallible {
    let write = |proposal| write(&office.running, office.raft_term, proposal);
    let mut place = Place { reign: office.reign, batch: 0 };
    let mut window: VecDeque<(Proposal, Written)> = VecDeque::new();
    loop {
        let has_room = window.len() < WINDOW_BATCHES;
        let oldest = window.front_mut();
        tokio::select! {
            biased;
            commands = office.next_batch(), if has_room => {
                let proposal = Proposal::Batch { place, commands };
                place.batch += 1;
                window.push_back((proposal.clone(), write(proposal).await));
            }
            Some(written) = async { Some((&mut oldest?.1).await) } => {
                if matches!(written, Ok(Ok(_))) {
                    window.pop_front();
                    continue;
                }
                // A short lapse of the quorum need not end the reign. Later batches that got
                // into the log without this one are skipped there, so all are sent again.
                sleep(HEARTBEAT / 5).await;
                for (proposal, written) in &mut window {
                    *written = write(proposal.clone()).await;
                }
            }
        }
    }
}
