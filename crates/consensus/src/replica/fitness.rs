//! A leader that the other voters cannot dial, or exchange full packets with, makes way for one of them.
//!
//! Raft cannot see either fault, since heartbeats are small and their connections are open already.
//! So the leader has the others, as *witnesses*, send it [canaries](kiln_net::examine).
//!
//! Three rules keep a shard from being passed round. Those who find fault must be a majority by
//! themselves. A majority must find the successor sound. And each hand-over that soon follows
//! another needs twice the evidence, in case it is leading that makes a node unfit.

use std::{convert::Infallible, net::SocketAddr, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{
    StreamExt,
    future::{join, join_all},
    stream::FuturesUnordered,
};
use kiln_net::{Finding, Lane, NetError, Network, examine};
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep, timeout};

use super::{ReplicaHandle, RunningReplica};
use crate::{
    config::ELECTION_MAX,
    peers::{
        call,
        wire::{MakeWay, SendCanary},
    },
    raft::ReplicaId,
};

const CHECK_EVERY: Duration = Duration::from_secs(2);
/// While all is well, one witness is enough. The rest join it after this long.
const HEAD_START: Duration = Duration::from_millis(750);
/// They take three seconds, or longer under load.
const PINGS_TO_FAIL: u32 = 12;
const VET_WITHIN: Duration = Duration::from_secs(2);
/// A hand-over is forgotten after this long, doubled for each in a row.
const CHAIN_ENDS_AFTER: Duration = Duration::from_secs(20);
const MAX_DOUBLINGS: u32 = 6;
/// A successor that has not got the whole log by then campaigns without it.
const CATCH_UP_WITHIN: Duration = Duration::from_millis(300);
/// If the others have elected nobody by then, an unfit leader is better than none.
const ABSTAIN_FOR: Duration = Duration::from_secs(8);

type Voter = (ReplicaId, SocketAddr);

/// The latest hand-overs for unfitness that a replica has seen, each soon after the last.
#[derive(Default)]
pub(crate) struct HandOvers(Option<(u32, Instant)>);

impl HandOvers {
    pub fn note(&mut self) {
        self.0 = Some((MAX_DOUBLINGS.min(self.count() + 1), Instant::now()));
    }

    fn count(&self) -> u32 {
        let recent = self.0.filter(|(count, at)| at.elapsed() < CHAIN_ENDS_AFTER * (1 << count));
        recent.map_or(0, |(count, _)| count)
    }
}

pub(super) async fn run(handle: &ReplicaHandle, running: &RunningReplica) -> Infallible {
    // A snapshot that is stuck must not hold up the pings.
    let pings = running.network.with_own_connections();
    let mut turn = 0;
    loop {
        sleep(CHECK_EVERY).await;
        turn += 1;
        // The evidence outlives the term, since the fault may cost an election that this replica wins.
        if running.raft.is_leader()
            && is_unfit(running, &pings, handle.peers.me.address, turn).await
            && let Some(successor) = choose_successor(running).await
            && running.raft.is_leader()
        {
            tracing::warn!(
                shard = %handle.shard(),
                "handing the shard over, since new connections or large packets from its other \
                 replicas do not get through; check this machine's firewall and MTU"
            );
            make_way(handle, running, successor).await;
        }
    }
}

async fn is_unfit(running: &RunningReplica, pings: &Network, me: SocketAddr, turn: usize) -> bool {
    let (witnesses, majority) = running.witnesses_of(running.id());
    let began = Instant::now();
    let count = witnesses.len();
    let ask = |(index, (_, witness)): (usize, Voter)| async move {
        // The pings' connections must be open before a fault comes.
        if index != turn % count && pings.is_connected(witness, Lane::Control) {
            sleep(HEAD_START).await;
        }
        let ping_count = PINGS_TO_FAIL << running.hand_overs.lock().count();
        let canary = || running.have_canary_sent(witness, me);
        examine(ping_count, || pings.ping_both_lanes(witness), canary).await
    };
    let mut findings = FuturesUnordered::from_iter(witnesses.into_iter().enumerate().map(ask));
    let mut impaired_count = 0;
    while impaired_count < majority && impaired_count + findings.len() >= majority {
        match findings.next().await {
            Some(Finding::Sound) if began.elapsed() < HEAD_START => return false,
            finding => impaired_count += usize::from(finding == Some(Finding::Impaired)),
        }
    }
    impaired_count >= majority
}

