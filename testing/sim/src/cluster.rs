//! The nodes and the client, run a few milliseconds at a time.

use std::{sync::Arc, time::Duration};

use kiln_consensus::{ConsensusConfig, MemoryDisk, ReplicaRole, ReplicaStatus};
use kiln_net::{Peer, Role};
use kiln_protocol::Leaders;
use kiln_types::ShardId;
use rand::{Rng as _, SeedableRng, seq::IndexedRandom};
use tokio::task::JoinHandle;

use crate::{
    Rng, TOTAL_WAIT_LIMIT, WAIT_LIMIT,
    history::{
        FaultKind::{self, Unreachable},
        FaultWindow, History,
    },
    machine::{
        dialer::dialer,
        network::{Machine, SimNetwork, address},
        process::{SimProcess, set_now},
    },
    node::{Layers, SimConfig, SimNode},
    now,
    workload::client::SimClient,
};

const FIRST_PORT: u16 = 7000;

pub(crate) struct SimCluster {
    pub nodes: Vec<SimNode>,
    pub network: SimNetwork,
    pub history: History,
    pub shape: SimConfig,
    /// It is on the machine after the last node's.
    client: (SimProcess, SimClient),
    rng: Rng,
}

pub(crate) fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there are choices")
}

/// Some farms have the settings that ship. Most replace replicas and take snapshots sooner.
pub(crate) fn random_shape(rng: &mut Rng, layers: Layers, node_count: usize) -> SimConfig {
    let hurried = ConsensusConfig {
        replace_after: Duration::from_secs(pick(rng, &[2, 5, 45])),
        snapshot_after_bytes: pick(rng, &[2 << 10, 32 << 10, 8 << 20]),
        ..ConsensusConfig::default()
    };
    SimConfig {
        layers,
        results: Default::default(),
        blobs: Default::default(),
        roster: Default::default(),
        lateness: Default::default(),
        contacts: (0..node_count).map(|machine| address(machine, FIRST_PORT)).collect(),
        shard_count: if layers == Layers::All { rng.random_range(1..=2) } else { 1 },
        replica_count: pick(rng, &[3, 3, 3, 4, 4, 4, 5]).min(node_count),
        slots: rng.random_range(1..=4),
        max_waiting_guests: pick(rng, &[1, 4, 1000, 1000]),
        relay_above_nodes: kiln_protocol::RELAY_ABOVE_NODES,
        consensus: if rng.random_bool(0.3) { ConsensusConfig::default() } else { hurried },
    }
}

impl SimCluster {
    /// A farm of 3 to 6 nodes that run jobs.
    pub fn random(rng: &mut Rng) -> Self {
        let node_count = rng.random_range(3..=6);
        Self::new(rng.random(), random_shape(rng, Layers::All, node_count), 0)
    }

    /// A farm of 5 to 8 nodes and 3 to 5 shards.
    pub fn with_many_shards(rng: &mut Rng) -> Self {
        let (node_count, shard_count) = (rng.random_range(5..=8), rng.random_range(3..=5));
        let shape = SimConfig { shard_count, ..random_shape(rng, Layers::All, node_count) };
        Self::new(rng.random(), shape, 0)
    }

    /// The nodes at the contacts' addresses start. `spare_count` more machines stand unused.
    pub fn new(seed: u64, shape: SimConfig, spare_count: usize) -> Self {
        set_now(Duration::ZERO);
        let mut rng = Rng::seed_from_u64(seed);
        tracing::info!(?shape);
        let (network, history) = (SimNetwork::new(rng.random()), History::default());
        let node = |machine| SimNode {
            machine,
            name: format!("n{machine}"),
            port: FIRST_PORT,
            side: None,
            folder: Default::default(),
            disk: MemoryDisk::default(),
            is_used: machine < shape.contacts.len(),
            is_arriving: Arc::new(true.into()),
            idle_until: Duration::ZERO,
            process: None,
        };
        let nodes: Vec<_> = (0..shape.contacts.len() + spare_count).map(node).collect();
        let process = SimProcess::new("client", rng.random());
        let peer = Peer { name: "ada".into(), role: Role::Operator };
        let calls = process.within(|| dialer(&network, nodes.len(), peer));
        let client = SimClient {
            layers: shape.layers,
            leaders: Leaders::new(calls, shape.contacts.clone(), shape.shard_count),
            nodes: shape.contacts.clone(),
            replica_count: shape.replica_count,
            history: history.clone(),
        };
        let mut cluster = Self { nodes, network, history, shape, client: (process, client), rng };
        cluster.heal();
        cluster.step();
        cluster
    }

    pub fn now(&self) -> Duration {
        now()
    }

    /// Steps are longer while the network is quiet. Timers keep their exact times within one.
    pub fn step(&mut self) {
        let step_ms = if self.network.deliver() { 1 } else { self.rng.random_range(1..=12) };
        let end = now() + Duration::from_millis(step_ms);
        for node in self.nodes.iter_mut().filter(|node| node.is_used && node.idle_until <= now()) {
            if node.process.is_none() {
                tracing::info!("starting n{}", node.machine);
                node.start(self.rng.random(), &self.shape, &self.network, &self.history);
            }
            node.process.iter().for_each(|(process, _)| process.run_until(end));
        }
        self.client.0.run_until(end);
        set_now(end);
    }

    pub fn run_for(&mut self, length: Duration) {
        let end = now() + length;
        while now() < end {
            self.step();
        }
    }

