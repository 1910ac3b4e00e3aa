//! The state of a cluster, put together from each shard's view of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_protocol::{GetRoster, Leaders, RosterView};
use kiln_types::{NodeInfo, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Error;

/// How long to wait for another shard once one has answered. It outlasts an election.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);

/// The cluster's nodes and shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Every node that has ever joined, in order of name.
    pub nodes: Vec<NodeStatus>,
    /// Every shard, in order.
    pub shards: Vec<ShardStatus>,
}

/// One node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its name.
    pub name: String,
    /// Whether any shard can give it work now.
    pub up: bool,
    /// Whether every shard can.
    pub ready: bool,
    /// Whether it leads a shard.
    pub leader: bool,
    /// Its live attempts.
    pub running: u32,
    /// How many tasks it computes for at once.
    pub slots: u32,
    /// The memory that it has for guests.
    pub memory_bytes: u64,
    /// What tasks can ask for it by.
    pub labels: BTreeSet<String>,
    /// The machine that it is on.
    pub machine: String,
    /// Where it is reached.
    pub address: SocketAddr,
}

/// One shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    /// Its number.
    pub shard: ShardId,
    /// The name of its leader, or `None` if no leader answered.
    pub leader: Option<String>,
    /// How many of its tasks wait for a node.
    pub waiting: u64,
}

impl Status {
    pub(crate) async fn gather(leaders: &Leaders) -> Result<Self, Error> {
        let ask = |shard| async move { (shard, leaders.call(&GetRoster { shard }).await) };
        let mut replies: FuturesUnordered<_> =
            ShardId::all(leaders.shard_count()).map(ask).collect();
        let mut views = BTreeMap::new();
        if let Some((shard, first)) = replies.next().await {
            views.insert(shard, first?);
        }
        while let Ok(Some((shard, Ok(view)))) = timeout(STRAGGLER_TIMEOUT, replies.next()).await {
            views.insert(shard, view);
        }
        Ok(Self::merge(leaders.shard_count(), &views))
    }

    fn merge(shard_count: u16, views: &BTreeMap<ShardId, RosterView>) -> Self {
        let mut nodes = BTreeMap::new();
        for view in views.values() {
            for seen in &view.nodes {
                let id = seen.info.node.id;
                let (node, sessions) =
                    nodes.entry(id).or_insert_with(|| (NodeStatus::new(&seen.info), 0));
                *sessions += u16::from(seen.connected);
                (node.up, node.ready) = (*sessions > 0, *sessions == shard_count);
                node.leader |= view.leader == id;
                node.running += seen.running;
            }
        }
        let shard = |shard| ShardStatus {
            shard,
            leader: views
                .get(&shard)
                .and_then(|view| Some(nodes.get(&view.leader)?.0.name.clone())),
            waiting: views.get(&shard).map_or(0, |view| view.waiting),
        };
        let shards = ShardId::all(shard_count).map(shard).collect();
        let mut nodes: Vec<_> = nodes.into_values().map(|(node, _)| node).collect();
        // Shorter names first, so that n2 comes before n10.
        nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        Self { nodes, shards }
    }
}

impl NodeStatus {
    fn new(info: &NodeInfo) -> Self {
        let NodeInfo { node, name, machine, slots, memory_bytes, labels } = info.clone();
        let (up, ready, leader, running) = (false, false, false, 0);
        Self {
            name,
            up,
            ready,
            leader,
            running,
            slots,
            memory_bytes,
            labels,
            machine,
            address: node.address,
        }
    }
}
