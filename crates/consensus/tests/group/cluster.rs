//! A few nodes in one process, on simulated time, each applying one shard's log to a list.

use std::{sync::Arc, time::Duration};

use kiln_consensus::{
    Config, Event, MemoryDisk, Reign, Replica, ReplicaRole, ReplicaStatus, Replicas, found,
};
use kiln_net::{
    Role, Router,
    testing::{Endpoint, Hub},
};
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef, ShardId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub const SHARD: ShardId = ShardId(0);
/// Longer than any timeout but [`Config::replace_after`].
pub const A_WHILE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Applied {
    pub list: Vec<String>,
    pub reign: Option<Reign<String>>,
    pub restores: usize,
}

pub struct Node {
    pub info: NodeInfo,
    pub disk: MemoryDisk,
    pub endpoint: Endpoint,
    pub applied: Arc<Mutex<Applied>>,
    replicas: Option<Replicas<String>>,
}

pub struct Cluster {
    pub hub: Hub,
    pub nodes: Vec<Node>,
    pub config: Config,
}

async fn apply(mut replica: Replica<String>, applied: &Mutex<Applied>) {
    while let Some(event) = replica.events.recv().await {
        let mut applied = applied.lock();
        match event {
            Event::Committed(commands) => applied.list.extend(commands),
            Event::Restore(state) => {
                applied.list = postcard::from_bytes(&state).unwrap();
                applied.restores += 1;
            }
            Event::Snapshot(reply) => {
                _ = reply.send(postcard::to_stdvec(&applied.list).unwrap().into());
            }
            Event::Lead(reign) => assert!(applied.reign.replace(reign).is_none()),
            Event::Follow => assert!(applied.reign.take().is_some()),
        }
    }
    *applied.lock() = Applied::default();
}

impl Cluster {
    /// `node_count` nodes, of which the first `replica_count` hold the shard.
    pub async fn new(node_count: usize, replica_count: usize) -> Self {
        let config = Config { snapshot_after_bytes: 64 << 10, ..Config::default() };
        let mut cluster = Self { hub: Hub::new(), nodes: Vec::new(), config };
        for index in 0..node_count {
            let name = format!("n{index}");
            let endpoint = cluster.hub.endpoint(&name, Role::Node);
            let (id, address) = (NodeId::from_name(&name), endpoint.address());
            let info = NodeInfo {
                node: NodeRef { id, incarnation: Incarnation(0), address },
                machine: name.clone(),
                name,
                slots: 0,
                memory_bytes: 0,
                labels: Default::default(),
            };
            let (disk, applied) = <(MemoryDisk, _)>::default();
            disk.set_sync_time(Duration::from_millis(1));
            cluster.nodes.push(Node { info, disk, endpoint, applied, replicas: None });
            cluster.start(index).await;
        }
        cluster.found(replica_count).await;
        cluster
    }

    pub async fn found(&self, replica_count: usize) {
        let members: Vec<_> = self.nodes.iter().map(|node| node.endpoint.address()).collect();
        found(&self.operator(), SHARD, &members[..replica_count]).await.unwrap();
    }

    pub fn operator(&self) -> kiln_net::Network {
        self.hub.endpoint("operator", Role::Operator).network()
    }

    pub async fn start(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.info.node.incarnation.0 += 1000;
        node.info.node.address = node.endpoint.address();
        let (disk, network) = (node.disk.clone(), node.endpoint.network());
        let (replicas, mut started) =
            Replicas::open(disk, &node.info, network, self.config.clone()).await.unwrap();
        let mut router = Router::new();
        replicas.serve(&mut router);
        node.endpoint.serve(router);
        node.replicas = Some(replicas);
        node.applied = Arc::default();
        let applied = node.applied.clone();
        tokio::spawn(async move {
            while let Some(replica) = started.recv().await {
                apply(replica, &applied).await;
            }
        });
    }

    pub async fn kill(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.endpoint.stop();
        node.replicas.take().unwrap().stop().await;
        node.disk.lose_power(|| false);
        node.applied = Arc::default();
    }

    pub fn status(&self, index: usize) -> Option<ReplicaStatus> {
        self.nodes[index].replicas.as_ref()?.status().pop()
    }

    pub fn role(&self, index: usize) -> Option<ReplicaRole> {
        Some(self.status(index)?.role)
    }

    pub fn list(&self, index: usize) -> Vec<String> {
        self.nodes[index].applied.lock().list.clone()
    }

    /// The newest reign that any node believes in.
    pub fn reign(&self) -> Option<(usize, Reign<String>)> {
        let reigns = self.nodes.iter().map(|node| node.applied.lock().reign.clone()).enumerate();
        reigns.filter_map(|(index, reign)| Some((index, reign?))).max_by_key(|it| it.1.term())
    }

    pub async fn until(&self, what: &str, holds: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + 8 * A_WHILE;
        while !holds(self) {
            let statuses = || (0..self.nodes.len()).map(|it| self.status(it)).collect::<Vec<_>>();
            assert!(Instant::now() < deadline, "never came true: {what}\n{:#?}", statuses());
            sleep(Duration::from_millis(5)).await;
        }
    }

    pub async fn leader(&self) -> (usize, Reign<String>) {
        self.until("someone leads", |cluster| cluster.reign().is_some()).await;
        self.reign().unwrap()
    }

    pub async fn commit(&self, command: &str) {
        let (leader, reign) = self.leader().await;
        reign.propose(command.into());
        let last = |cluster: &Self| cluster.nodes[leader].applied.lock().list.last().cloned();
        self.until("it commits", |cluster| last(cluster).as_deref() == Some(command)).await;
    }

    /// Waits until exactly `nodes` vote, and each has applied `expected`.
    pub async fn settle(&self, nodes: &[usize], expected: &[impl AsRef<str>]) {
        let settled = |cluster: &Self, index: usize| {
            cluster.status(index).is_some_and(|status| {
                matches!(status.role, ReplicaRole::Leader | ReplicaRole::Voter)
                    && status.members.len() == nodes.len()
                    && nodes.iter().all(|&node| {
                        let address = cluster.nodes[node].endpoint.address();
                        status.members.iter().any(|it| it.voter && it.address == address)
                    })
            }) && cluster.nodes[index]
                .applied
                .lock()
                .list
                .iter()
                .eq(expected.iter().map(AsRef::as_ref))
        };
        self.until("all agree", |cluster| nodes.iter().all(|&node| settled(cluster, node))).await;
    }

    /// Checks that for a while nobody leads.
    pub async fn stays_leaderless(&self) {
        let end = Instant::now() + A_WHILE;
        self.until("time passes", |cluster| {
            assert!(cluster.reign().is_none(), "a replica led without a safe quorum");
            Instant::now() > end
        })
        .await;
    }
}
