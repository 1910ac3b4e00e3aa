//! Finds the nodes that can dial out, but cannot be dialled.
//!
//! A node is up because of the sessions that it opens, and its copies count because it reports them.
//! Neither shows that anyone can read those copies. So shard 0's leader calls each node back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::{join, join_all};
use kiln_net::Network;
use kiln_protocol::{GetRoster, Identify, Leaders, session::PROBE_TIMEOUT};
use kiln_shard::LocalShards;
use kiln_types::{NodeRef, ShardId};
use tokio::time::{Instant, sleep, timeout};

const ROUND_GAP: Duration = Duration::from_secs(2);
/// With 6,000 nodes, each is called every six minutes.
const CALLS_PER_ROUND: usize = 32;
const RECHECK_AFTER: Duration = Duration::from_secs(10);
const FAILURES_IN_A_ROW: u32 = 3;

#[derive(Clone, Copy, Default)]
struct Callback {
    last: Option<Instant>,
    failures: u32,
}

impl Callback {
    /// Nodes that are new or in doubt go first, and then those that were called longest ago.
    fn turn(&self) -> (bool, Option<Instant>) {
        (self.last.is_some() && !(1..FAILURES_IN_A_ROW).contains(&self.failures), self.last)
    }

    fn is_due(&self) -> bool {
        self.failures > 0 || self.last.is_none_or(|at| at.elapsed() > RECHECK_AFTER)
    }
}

pub(crate) async fn run_while_leading(me: NodeRef, shards: LocalShards, leaders: Leaders) {
    let (mut leading, first) = (shards.leading(), ShardId(0));
    while leading.wait_for(|led| led.contains(&first)).await.is_ok() {
        let lost = async { _ = leading.wait_for(|led| !led.contains(&first)).await };
        tokio::select! {
            () = call_back_forever(me, &shards, &leaders) => {}
            () = lost => {}
        }
        shards.set_undialable(BTreeSet::new());
    }
}

async fn call_back_forever(me: NodeRef, shards: &LocalShards, leaders: &Leaders) {
    let mut nodes = BTreeMap::<NodeRef, Callback>::new();
    loop {
        sleep(ROUND_GAP).await;
        let Ok(roster) = leaders.call(&GetRoster { shard: ShardId(0) }).await else { continue };
        // A session that closes for a moment must not make its node look new.
        let present = roster.nodes.iter().filter(|it| it.connected || it.is_up());
        let present = present.map(|it| it.info.node).filter(|&node| node != me);
        nodes = present.map(|node| (node, nodes.get(&node).copied().unwrap_or_default())).collect();
        call_some(me, leaders.network(), &mut nodes).await;
        let failed = nodes.iter().filter(|(_, it)| it.failures >= FAILURES_IN_A_ROW);
        shards.set_undialable(failed.map(|(&node, _)| node).collect());
    }
}

async fn call_some(me: NodeRef, network: &Network, nodes: &mut BTreeMap<NodeRef, Callback>) {
    let mut due = Vec::from_iter(nodes.iter_mut().filter(|(_, it)| it.is_due()));
    if due.is_empty() {
        return;
    }
    due.sort_by_key(|(_, it)| it.turn());
    due.truncate(CALLS_PER_ROUND);
    let calls = Vec::from_iter(due.iter().map(|&(&node, _)| answers(network, node)));
    // If this node cannot even call itself, it is short of time or of descriptors, and the others'
    // silence says nothing about them.
    let (can_call, answered) = join(answers(network, me), join_all(calls)).await;
    for ((_, callback), has_answered) in due.into_iter().zip(answered) {
        let failures = callback.failures.saturating_add(can_call.into());
        *callback = Callback {
            last: Some(Instant::now()),
            failures: if has_answered { 0 } else { failures },
        };
    }
}

/// It dials anew, since a firewall may let an old connection through.
async fn answers(network: &Network, node: NodeRef) -> bool {
    let network = network.with_own_connections();
    let answer = timeout(PROBE_TIMEOUT, network.call(node.address, &Identify)).await;
    matches!(answer, Ok(Ok(process)) if process.node == node)
}
