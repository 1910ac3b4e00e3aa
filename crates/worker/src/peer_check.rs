//! Finds out whether this node is cut off from the nodes that hold data, though leaders reach it.
//!
//! It pings its partners, because shard 0 believes them to be up and no user can choose them. A
//! ping never queues behind data, so a node that is merely busy passes the check.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use kiln_types::{Phase, ShardId};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{Runner, WorkerShared};

const CHECK_EVERY: Duration = Duration::from_secs(4);
const PING_TIMEOUT: Duration = Duration::from_millis(1_500);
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

/// While all is well, this costs one ping in each period, on one connection.
pub(crate) async fn run(shared: Arc<WorkerShared>, runner: Arc<dyn Runner>) {
    loop {
        sleep_until(shared.next_tick(CHECK_EVERY)).await;
        let Some(&first) = peers(&shared).first() else { continue };
        let is_stalled = !runner.is_throttling() && has_stalled_attempt(&shared);
        if is_stalled || !ping(&shared, first).await {
            ping_until_reachable(&shared).await;
        }
    }
}

async fn ping_until_reachable(shared: &WorkerShared) {
    for round in 1_u64.. {
        let round_ends = Instant::now() + PING_TIMEOUT;
        let answers = join_all(peers(shared).into_iter().map(|peer| ping(shared, peer))).await;
        // Half is enough: of a healthy node's two peers, one may be the node that is cut off.
        if answers.iter().filter(|&&answered| answered).count() * 2 >= answers.len() {
            break;
        }
        shared.peer_check.0.store(round >= ROUNDS_TO_FAIL.into(), Relaxed);
        sleep_until(round_ends).await;
    }
    shared.peer_check.0.store(false, Relaxed);
}

/// The partners that lead no shard. A leader's answer would prove nothing, since sessions already
/// reach it.
fn peers(shared: &WorkerShared) -> Vec<SocketAddr> {
    let shards = ShardId::all(shared.leaders.shard_count());
    let leaders = Vec::from_iter(shards.filter_map(|shard| *shared.leaders.watch(shard).borrow()));
    let mut peers = Vec::from_iter(shared.partners.borrow().iter().map(|it| it.node.address));
    peers.retain(|&peer| leaders.iter().all(|leader| leader.address != peer));
    peers
}

async fn ping(shared: &WorkerShared, peer: SocketAddr) -> bool {
    timeout(PING_TIMEOUT, shared.leaders.ping(peer)).await.unwrap_or(false)
}

fn has_stalled_attempt(shared: &WorkerShared) -> bool {
    let state = shared.state.lock();
    let mut phases = state.attempts.keys().filter_map(|&attempt| state.slots.phase(attempt));
    phases.any(|(phase, lasted)| {
        matches!(phase, Phase::Fetching | Phase::Storing) && lasted > STALLED_AFTER
    })
}
