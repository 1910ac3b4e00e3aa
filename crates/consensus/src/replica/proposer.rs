//! Starts a [`Leadership`](crate::Leadership) whenever this replica is Raft's leader and has a
//! quorum, and passes its proposals to Raft in batches.

use std::{collections::VecDeque, convert::Infallible, future::pending, sync::Arc};

use futures::future::OptionFuture;
use openraft::{
    ServerState,
    async_runtime::WatchReceiver,
    impls::ProgressResponder,
    raft::ClientWriteResult,
    type_config::alias::{CommittedLeaderIdOf, OneshotReceiverOf},
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::{
    ReplicaHandle, RunningReplica, event_sender::EventSender, leadership::LeaderState, membership,
    room,
};
use crate::{
    LogCommand,
    config::{HEARTBEAT, QUORUM_TIMEOUT},
    raft::{BatchId, Proposal, Types},
};

/// The most batches that are on their way at once.
const WINDOW_BATCHES: usize = 64;
/// Every replica pays far more for a batch than for a small command in it. So once this many are on
/// their way, proposals gather until one has committed, or until they weigh [`LARGE_BATCH_BYTES`].
/// They do the same during the [gap](crate::Leadership::set_commit_gap) after a batch.
const SMALL_WINDOW_BATCHES: usize = 2;
const LARGE_BATCH_BYTES: usize = 32 << 10;

/// A shard that commits nothing commits no drain either.
const TO_TAKE_OUT: &str = "A node that has joined cannot become transient: to take it out, stop it, \
    run `kiln cluster force-recover` with the nodes that stay, and then `kiln cluster remove` it";

type Written = OneshotReceiverOf<Types, ClientWriteResult<Types>>;

pub(super) async fn run<C: LogCommand>(
    handle: &ReplicaHandle,
    running: &Arc<RunningReplica>,
    event_sender: &EventSender<C>,
) -> Infallible {
    loop {
        let Some(term) = until_term(running, |term| term.is_some()).await else { continue };
        // Raft refuses writes until it has heard from a quorum, and again when it stops hearing.
        let begin = Proposal::Begin { nonce: handle.peers.nonce };
        let Ok(Ok(begun)) = write(running, term, begin).await.await else {
            sleep(HEARTBEAT / 10).await;
            continue;
        };
        let leader = LeaderState::new(running.clone(), &handle.config, term, begun.log_id.index);
        tracing::info!(shard = %handle.shard(), term, leadership_id = leader.leadership_id, "leading");
        event_sender.lead(&leader).await;
        // In this task, each proposal and each commit would poll all else that the replica waits for.
        let mut forwarder = JoinSet::new();
        forwarder.spawn(forward_until_ended(leader.clone()));
        tokio::select! {
            biased;
            () = leader.ended() => {}
            _ = until_term(running, |now| now != Some(term)) => {}
            _ = forwarder.join_next() => {}
            () = until_quorum_lost(running) => {}
            never = membership::run(handle, &leader) => match never {},
            never = report_majority_holder(&leader) => match never {},
            never = room::run(handle, &leader) => match never {},
        }
        tracing::info!(shard = %handle.shard(), term, leadership_id = leader.leadership_id, "no longer leading");
        leader.end();
        *running.majority_holder.lock() = None;
        event_sender.follow().await;
    }
}

/// Waits until the term in which this replica leads, if any, is `wanted`.
async fn until_term(running: &RunningReplica, wanted: impl Fn(Option<u64>) -> bool) -> Option<u64> {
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

/// Lets an operator see why commands wait, and force the shard if no other rack will return.
async fn report_majority_holder(leader: &LeaderState) -> Infallible {
    loop {
        let explain = |holder| match leader.farm.borrow().flaw() {
            Some(flaw) => format!("{holder}: {flaw}. {TO_TAKE_OUT}"),
            None => holder,
        };
        *leader.running.majority_holder.lock() = leader.majority_holder().map(explain);
        sleep(HEARTBEAT).await;
    }
}

async fn until_quorum_lost(running: &RunningReplica) {
    while let Some(left) = QUORUM_TIMEOUT.checked_sub(running.silence().unwrap_or_default()) {
        sleep(left.max(HEARTBEAT)).await;
    }
}

async fn write(running: &RunningReplica, term: u64, proposal: Proposal) -> Written {
    let (responder, written) = ProgressResponder::complete_only();
    let leader = CommittedLeaderIdOf::<Types>::new(term);
    _ = running.raft.write(proposal).with_leader(leader).responder(responder).await;
    written
}

async fn write_once_spread(leader: &LeaderState, proposal: Proposal) -> Written {
    leader.until_spread().await;
    write(&leader.running, leader.raft_term, proposal).await
}

async fn forward_until_ended(leader: Arc<LeaderState>) {
    tokio::select! {
        biased;
        () = leader.ended() => {}
        never = forward_proposals(&leader) => match never {},
    }
}

async fn forward_proposals(leader: &LeaderState) -> Infallible {
    let write = |proposal| write_once_spread(leader, proposal);
    let mut batch_id = BatchId { leadership_id: leader.leadership_id, sequence: 0 };
    let mut window: VecDeque<(Proposal, Written)> = VecDeque::new();
    let mut gap_ends = None;
    loop {
        gap_ends.take_if(|it| *it <= Instant::now());
        let has_room = window.len() < WINDOW_BATCHES;
        let takes_small = window.len() < SMALL_WINDOW_BATCHES && gap_ends.is_none();
        let least_bytes = if takes_small { 0 } else { LARGE_BATCH_BYTES };
        let oldest = window.front_mut();
        tokio::select! {
            biased;
            commands = leader.next_batch(least_bytes), if has_room => {
                let proposal = Proposal::Batch { batch_id, commands };
                batch_id.sequence += 1;
                gap_ends = Some(Instant::now() + *leader.commit_gap.lock());
                window.push_back((proposal.clone(), write(proposal).await));
            }
            Some(written) = async { Some((&mut oldest?.1).await) } => {
                if matches!(written, Ok(Ok(_))) {
                    window.pop_front();
                    continue;
                }
                // A short lapse of the quorum need not end the leadership. Later batches that got
                // into the log without this one are skipped there, so all are sent again.
                sleep(HEARTBEAT / 5).await;
                for (proposal, written) in &mut window {
                    *written = write(proposal.clone()).await;
                }
            }
            Some(()) = OptionFuture::from(gap_ends.map(sleep_until)) => {}
        }
    }
}
