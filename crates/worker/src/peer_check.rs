//! Finds out whether this node is cut off from the nodes that hold data, though leaders reach it.
//!
//! It pings its partners, because shard 0 believes them to be up and no user can choose them. A
//! ping never queues behind data, so a node that is merely busy passes the check.

use std::{
    net::SocketAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{Either, OptionFuture, join, join_all, select, try_join},
};
use kiln_net::NetError;
use kiln_protocol::{PingPeers, WhoLeads, session::PROBE_TIMEOUT};
use kiln_types::{NodeId, NodeRef, Phase, ShardId};
use tokio::time::{Interval, MissedTickBehavior, interval, sleep, sleep_until, timeout};

use crate::{Runner, WorkerShared};

const CHECK_EVERY: Duration = Duration::from_secs(4);
const PING_TIMEOUT: Duration = Duration::from_millis(1_500);
/// In a large farm, a peer's machine is probed when its ping is this late, so that both end together.
const PROBE_AFTER: Duration = Duration::from_secs(1);
/// The check fails after this many rounds of pings in a row have. That takes longer than shard 0
/// needs to replace a partner that has died.
const ROUNDS_TO_FAIL: u32 = 4;
/// An attempt that has waited this long for the store is a reason to ping every partner.
const STALLED_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct PeerCheck(AtomicBool);

