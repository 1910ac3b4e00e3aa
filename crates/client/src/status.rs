//! The state of a cluster, put together from each shard's view of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_protocol::{GetRoster, Leaders, RosterView, ShardCounters};
use kiln_types::{FarmNode, NodeInfo, ShardId, Site};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Error, PoolStatus};

/// How long to wait for another shard once one has answered. It is longer than an election takes.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);

/// The cluster's nodes and shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Every node that has joined and has not been removed, in order of name.
    pub nodes: Vec<NodeStatus>,
    /// Every shard, in order.
    pub shards: Vec<ShardStatus>,
    /// The tasks that wait for a node, by the labels that they need.
    pub demand: Vec<Demand>,
    /// The pools that operators have declared, in order of name.
    #[serde(default)]
    pub pools: Vec<PoolStatus>,
}

/// The tasks that wait for a node with one set of labels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Demand {
    /// The labels that a node must have. If there are none, any node will do.
    pub labels: BTreeSet<String>,
    /// How many tasks are waiting.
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
    /// Whether it has a session with every shard's leader, and is not known to be beyond dialling.
    pub ready: bool,
    /// The shards that have given it up, or have never heard from it.
    #[serde(skip)]
    pub lost_to: Vec<ShardId>,
    /// Whether it is down, and a forced recovery of shard 0 has done without it.
    #[serde(skip)]
    pub is_given_up: bool,
    /// Whether an operator is draining it.
    pub draining: bool,
    /// Whether it is quarantined, and gets no work until it recovers. Its `problems` say why.
    pub quarantined: bool,
    /// Whether it leads a shard.
    pub leader: bool,
    /// Whether other nodes reach the replicas through it.
    #[serde(default)]
    pub relay: bool,
    /// How many live attempts it has.
    pub running: u32,
    /// How many tasks it runs at once.
    pub slots: u32,
    /// The memory that it has for guests.
    pub memory_bytes: u64,
    /// The labels by which tasks can select it.
    pub labels: BTreeSet<String>,
    /// The machine that it is on.
    pub machine: String,
    /// Its rack, if it names one.
    pub rack: Option<String>,
    /// Its release's wire version, which `kiln --version` shows, unless no leader has heard from it.
    pub wire_version: Option<u16>,
    /// Whether it may vanish at any moment, and so has no replica and no copy that counts.
    #[serde(default)]
    pub transient: bool,
    /// Whether it keeps copies of objects: it is steady, and has `disk_bytes`.
    #[serde(default)]
    pub keeps_copies: bool,
    /// Where it is reached.
    pub address: SocketAddr,
    /// Its current problems, such as a retry that keeps failing. Each disappears once it is
    /// resolved.
    pub problems: Vec<String>,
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
    /// The shard's counters since its current leader was elected.
    pub tally: ShardCounters,
}

impl ClusterStatus {
    /// The slots of all the nodes that are in service.
    pub fn slots(&self) -> u64 {
        self.nodes.iter().filter(|it| it.is_in_service()).map(|it| u64::from(it.slots)).sum()
    }

