//! One node: what lasts across its restarts, and how its process is wired.

use std::{
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::Duration,
};

use kiln_consensus::{MemoryDisk, ReplicaStatus, Replicas};
use kiln_net::{Peer, Role, Router};
use kiln_protocol::Leaders;
use kiln_shard::{LocalShards, MemoryBlobs, MemoryResults, ShardEntry};
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef};
use kiln_worker::{LeaseClock, Worker};

use crate::{
    history::History,
    machine::{
        dialer::dialer,
        network::{Machine, SimNetwork, address},
        process::SimProcess,
    },
    now,
    tap::tap,
    workload::{AdmitAll, guest::SimRunner},
};

/// What all of a cluster's nodes have in common.
#[derive(Clone, Debug)]
pub(crate) struct SimConfig {
    pub contacts: Vec<SocketAddr>,
    pub shard_count: u16,
    pub replica_count: usize,
    pub slots: u32,
    pub max_waiting_guests: usize,
    pub consensus: kiln_consensus::ConsensusConfig,
    pub results: MemoryResults,
    pub blobs: MemoryBlobs,
}

pub(crate) struct SimNode {
    pub machine: Machine,
    pub port: u16,
    pub disk: MemoryDisk,
    /// It is not run before this: it is dead if it has no process, and otherwise paused.
    pub idle_until: Duration,
    pub process: Option<(SimProcess, Arc<OnceLock<Replicas<ShardEntry>>>)>,
}

struct SimulatedClock;

impl LeaseClock for SimulatedClock {
    fn now(&self) -> Duration {
        now()
    }
}

impl SimNode {
    pub fn address(&self) -> SocketAddr {
        address(self.machine, self.port)
    }

    pub fn replicas(&self) -> Vec<ReplicaStatus> {
        let replicas = self.process.as_ref().and_then(|(_, replicas)| replicas.get());
        replicas.map(Replicas::status).unwrap_or_default()
    }

    pub fn start(&mut self, seed: u64, shape: &SimConfig, network: &SimNetwork, history: &History) {
        let name = format!("n{}", self.machine);
        let (id, incarnation) = (NodeId::from_name(&name), Incarnation(seed));
        let info = NodeInfo {
            node: NodeRef { id, incarnation, address: self.address() },
            machine: name.clone(),
            name,
            slots: shape.slots,
            memory_bytes: 1 << 30,
            disk_bytes: 0,
            labels: Default::default(),
        };
        let (process, replicas) = (SimProcess::new(&info.name, seed), Arc::default());
        let boot = Boot {
            machine: self.machine,
            info,
            disk: self.disk.clone(),
            shape: shape.clone(),
            network: network.clone(),
            history: history.clone(),
        };
        process.spawn(boot.run(Arc::clone(&replicas)));
        self.process = Some((process, replicas));
    }
}

struct Boot {
    machine: Machine,
    info: NodeInfo,
    disk: MemoryDisk,
    shape: SimConfig,
    network: SimNetwork,
    history: History,
}

impl Boot {
    async fn run(self, shown: Arc<OnceLock<Replicas<ShardEntry>>>) {
        let Self { machine, info, disk, shape, network, history } = self;
        let node = info.node;
        let calls = dialer(&network, machine, Peer { name: info.name.clone(), role: Role::Node });
        let leaders = Leaders::new(calls.clone(), shape.contacts.clone(), shape.shard_count)
            .with_backoff(node.incarnation.0)
            .with_address(node.address);
        let consensus = kiln_consensus::ConsensusConfig {
            contacts: shape.contacts,
            shard_count: shape.shard_count,
            ..shape.consensus
        };
        let opened = Replicas::open(disk, &info, calls, consensus).await;
        let (replicas, started) = opened.expect("a disk in memory can be listed");
        let (max_waiting_guests, clock) = (shape.max_waiting_guests, Box::new(SimulatedClock));
        let worker = kiln_worker::WorkerConfig {
            info,
            max_waiting_guests,
            clock,
            retention: Default::default(),
            settings: Default::default(),
        };
        let worker = Worker::new(worker, leaders.clone());
        let shards = LocalShards::new(node.address, leaders.clone(), Default::default());

        let mut router = Router::new();
        leaders.serve(&mut router);
        worker.serve(&mut router);
        replicas.serve(&mut router);
        shards.serve(&mut router);
        shards.start(tap(started, history.clone()), Arc::new(AdmitAll(shape.results, shape.blobs)));
        worker.start(Arc::new(SimRunner { machine, node, partners: worker.partners(), history }));
        _ = shown.set(replicas);

        let (router, mut listener) = (Arc::new(router), network.listen(node.address));
        while let Some((socket, peer)) = listener.recv().await {
            tokio::spawn(router.clone().serve(socket, peer));
        }
    }
}
