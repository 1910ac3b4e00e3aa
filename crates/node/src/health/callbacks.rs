//! Finds the nodes that can dial out, but cannot be dialled.
//!
//! A node is up because of the sessions that it opens, and its copies count because it reports them.
//! Neither shows that anyone can read those copies. So shard 0's leader calls each node back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use kiln_net::Network;
use kiln_protocol::{Identify, Leaders, PingPeers, RosterEntry, session::PROBE_TIMEOUT};
use kiln_shard::LocalShards;
use kiln_types::{NodeInfo, NodeRef, ShardId};
use tokio::time::{Instant, sleep, timeout};

const ROUND_GAP: Duration = Duration::from_secs(2);
/// With 6,000 nodes, each is called every six minutes.
const CALLS_PER_ROUND: usize = 32;
const RECHECK_AFTER: Duration = Duration::from_secs(10);
const FAILURES_IN_A_ROW: u32 = 3;
const WITNESSES: usize = 3;
const MOST_COPIES: usize = 3;

#[derive(Debug, PartialEq)]
enum Verdict {
    Answered,
    Undialable,
    /// The fault may lie with the caller.
    Unclear,
}

#[derive(Clone, Copy, Default)]
struct Callback {
    last: Option<Instant>,
    /// The same, if it answered then.
    answered: Option<Instant>,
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
    let mut callbacks = BTreeMap::<NodeRef, Callback>::new();
    loop {
        sleep(ROUND_GAP).await;
        let Ok(members) = leaders.members().await else { continue };
        // A session that closes for a moment must not make its node look new.
        let present = Vec::from_iter(members.iter().filter(|it| it.connected || it.is_up()));
        let others = present.iter().map(|it| it.info.node).filter(|&node| node != me);
        callbacks =
            others.map(|it| (it, callbacks.get(&it).copied().unwrap_or_default())).collect();
        let witnesses = witnesses(me, &present, &callbacks);
        let quarantined =
            present.iter().filter(|it| it.quarantined).map(|it| it.info.node).collect();
        call_some(leaders.network(), &witnesses, &quarantined, &mut callbacks).await;
        let failed = callbacks.iter().filter(|(_, it)| it.failures >= FAILURES_IN_A_ROW);
        let serving = present.iter().filter(|it| !it.draining).map(|it| &it.info);
        shards.set_undialable(spareable(failed.map(|(&node, _)| node), serving));
    }
}

/// The nodes that have answered most recently, on other machines than this one if there are any.
fn witnesses(
    me: NodeRef,
    present: &[&RosterEntry],
    callbacks: &BTreeMap<NodeRef, Callback>,
) -> Vec<NodeRef> {
    let here = present.iter().find(|it| it.info.node == me).map(|it| &it.info.machine);
    let is_elsewhere = |it: &RosterEntry| Some(&it.info.machine) != here;
    let has_others = present.iter().any(|it| is_elsewhere(it));
    let fit = present.iter().filter(|it| is_elsewhere(it) || !has_others).map(|it| it.info.node);
    let mut fit =
        Vec::from_iter(fit.filter_map(|node| Some((callbacks.get(&node)?.answered?, node))));
    fit.sort();
    fit.into_iter().rev().take(WITNESSES).map(|(_, node)| node).collect()
}

async fn call_some(
    network: &Network,
    witnesses: &[NodeRef],
    quarantined: &BTreeSet<NodeRef>,
    callbacks: &mut BTreeMap<NodeRef, Callback>,
) {
    let mut due = Vec::from_iter(callbacks.iter_mut().filter(|(_, it)| it.is_due()));
    due.sort_by_key(|(_, it)| it.turn());
    due.truncate(CALLS_PER_ROUND);
    let judge = |node| async move {
        match call_back(network, witnesses, node).await {
            Verdict::Answered if quarantined.contains(&node) => {
                send_canary(network, witnesses, node).await
            }
            verdict => verdict,
        }
    };
    let calls = Vec::from_iter(due.iter().map(|&(&node, _)| judge(node)));
    for ((_, callback), verdict) in due.into_iter().zip(join_all(calls).await) {
        let now = Some(Instant::now());
        *callback = match verdict {
            Verdict::Answered => Callback { last: now, answered: now, failures: 0 },
            Verdict::Unclear => Callback { last: now, answered: None, failures: 0 },
            Verdict::Undialable => Callback {
                last: now,
                answered: None,
                failures: callback.failures.saturating_add(1),
            },
        };
    }
}

/// It dials anew, since a firewall may let an old connection through. Silence may be this node's own
/// fault, so it counts only if some witness can be dialled, and none of those reaches `node` either.
async fn call_back(network: &Network, witnesses: &[NodeRef], node: NodeRef) -> Verdict {
    let network = &network.with_own_connections();
    match timeout(PROBE_TIMEOUT, network.call(node.address, &Identify)).await {
        Ok(Ok(process)) if process.node == node => return Verdict::Answered,
        Ok(Ok(_)) => return Verdict::Undialable,
        _ => {}
    }
    let ping = &PingPeers(vec![node]);
    let ask = |it: &NodeRef| timeout(2 * PROBE_TIMEOUT, network.call(it.address, ping));
    let answers =
        join_all(Vec::from_iter(witnesses.iter().filter(|&&it| it != node).map(ask))).await;
    let silent = Vec::from_iter(answers.into_iter().flatten().flatten());
    match !silent.is_empty() && silent.iter().all(|it| !it.is_empty()) {
        true => Verdict::Undialable,
        false => Verdict::Unclear,
    }
}