    pub fn run_until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) -> Result<(), String> {
        self.run_within(TOTAL_WAIT_LIMIT, what, holds)
    }

    pub fn run_within(
        &mut self,
        most: Duration,
        what: &str,
        holds: impl FnMut(&Self) -> bool,
    ) -> Result<(), String> {
        self.wait((WAIT_LIMIT, most), what, holds)
    }

    /// Runs until the condition holds. `most_idle` counts only time in which no guest is at work.
    pub fn wait(
        &mut self,
        (most_idle, most): (Duration, Duration),
        what: &str,
        mut holds: impl FnMut(&Self) -> bool,
    ) -> Result<(), String> {
        tracing::info!("waiting until {what}");
        let (mut deadline, last_deadline) = (now() + most_idle, now() + most);
        while !holds(self) {
            if let Some(violation) = self.history.lock().violations.first() {
                return Err(violation.clone());
            }
            if now() > deadline.min(last_deadline) {
                self.nodes.iter().for_each(SimNode::log_replicas);
                return Err(format!("gave up at {:?} waiting until {what}", now()));
            }
            let before = now();
            (0..10).for_each(|_| self.step());
            if !self.history.lock().working.is_empty() {
                deadline += now() - before;
            }
        }
        Ok(())
    }

    pub fn start_client<F>(&self, work: impl FnOnce(SimClient) -> F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        self.client.0.spawn(work(self.client.1.clone()))
    }

    pub fn run_client<F>(
        &mut self,
        what: &str,
        work: impl FnOnce(SimClient) -> F,
    ) -> Result<(), String>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let work = self.start_client(work);
        self.run_until(what, |_| work.is_finished())
    }

    pub fn leaders(&self) -> Vec<Machine> {
        let leads =
            |node: &&SimNode| node.replicas().iter().any(|it| it.role == ReplicaRole::Leader);
        self.nodes.iter().filter(leads).map(|node| node.machine).collect()
    }

    /// The status of `shard`'s leader, if it has one that hears from a quorum.
    pub fn leader_of(&self, shard: ShardId) -> Option<ReplicaStatus> {
        self.leaders_of(shard).next()
    }

    /// The same, for every generation of it.
    pub fn leaders_of(&self, shard: ShardId) -> impl Iterator<Item = ReplicaStatus> {
        let replicas =
            self.nodes.iter().filter(|it| it.idle_until <= now()).flat_map(SimNode::replicas);
        replicas.filter(move |it| {
            it.shard == shard && it.role == ReplicaRole::Leader && it.trouble.is_none()
        })
    }

    /// Whether each shard has all its replicas, caught up and agreed on who and where they are,
    /// and no others.
    pub fn is_healthy(&self) -> bool {
        self.is_healthy_among(|_| true)
    }

    /// The same, if only the machines that `count` are looked at, and may have members.
    pub fn is_healthy_among(&self, counts: impl Fn(Machine) -> bool) -> bool {
        let nodes = || self.nodes.iter().filter(|it| counts(it.machine));
        let all: Vec<_> = nodes().flat_map(SimNode::replicas).collect();
        ShardId::all(self.shape.shard_count).all(|shard| {
            let replicas: Vec<_> = all.iter().filter(|replica| replica.shard == shard).collect();
            let is_healthy = |replica: &&ReplicaStatus| {
                matches!(replica.role, ReplicaRole::Leader | ReplicaRole::Voter)
                    && !replica.is_changing_members
                    && replica.members.len() == replicas.len()
                    && replica
                        .members
                        .iter()
                        .all(|member| nodes().any(|it| it.address() == member.address))
                    && replica
                        .members
                        .iter()
                        .map(|it| it.node)
                        .eq(replicas[0].members.iter().map(|it| it.node))
            };
            replicas.len() == self.shape.replica_count
                && replicas.iter().all(is_healthy)
                && replicas.iter().any(|replica| replica.role == ReplicaRole::Leader)
        })
    }

    pub fn record_fault(&self, machine: Machine, until: Duration, kind: FaultKind) {
        self.history.lock().fault_windows.push(FaultWindow { machine, from: now(), until, kind });
    }

    /// Kills a node's process. Its kernel keeps what was written, and refuses connections.
    pub fn kill(&mut self, machine: Machine, length: Duration) {
        self.network.close_all(machine);
        let node = &mut self.nodes[machine];
        node.process = None;
        node.idle_until = now() + length;
        self.record_fault(machine, now() + length, Unreachable);
    }

    /// Kills a node's machine. What was not fsynced is torn, and nothing answers at its address.
    pub fn power_off(&mut self, machine: Machine, length: Duration) {
        self.kill(machine, length);
        let survival = pick(&mut self.rng, &[0.0, 0.5, 0.9]);
        self.nodes[machine].disk.lose_power(|| self.rng.random_bool(survival));
        self.network.reset(machine);
        (0..=self.nodes.len()).for_each(|other| self.network.cut(machine, other, now() + length));
    }

    /// Each machine comes back within `most`.
    pub fn lose_power(&mut self, most: Duration) {
        for machine in 0..self.nodes.len() {
            let length = most.mul_f64(self.rng.random());
            self.power_off(machine, length);
        }
    }

    pub fn repair_disk(&mut self, machine: Machine) {
        let disk = &self.nodes[machine].disk;
        disk.set_failing(false);
        disk.set_sync_time(Duration::from_millis(pick(&mut self.rng, &[0, 1, 4, 20])));
    }

    pub fn heal(&mut self) {
        self.network.resume_connections();
        self.heal_machines();
    }

    /// Ends every fault, but for messages that are late.
    pub fn heal_machines(&mut self) {
        self.network.heal();
        for machine in 0..self.nodes.len() {
            self.nodes[machine].idle_until = Duration::ZERO;
            self.repair_disk(machine);
        }
        self.history.lock().fault_windows.iter_mut().for_each(|it| it.until = it.until.min(now()));
    }
}
