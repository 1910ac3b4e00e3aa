//! A few nodes in one process, on simulated time, each applying one shard's log to a list.

use std::{sync::Arc, time::Duration};

use kiln_consensus::{
    ConsensusConfig, Leadership, MemoryDisk, OperatorError, RecoveryPlan, Replica, ReplicaEvent,
    ReplicaRole, ReplicaStatus, Replicas, bootstrap, plan_recovery,
};
use kiln_net::{
    Access, Call, Lane, Network, Role, Router,
    testing::{Endpoint, Hub},
};
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef, ShardId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub const SHARD: ShardId = ShardId(0);
/// Longer than any timeout but [`ConsensusConfig::replace_after`].
pub const A_WHILE: Duration = Duration::from_secs(15);

/// Stands for any other control call that a node may be busy with.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Unanswered(pub bytes::Bytes);

impl Call for Unanswered {
    const METHOD: &'static str = "test.unanswered";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = ();
}

#[derive(Default)]
pub struct Applied {
    pub list: Vec<String>,
    pub leadership: Option<Leadership<String>>,
    pub restores: usize,
}

pub struct Node {
    pub info: NodeInfo,
    pub disk: MemoryDisk,
    pub endpoint: Endpoint,
    /// What the rest of the node would make its calls on.
    pub network: Network,
    pub applied: Arc<Mutex<Applied>>,
    pub replicas: Option<Replicas<String>>,
    /// A call that fails, from the node's next start.
    pub deaf_to: Option<&'static str>,
}

pub struct Cluster {
    pub hub: Hub,
    pub nodes: Vec<Node>,
    pub config: ConsensusConfig,
    /// The nodes that each new leader is told of.
    roster: Arc<Mutex<Vec<NodeInfo>>>,
}

async fn apply(
    mut replica: Replica<String>,
    applied: &Mutex<Applied>,
    roster: &Mutex<Vec<NodeInfo>>,
) {
    while let Some(event) = replica.events.recv().await {
        let mut applied = applied.lock();
        match event {
            ReplicaEvent::Committed(commands) => applied.list.extend(commands),
            ReplicaEvent::Restore(state) => {
                applied.list = postcard::from_bytes(&state).unwrap();
                applied.restores += 1;
            }
            ReplicaEvent::Snapshot(reply) => {
                _ = reply.send(postcard::to_stdvec(&applied.list).unwrap().into());
            }
            ReplicaEvent::Lead(leadership) => {
                let roster = roster.lock();
                let given_up = roster.iter().filter(|_| leadership.generation() > 0);
                leadership.describe_farm(&*roster, given_up.map(|it| it.node.id).collect());
                assert!(applied.leadership.replace(leadership).is_none())
            }
            ReplicaEvent::Follow => assert!(applied.leadership.take().is_some()),
        }
    }
    *applied.lock() = Applied::default();
}

impl Cluster {
    /// `node_count` nodes, of which the first `replica_count` hold the shard.
    pub async fn new(node_count: usize, replica_count: usize) -> Self {
        let config =
            ConsensusConfig { snapshot_after_bytes: 64 << 10, ..ConsensusConfig::default() };
        let mut cluster =
            Self { hub: Hub::new(), nodes: Vec::new(), config, roster: Arc::default() };
        for index in 0..node_count {
            let name = format!("n{index}");
            let endpoint = cluster.hub.endpoint(&name, Role::Node);
            let (id, address) = (NodeId::from_name(&name), endpoint.address());
            let info = NodeInfo {
                node: NodeRef { id, incarnation: Incarnation(0), address },
                machine: name.clone(),
                rack: None,
                is_transient: false,
                name,
                slots: 0,
                memory_bytes: 0,
                disk_bytes: 0,
                labels: Default::default(),
            };
            let (disk, applied) = <(MemoryDisk, _)>::default();
            disk.set_sync_time(Duration::from_millis(1));
            let network = endpoint.network();
            cluster.nodes.push(Node {
                info,
                disk,
                endpoint,
                network,
                applied,
                replicas: None,
                deaf_to: None,
            });
            cluster.start(index).await;
        }
        cluster
            .roster
            .lock()
            .extend(cluster.nodes[..replica_count].iter().map(|it| it.info.clone()));
        cluster.bootstrap(replica_count).await;
        cluster
    }

    pub async fn bootstrap(&self, replica_count: usize) {
        let members: Vec<_> = self.nodes.iter().map(|node| node.endpoint.address()).collect();
        bootstrap(&self.operator(), SHARD, 1, &members[..replica_count]).await.unwrap();
    }

    pub fn operator(&self) -> Network {
        self.hub.endpoint("operator", Role::Operator).network()
    }