/// A node that loses large packets answers a call, but can neither take a copy nor serve one. Its own
/// check has it quarantined, so no other node need be sent any.
async fn send_canary(network: &Network, witnesses: &[NodeRef], node: NodeRef) -> Verdict {
    let passes = |to: NodeRef| async move {
        matches!(timeout(2 * PROBE_TIMEOUT, network.canary(to.address)).await, Ok(Ok(())))
    };
    if passes(node).await {
        return Verdict::Answered;
    }
    let others = Vec::from_iter(witnesses.iter().copied().filter(|&it| it != node).map(passes));
    if join_all(others).await.contains(&true) { Verdict::Undialable } else { Verdict::Unclear }
}

/// As many of `failed` as `serving` can do without. With too few nodes or machines up, fewer copies
/// of new packs are asked for, and a wrong verdict must never cause that.
fn spareable<'a>(
    failed: impl Iterator<Item = NodeRef>,
    serving: impl Iterator<Item = &'a NodeInfo>,
) -> BTreeSet<NodeRef> {
    let steady = serving.filter(|it| !it.is_transient);
    let mut nodes = BTreeMap::from_iter(steady.map(|it| (it.node, it)));
    // Any steady node can have a replica, but only a keeper can have a copy.
    let breadth = |nodes: &BTreeMap<NodeRef, &NodeInfo>| {
        [true, false].map(|takes_all| {
            let counted = nodes.values().filter(|it| takes_all || it.keeps_copies());
            let machines = BTreeSet::from_iter(counted.clone().map(|it| &it.machine));
            (counted.count().min(MOST_COPIES), machines.len().min(MOST_COPIES))
        })
    };
    let needed = breadth(&nodes);
    let can_spare = |node: &NodeRef| {
        let Some(info) = nodes.remove(node) else { return true };
        let is_enough = breadth(&nodes) == needed;
        nodes.extend((!is_enough).then_some((*node, info)));
        is_enough
    };
    failed.filter(can_spare).collect()
}

#[cfg(test)]
mod tests {
    use kiln_net::{Role, Router, testing::Hub};
    use kiln_types::{Incarnation, NodeId};

    use super::*;

    fn node(name: &str, address: std::net::SocketAddr) -> NodeRef {
        NodeRef { id: NodeId::from_name(name), incarnation: Incarnation(0), address }
    }

    #[tokio::test]
    async fn a_node_is_blamed_only_if_a_witness_cannot_reach_it_either() {
        let hub = Hub::new();
        let [leader, silent, agrees, disagrees] =
            ["leader", "silent", "agrees", "disagrees"].map(|name| hub.endpoint(name, Role::Node));
        for (witness, does_agree) in [(&agrees, true), (&disagrees, false)] {
            let mut router = Router::new();
            router.on_call(move |_, PingPeers(nodes)| {
                std::future::ready(if does_agree { nodes } else { Vec::new() })
            });
            witness.serve(router);
        }
        let [target, unreached, agrees, disagrees] =
            [("a", &silent), ("b", &silent), ("c", &agrees), ("d", &disagrees)]
                .map(|(name, it)| node(name, it.address()));
        let network = leader.network();
        assert_eq!(call_back(&network, &[agrees, unreached], target).await, Verdict::Undialable);
        assert_eq!(call_back(&network, &[agrees, disagrees], target).await, Verdict::Unclear);
        assert_eq!(call_back(&network, &[unreached], target).await, Verdict::Unclear);
    }

    #[tokio::test]
    async fn a_node_is_blamed_for_a_lost_canary_only_if_another_gets_one() {
        let hub = Hub::new();
        let [leader, deaf, sound] =
            ["leader", "deaf", "sound"].map(|it| hub.endpoint(it, Role::Node));
        let mut router = Router::new();
        router.serve_canaries();
        sound.serve(router);
        let (network, target) = (leader.network(), node("deaf", deaf.address()));
        let witness = node("sound", sound.address());
        assert_eq!(send_canary(&network, &[witness], target).await, Verdict::Undialable);
        assert_eq!(send_canary(&network, &[target], target).await, Verdict::Unclear);
        assert_eq!(send_canary(&network, &[], witness).await, Verdict::Answered);
    }

    #[test]
    fn three_machines_always_go_on_counting() {
        let info = |name: &str| NodeInfo {
            node: node(name, ([10, 0, 0, 1], 1).into()),
            name: name.into(),
            machine: name[..1].into(),
            rack: None,
            is_transient: false,
            slots: 0,
            memory_bytes: 0,
            disk_bytes: 0,
            labels: BTreeSet::new(),
        };
        let all = ["a0", "a1", "b0", "b1", "c0", "c1", "d0", "d1"].map(info);
        let spared = spareable(all[2..].iter().map(|it| it.node), all.iter());
        let left = all.iter().filter(|it| !spared.contains(&it.node));
        assert_eq!(Vec::from_iter(left.map(|it| &*it.name)), ["a0", "a1", "c1", "d1"]);
        let rented = ["e0", "f0"].map(|name| NodeInfo { is_transient: true, ..info(name) });
        assert_eq!(spareable(all[2..].iter().map(|it| it.node), all.iter().chain(&rented)), spared);
        let keeper = NodeInfo { disk_bytes: 1, ..info("g0") };
        assert!(spareable([keeper.node].into_iter(), all.iter().chain([&keeper])).is_empty());
    }
}