/// The fit voter with the longest log. The others would elect no shorter one.
async fn choose_successor(running: &RunningReplica) -> Option<ReplicaId> {
    let (mut candidates, _) = running.witnesses_of(running.id());
    candidates.retain(|&(id, _)| running.silence_of(id).is_some_and(|it| it < ELECTION_MAX));
    candidates.sort_by_cached_key(|&(id, _)| running.matched(id));
    while let Some((id, _)) = candidates.pop() {
        if running.is_fit(id).await {
            return Some(id);
        }
    }
    None
}

/// An ordinary transfer waits for the successor to have the whole log, which may never get there.
/// This replica would then win the next election, for having the longest.
async fn make_way(handle: &ReplicaHandle, running: &RunningReplica, successor: ReplicaId) {
    running.hand_overs.lock().note();
    running.abstain(true);
    let vote = running.metric(|it| it.vote);
    let tell = |(to, address): Voter| async move {
        let envelope = handle.peers.envelope(handle.shard(), running.lineage.key(), to);
        let request = TransferLeaderRequest::new(vote, successor, None);
        sleep(CATCH_UP_WITHIN).await;
        _ = call(&running.network, address, &MakeWay { envelope, request }, ELECTION_MAX).await;
    };
    let told = Vec::from_iter(running.witnesses_of(running.id()).0.into_iter().map(tell));
    join(running.transfer_leadership(successor), join_all(told)).await;
    _ = timeout(ABSTAIN_FOR, running.until_another_leads()).await;
    running.abstain(false);
}

impl RunningReplica {
    /// Whether enough voters can send the replica `id` a canary to make a majority with it.
    pub(super) async fn is_fit(&self, id: ReplicaId) -> bool {
        let Some(subject) = self.members().get_node(&id).map(|it| it.address) else { return false };
        let (witnesses, majority) = self.witnesses_of(id);
        let ask = |(witness_id, witness): Voter| {
            timeout(VET_WITHIN, async move {
                match witness_id == self.id() {
                    true => self.network.canary(subject).await,
                    false => self.have_canary_sent(witness, subject).await,
                }
            })
        };
        let mut results = FuturesUnordered::from_iter(witnesses.into_iter().map(ask));
        let mut sound_count = 1;
        while sound_count < majority
            && let Some(result) = results.next().await
        {
            sound_count += usize::from(matches!(result, Ok(Ok(()))));
        }
        sound_count >= majority
    }

    async fn have_canary_sent(&self, by: SocketAddr, to: SocketAddr) -> Result<(), NetError> {
        self.network.call(by, &SendCanary(to)).await?
    }

    /// The voters but `subject`, and how many of all voters are a majority.
    fn witnesses_of(&self, subject: ReplicaId) -> (Vec<Voter>, usize) {
        let members = self.members();
        let others = members.voter_ids().filter(|&id| id != subject);
        let others = others.filter_map(|id| Some((id, members.get_node(&id)?.address)));
        (others.collect(), members.voter_ids().count() / 2 + 1)
    }

    fn abstain(&self, abstains: bool) {
        self.abstains.store(abstains, Relaxed);
        self.raft.runtime_config().elect(!abstains);
    }
}

#[tokio::test(start_paused = true)]
async fn each_hand_over_of_a_chain_is_remembered_for_longer() {
    let mut hand_overs = HandOvers::default();
    for count in 1..=3 {
        hand_overs.note();
        sleep(CHAIN_ENDS_AFTER * count).await;
        assert_eq!(hand_overs.count(), count);
    }
    sleep(CHAIN_ENDS_AFTER * 8).await;
    assert_eq!(hand_overs.count(), 0);
}