    /// The nodes that count for the rule of durability, if the steady ones that `stay` do.
    pub fn farm(
        &self,
        replicas_on: &BTreeSet<String>,
        stay: impl Fn(&NodeStatus) -> bool,
    ) -> Vec<FarmNode<'_>> {
        let counted = self.nodes.iter().filter(|it| !it.transient && stay(it));
        counted.map(|it| it.in_farm(replicas_on)).collect()
    }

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
        let first = views.get(&ShardId(0)).into_iter().flat_map(|view| &view.nodes);
        let undialable = first.filter(|it| it.connected && !it.is_up()).map(|it| it.info.node.id);
        let undialable = BTreeSet::from_iter(undialable);
        for view in views.values() {
            for seen in &view.nodes {
                let id = seen.info.node.id;
                let (node, sessions) =
                    nodes.entry(id).or_insert_with(|| (NodeStatus::new(&seen.info), 0));
                *sessions += u16::from(seen.connected && seen.is_up());
                (node.up, node.ready) = (node.up || seen.connected, *sessions == shard_count);
                node.leader |= view.leader == id;
                node.relay |= view.relays.contains(&node.address);
                node.draining |= seen.draining;
                node.wire_version = node.wire_version.max(seen.wire_version);
                node.running += seen.running;
                // A node reports the same problems to every shard, so one shard's list is enough.
                // Prefer that of a shard that has quarantined it, unless shard 0 cannot dial it.
                let is_undialable = undialable.contains(&id);
                if node.problems.is_empty()
                    || seen.quarantined && !node.quarantined && !is_undialable
                {
                    node.problems.clone_from(&seen.problems);
                }
                node.quarantined |= seen.quarantined;
            }
        }
        for (&shard, view) in views {
            for seen in view.nodes.iter().filter(|it| it.given_up && shard == ShardId(0)) {
                nodes.entry(seen.info.node.id).and_modify(|it| it.0.is_given_up = true);
            }
            let present = view.nodes.iter().filter(|it| it.connected || it.is_up());
            let present = BTreeSet::from_iter(present.map(|it| it.info.node.id));
            let absent = nodes.iter_mut().filter(|(id, _)| !present.contains(id));
            absent.for_each(|(_, (node, _))| node.lost_to.push(shard));
        }
        let shard = |shard| ShardStatus {
            shard,
            leader: views
                .get(&shard)
                .and_then(|view| Some(nodes.get(&view.leader)?.0.name.clone())),
            waiting: views.get(&shard).map_or(0, |view| view.waiting),
            tally: views.get(&shard).map(|view| view.counters).unwrap_or_default(),
        };
        let shards = ShardId::all(shard_count).map(shard).collect();
        let mut nodes: Vec<_> = nodes.into_values().map(|(node, _)| node).collect();
        // Shorter names first, so that n2 comes before n10.
        nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        let demand = Demand::merge(views.values(), &nodes);
        let pools = PoolStatus::merge(views.values(), &nodes);
        Self { nodes, shards, demand, pools }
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
    /// Where it is.
    pub fn site(&self) -> Site<'_> {
        Site::new(self.rack.as_deref(), &self.machine)
    }

    /// What the rule of durability knows of it, given the setting `replicas_on`.
    fn in_farm(&self, replicas_on: &BTreeSet<String>) -> FarmNode<'_> {
        FarmNode {
            rack: self.rack.as_deref(),
            machine: &self.machine,
            keeps_copies: self.keeps_copies,
            may_have_replica: replicas_on.is_empty() || replicas_on.contains(&self.name),
        }
    }

    /// Whether it is up and not draining.
    pub fn is_in_service(&self) -> bool {
        self.up && !self.draining
    }

    fn new(info: &NodeInfo) -> Self {
        let NodeInfo { node, name, machine, rack, slots, memory_bytes, labels, .. } = info.clone();
        Self {
            name,
            up: false,
            ready: false,
            lost_to: Vec::new(),
            is_given_up: false,
            draining: false,
            quarantined: false,
            leader: false,
            relay: false,
            running: 0,
            wire_version: None,
            slots,
            memory_bytes,
            labels,
            machine,
            rack,
            transient: info.is_transient,
            keeps_copies: info.keeps_copies(),
            address: node.address,
            problems: Vec::new(),
        }
    }
}

#[test]
fn a_node_that_only_one_shard_has_given_up_is_known_to_be_lost_to_it() {
    use kiln_protocol::{Liveness, RosterEntry};
    use kiln_types::{Incarnation, NodeId, NodeRef};

    let (id, address) = (NodeId::from_name("d"), ([127, 0, 0, 1], 1).into());
    let info = NodeInfo {
        node: NodeRef { id, incarnation: Incarnation(1), address },
        name: "d".into(),
        machine: "d".into(),
        rack: None,
        is_transient: false,
        slots: 1,
        memory_bytes: 1,
        disk_bytes: 1,
        labels: BTreeSet::new(),
    };
    let view = |seen: Option<(Liveness, bool)>| {
        let entry = seen.map(|(liveness, connected)| RosterEntry {
            info: info.clone(),
            liveness,
            draining: false,
            given_up: false,
            quarantined: false,
            connected,
            wire_version: None,
            running: 0,
            problems: Vec::new(),
        });
        let (nodes, (waiting, waiting_by_labels, counters, pools)) =
            (entry.into_iter().collect(), Default::default());
        RosterView {
            leader: id,
            nodes,
            waiting,
            waiting_by_labels,
            counters,
            pools,
            forcings: Vec::new(),
            last_commit: (0, 0),
            relays: Vec::new(),
        }
    };
    // The second is how a leader that has just been elected sees every node.
    let seen = [
        Some((Liveness::Up, true)),
        Some((Liveness::Up, false)),
        Some((Liveness::Silent, false)),
        None,
    ];
    let status = ClusterStatus::merge(4, &ShardId::all(4).zip(seen.map(view)).collect());
    assert_eq!(status.nodes[0].lost_to, [ShardId(2), ShardId(3)]);
}
