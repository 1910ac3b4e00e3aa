//! The state of a cluster, put together from each shard's view of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_protocol::{GetRoster, Leaders, RosterView, Tally};
use kiln_types::{NodeInfo, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Error;

/// How long to wait for another shard once one has answered. It outlasts an election.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);

/// The cluster's nodes and shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Every node that has joined and has not been removed, in order of name.
    pub nodes: Vec<NodeStatus>,
    /// Every shard, in order.
    pub shards: Vec<ShardStatus>,
    /// The tasks that wait for a node, by the labels that they need.
    pub demand: Vec<Demand>,
}

/// The tasks that wait for a node with one set of labels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Demand {
    /// What a node must have. With none, any will do.
    pub labels: BTreeSet<String>,
    /// How many tasks.
    pub waiting: u64,
    /// The slots of the nodes in service that have those labels.
    pub slots: u64,
}

/// One node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its name.
    pub name: String,
    /// Whether it has a session with any shard's leader.
    pub up: bool,
    /// Whether it has one with every shard's.
    pub ready: bool,
    /// Whether an operator is emptying it.
    pub draining: bool,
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
    /// What has happened in it since its leader began.
    pub tally: Tally,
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
                node.draining |= seen.draining;
                node.running += seen.running;
            }
        }
        let shard = |shard| ShardStatus {
            shard,
            leader: views
                .get(&shard)
                .and_then(|view| Some(nodes.get(&view.leader)?.0.name.clone())),
            waiting: views.get(&shard).map_or(0, |view| view.waiting),
            tally: views.get(&shard).map(|view| view.tally).unwrap_or_default(),
        };
        let shards = ShardId::all(shard_count).map(shard).collect();
        let mut nodes: Vec<_> = nodes.into_values().map(|(node, _)| node).collect();
        // Shorter names first, so that n2 comes before n10.
        nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        let demand = Demand::merge(views.values(), &nodes);
        Self { nodes, shards, demand }
    }
}

impl Demand {
    fn merge<'a>(views: impl Iterator<Item = &'a RosterView>, nodes: &[NodeStatus]) -> Vec<Self> {
        let mut waiting = BTreeMap::<_, u64>::new();
        for (labels, count) in views.flat_map(|view| &view.waiting_by_labels) {
            *waiting.entry(labels.clone()).or_default() += count;
        }
        let describe = |(labels, waiting)| {
            let suits =
                |node: &&NodeStatus| node.is_in_service() && node.labels.is_superset(&labels);
            let slots = nodes.iter().filter(suits).map(|node| u64::from(node.slots)).sum();
            Self { labels, waiting, slots }
        };
        waiting.into_iter().map(describe).collect()
    }
}

impl NodeStatus {
    /// Whether it is up and not draining.
    pub fn is_in_service(&self) -> bool {
        self.up && !self.draining
    }

    fn new(info: &NodeInfo) -> Self {
        let NodeInfo { node, name, machine, slots, memory_bytes, labels } = info.clone();
        let (up, ready, leader, running) = (false, false, false, 0);
        Self {
            name,
            up,
            ready,
            draining: false,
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