impl PeerCheck {
    pub(crate) fn has_failed(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// While all is well, this pings just enough partners that one is silent if half of all are.
pub(crate) async fn run(shared: Arc<WorkerShared>, runner: Arc<dyn Runner>) {
    loop {
        sleep_until(shared.next_tick(CHECK_EVERY)).await;
        let mut some = peers(&shared);
        some.truncate(some.len() / 2 + 1);
        let is_stalled = !runner.is_throttling() && has_stalled_attempt(&shared);
        if is_stalled || !ping_all(&shared, some).await.silent.is_empty() {
            ping_until_reachable(&shared).await;
        }
    }
}

async fn ping_until_reachable(shared: &WorkerShared) {
    let mut rounds = interval(PING_TIMEOUT);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while let Some(round) = failed_round(shared, &mut rounds).await {
        let goes_on = async {
            for _ in 1..ROUNDS_TO_FAIL {
                failed_round(shared, &mut rounds).await.ok_or(())?;
            }
            Ok::<_, ()>(())
        };
        let reaches = join_all(round.silent.iter().map(|&peer| reach_of(shared, peer)));
        let asked = join(reaches, do_others_reach(shared, &round.silent)).map(Ok);
        let Ok(((), (reaches, are_dialable))) = try_join(goes_on, asked).await else { break };
        let is_at_fault = round.is_at_fault(shared.config.info.node.id, &reaches, are_dialable);
        shared.peer_check.0.store(is_at_fault, Relaxed);
    }
    shared.peer_check.0.store(false, Relaxed);
}

/// The next round of pings, if so many went unanswered that this node may be at fault.
async fn failed_round(shared: &WorkerShared, rounds: &mut Interval) -> Option<Round> {
    rounds.tick().await;
    Some(ping_all(shared, peers(shared)).await).filter(Round::has_failed)
}

struct Round {
    answered_count: usize,
    silent: Vec<NodeRef>,
}

impl Round {
    /// One silent peer of two shows nothing, since it may be the node that is cut off.
    fn has_failed(&self) -> bool {
        self.silent.len() > self.answered_count || self.silent.len() >= self.answered_count.max(2)
    }

    /// A link that is down has two ends, and the one that reaches fewer others is to blame. `reaches`
    /// says how many each silent peer does, if it could be asked. Nodes behind a firewall reach
    /// everyone, so it also matters whether they `are_dialable` for this node's other peers.
    fn is_at_fault(&self, me: NodeId, reaches: &[Option<usize>], are_dialable: bool) -> bool {
        let mut peers = self.silent.iter().zip(reaches);
        match self.silent.len() > self.answered_count {
            // A tie goes by id, so that one of the two stays in use.
            true => !peers.all(|(peer, reach)| {
                reach.is_some_and(|reach| (reach, peer.id) < (self.answered_count, me))
            }),
            false => {
                are_dialable
                    && peers.all(|(_, reach)| reach.is_some_and(|it| it > self.answered_count))
            }
        }
    }
}

/// Whether each of this node's other peers reaches all of `silent`.
async fn do_others_reach(shared: &WorkerShared, silent: &[NodeRef]) -> bool {
    let (call, network) = (PingPeers(silent.into()), shared.leaders.network());
    let others = peers(shared).into_iter().filter(|peer| !silent.contains(peer));
    let ask =
        |peer: NodeRef| timeout(PROBE_TIMEOUT + PING_TIMEOUT, network.call(peer.address, &call));
    let answers = join_all(Vec::from_iter(others.map(ask))).await;
    answers.iter().all(|answer| matches!(answer, Ok(Ok(unreached)) if unreached.is_empty()))
}

/// How many `peer` reaches, of this node and its other peers. It is asked by way of a leader.
async fn reach_of(shared: &WorkerShared, peer: NodeRef) -> Option<usize> {
    let via = shared.leaders.watch(ShardId(0)).borrow().as_ref()?.address;
    let mut nodes = peers(shared);
    nodes.retain(|&node| node != peer);
    nodes.push(shared.config.info.node);
    let call = PingPeers(nodes);
    let asked = shared.leaders.network().call_via(via, peer.address, &call);
    let silent = timeout(PROBE_TIMEOUT + PING_TIMEOUT, asked).await.ok()?.ok()?;
    Some(call.0.len().saturating_sub(silent.len()))
}

/// The partners that lead no shard. A leader's answer would prove nothing, since sessions already
/// reach it.
fn peers(shared: &WorkerShared) -> Vec<NodeRef> {
    let shards = ShardId::all(shared.leaders.shard_count());
    let leaders = Vec::from_iter(shards.filter_map(|shard| *shared.leaders.watch(shard).borrow()));
    let mut peers = Vec::from_iter(shared.live_partners().iter().map(|it| it.node));
    peers.retain(|peer| leaders.iter().all(|leader| leader.address != peer.address));
    peers
}

async fn ping_all(shared: &WorkerShared, mut peers: Vec<NodeRef>) -> Round {
    let network = shared.leaders.network();
    let silences =
        join_all(Vec::from_iter(peers.iter().map(|it| is_silent(shared, it.address)))).await;
    let (count, mut silences) = (peers.len(), silences.into_iter());
    // An overload at either end says nothing about the link. A leader may be slow to hear an answer.
    let is_behind = network.backlog().reads.served_until().elapsed() > PING_TIMEOUT / 2;
    peers.retain(|peer| {
        silences.next() == Some(true) && !is_behind && !network.is_busy(peer.address)
    });
    Round { answered_count: count - peers.len(), silent: peers }
}

async fn is_silent(shared: &WorkerShared, peer: SocketAddr) -> bool {
    let ping = pin!(timeout(PING_TIMEOUT, shared.leaders.network().call(peer, &WhoLeads)));
    let excuse = pin!(async {
        if !shared.leaders.has_relays() {
            return false;
        }
        sleep(PROBE_AFTER).await;
        may_be_overloaded(shared, peer).await
    });
    let (answer, excuse) = match select(ping, excuse).await {
        Either::Left((answer, excuse)) => (answer, Some(excuse)),
        Either::Right((true, _)) => return false,
        Either::Right((false, ping)) => (ping.await, None),
    };
    match answer {
        Ok(Ok(_)) => false,
        Ok(Err(error)) if error.is_for_lack_of_descriptors() => false,
        Ok(Err(error)) if error == NetError::Refused || !error.is_transient() => true,
        _ => OptionFuture::from(excuse).await != Some(true),
    }
}

/// When a large farm is overloaded, all its nodes are slow at once. They would all be quarantined, and would each
/// ask shard 0's leader about their peers. A machine's kernel answers however slow its node is, so there only a
/// machine that is out of reach counts. If the leader is late and its machine seems so too, the network is overloaded.
async fn may_be_overloaded(shared: &WorkerShared, peer: SocketAddr) -> bool {
    let (leaders, network) = (&shared.leaders, shared.leaders.network());
    if !network.is_out_of_reach(peer).await {
        return true;
    }
    let is_late = leaders.relays().is_some_and(|it| it.has_seen_delay_within(CHECK_EVERY));
    let leader = leaders.watch(ShardId(0)).borrow().filter(|_| is_late);
    OptionFuture::from(leader.map(|it| network.is_out_of_reach(it.address))).await == Some(true)
}

fn has_stalled_attempt(shared: &WorkerShared) -> bool {
    let Some(state) = shared.state.try_lock() else { return false };
    let mut phases = state.attempts.keys().filter_map(|&attempt| state.slots.phase(attempt));
    phases.any(|(phase, lasted)| {
        matches!(phase, Phase::Fetching | Phase::Storing) && lasted > STALLED_AFTER
    })
}

#[cfg(test)]
mod tests {
    use kiln_types::Incarnation;

    use super::*;

    /// Whether the node `me` fails its check. Each silent peer is given with how many it reaches.
    fn fails(me: &str, answered_count: usize, silent: &[(&str, Option<usize>)]) -> bool {
        fails_if(true, me, answered_count, silent)
    }

    fn fails_if(
        are_dialable: bool,
        me: &str,
        answered_count: usize,
        silent: &[(&str, Option<usize>)],
    ) -> bool {
        let address = ([10, 0, 0, 1], 1).into();
        let node =
            |name| NodeRef { id: NodeId::from_name(name), incarnation: Incarnation(0), address };
        let round = Round { answered_count, silent: silent.iter().map(|it| node(it.0)).collect() };
        let reaches = Vec::from_iter(silent.iter().map(|it| it.1));
        round.has_failed() && round.is_at_fault(NodeId::from_name(me), &reaches, are_dialable)
    }

    #[test]
    fn a_node_is_not_blamed_for_peers_that_nobody_else_can_dial() {
        assert!(!fails_if(false, "b", 2, &[("x", Some(4)), ("y", Some(4))]));
    }

    #[test]
    fn only_one_end_of_a_cut_link_is_blamed() {
        assert_ne!(fails("d", 0, &[("e", Some(0))]), fails("e", 0, &[("d", Some(0))]));
        assert!(fails("d", 0, &[("e", None)]));
        assert!(!fails("d", 1, &[("e", Some(2))]));
    }

    #[test]
    fn a_node_that_reaches_half_is_blamed_only_if_the_other_half_does_better() {
        assert!(fails("d", 2, &[("a", Some(3)), ("b", Some(3))]));
        assert!(!fails("d", 2, &[("a", Some(1)), ("b", Some(1))]));
        assert!(!fails("d", 2, &[("a", None), ("b", None)]));
    }
}