    pub async fn start(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.info.node.incarnation.0 += 1000;
        node.info.node.address = node.endpoint.address();
        node.network = node.endpoint.network();
        let (disk, network) = (node.disk.clone(), node.network.clone());
        let (replicas, mut started) =
            Replicas::open(disk, &node.info, network, self.config.clone()).await.unwrap();
        let mut router = Router::new();
        replicas.serve(&mut router);
        router.on_call(|_, Unanswered(_)| std::future::pending());
        if let Some(deaf_to) = node.deaf_to {
            router.gate(move |_, method| method != deaf_to);
        }
        node.endpoint.serve(router);
        node.replicas = Some(replicas);
        node.applied = Arc::default();
        let (applied, roster) = (node.applied.clone(), self.roster.clone());
        tokio::spawn(async move {
            while let Some(replica) = started.recv().await {
                apply(replica, &applied, &roster).await;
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

    /// Starts a stopped node at a new address.
    pub async fn start_elsewhere(&mut self, index: usize) {
        self.nodes[index].endpoint = self.hub.endpoint(&self.nodes[index].info.name, Role::Node);
        self.start(index).await;
    }

    /// Tells this leader and all later ones of every node, as if each had just joined.
    pub async fn enrol_all(&self) {
        *self.roster.lock() = self.nodes.iter().map(|it| it.info.clone()).collect();
        self.leader().await.1.describe_farm(&*self.roster.lock(), Default::default());
    }

    /// Tells the leader that these nodes are in service.
    pub async fn offer(&self, nodes: &[usize]) {
        let hosts = nodes.iter().map(|&node| self.nodes[node].info.clone()).collect();
        self.leader().await.1.offer_hosts(hosts);
    }

    /// Plans a forced recovery in which the operator vouches for `nodes`.
    pub async fn plan(&self, nodes: &[usize]) -> Result<RecoveryPlan, OperatorError> {
        let nodes = nodes.iter().map(|&node| self.nodes[node].info.node);
        let (addresses, ids): (Vec<_>, Vec<_>) = nodes.map(|it| (it.address, it.id)).unzip();
        plan_recovery(&self.operator(), SHARD, &addresses, &ids).await
    }

    /// Forces a recovery, which must put nothing at risk.
    pub async fn force(&self, nodes: &[usize]) {
        let plan = self.plan(nodes).await.unwrap();
        assert!(plan.at_risk.is_empty(), "{:?} are at risk", plan.at_risk);
        plan.carry_out(&self.operator()).await.unwrap();
    }

    /// The nodes whose commits a forced recovery of `nodes` might lose.
    pub async fn at_risk(&self, nodes: &[usize]) -> Vec<usize> {
        let at_risk = self.plan(nodes).await.unwrap().at_risk;
        let is_at_risk =
            |&node: &usize| at_risk.iter().any(|it| it.node == self.nodes[node].info.node.id);
        (0..self.nodes.len()).filter(is_at_risk).collect()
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

    /// The newest leadership that any node believes in.
    pub fn leadership(&self) -> Option<(usize, Leadership<String>)> {
        let leaderships =
            self.nodes.iter().map(|node| node.applied.lock().leadership.clone()).enumerate();
        leaderships
            .filter_map(|(index, leadership)| Some((index, leadership?)))
            .max_by_key(|it| it.1.term())
    }

    pub async fn until(&self, what: &str, holds: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + 8 * A_WHILE;
        while !holds(self) {
            let statuses = || (0..self.nodes.len()).map(|it| self.status(it)).collect::<Vec<_>>();
            assert!(Instant::now() < deadline, "never came true: {what}\n{:#?}", statuses());
            sleep(Duration::from_millis(5)).await;
        }
    }

    pub async fn leader(&self) -> (usize, Leadership<String>) {
        self.until("someone leads", |cluster| cluster.leadership().is_some()).await;
        self.leadership().unwrap()
    }

    pub async fn commit(&self, command: &str) {
        let (leader, leadership) = self.leader().await;
        leadership.propose(command.into());
        let last = |cluster: &Self| cluster.nodes[leader].applied.lock().list.last().cloned();
        self.until("it commits", |cluster| last(cluster).as_deref() == Some(command)).await;
    }

    /// Waits until exactly `nodes` vote, and each has applied `expected`.
    pub async fn settle(&self, nodes: &[usize], expected: &[impl AsRef<str>]) {
        let settled = |cluster: &Self, index: usize| {
            cluster.status(index).is_some_and(|status| {
                matches!(status.role, ReplicaRole::Leader | ReplicaRole::Voter)
                    && status.members.len() == nodes.len()
                    && status.members.iter().all(|it| !it.is_joining && !it.is_leaving)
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

    /// Cuts node 0 off once nodes 1 and 2 have their floors, and before it can lend them its log.
    pub async fn cut_off_the_lender(&self) {
        let runs = |it: &Self, node| it.status(node).is_some_and(|it| it.term > 0);
        self.until("both have floors", |it| runs(it, 1) && runs(it, 2)).await;
        self.nodes[0].endpoint.cut();
    }

    /// Checks that for a while nobody leads.
    pub async fn stays_leaderless(&self) {
        let end = Instant::now() + A_WHILE;
        self.until("time passes", |cluster| {
            assert!(cluster.leadership().is_none(), "a replica led without a safe quorum");
            Instant::now() > end
        })
        .await;
    }
}
