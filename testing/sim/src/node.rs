//! One node: what lasts across its restarts, and how its process is wired.

use std::{
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use kiln_consensus::{
    ConsensusConfig, LogCommand, MemberStatus, MemoryDisk, Replica, ReplicaStatus, Replicas,
};
use kiln_net::{Network, Peer, Role, Router, testing::Trusting};
use kiln_protocol::{Leaders, session::FolderStamp};
use kiln_shard::{LocalShards, MemoryBlobs, MemoryResults, ShardEntry};
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef};
use kiln_worker::{LeaseClock, Worker};
use tokio::sync::mpsc;

use crate::{
    history::History,
    machine::{
        dialer::dialer,
        network::{Machine, SimNetwork, address},
        process::SimProcess,
    },
    now,
    tap::tap,
    workload::{
        AdmitAll,
        counter::{Counter, Roster},
        guest::SimRunner,
    },
};

/// How much of Kiln the nodes run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Layers {
    /// Consensus, the ledger, the scheduler and workers, with jobs.
    All,
    /// Only consensus, whose leaders propose numbers. That is several times as fast.
    Consensus,
}

/// What all of a cluster's nodes have in common.
#[derive(Clone, Debug)]
pub(crate) struct SimConfig {
    pub layers: Layers,
    pub contacts: Vec<SocketAddr>,
    pub shard_count: u16,
    pub replica_count: usize,
    pub slots: u32,
    pub max_waiting_guests: usize,
    pub relay_above_nodes: u32,
    pub consensus: ConsensusConfig,
    pub results: MemoryResults,
    pub blobs: MemoryBlobs,
    pub roster: Roster,
    pub lateness: crate::late::Lateness,
}

/// One of the two parts of a divided farm.
#[derive(Clone, Copy)]
pub(crate) struct Side {
    pub is_second: bool,
    /// Whether its nodes say that they share a machine, and not a rack.
    pub is_machine: bool,
}

pub(crate) struct SimNode {
    pub machine: Machine,
    /// A copy of another node's folder has that node's.
    pub name: String,
    pub port: u16,
    pub side: Option<Side>,
    pub disk: MemoryDisk,
    /// Whether the farm has a node on this machine at all.
    pub is_used: bool,
    /// Whether the shards may take it at a new address. That ends once it has joined them all.
    pub is_arriving: Arc<AtomicBool>,
    /// A folder keeps this even when it is emptied, which can only make a shard stricter with it.
    pub folder: FolderStamp,
    /// It is not run before this: it is dead if it has no process, and otherwise paused.
    pub idle_until: Duration,
    pub process: Option<(SimProcess, StatusSource)>,
}

/// Gives the status of a process's replicas, once it has opened them.
type StatusSource = Arc<OnceLock<Box<dyn Fn() -> Vec<ReplicaStatus> + Send + Sync>>>;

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

    /// What `kiln node --moved` does, at a new port. Call this while it is not running.
    pub fn move_on(&mut self) {
        self.port += 1;
        self.folder = self.folder.moved();
        self.is_arriving.store(true, Relaxed);
    }

    /// The machine and the rack that its configuration names.
    pub fn site(&self) -> (String, Option<String>) {
        let name = |side: Side| if side.is_second { "second" } else { "first" }.into();
        match self.side {
            Some(side) if side.is_machine => (name(side), None),
            side => (format!("m{}", self.machine), side.map(name)),
        }
    }

    pub fn id(&self) -> NodeId {
        NodeId::from_name(&self.name)
    }

    pub fn replicas(&self) -> Vec<ReplicaStatus> {
        let Some((process, source)) = &self.process else { return Vec::new() };
        source.get().map(|status| process.within(status)).unwrap_or_default()
    }

    pub fn is_running_without_replicas(&self) -> bool {
        self.process.as_ref().is_some_and(|it| it.1.get().is_some()) && self.replicas().is_empty()
    }

    pub fn log_replicas(&self) {
        for ReplicaStatus { shard, role, term, members, trouble, .. } in self.replicas() {
            let mark = |it: &MemberStatus| match (it.is_joining, it.is_leaving, it.voter) {
                (true, ..) => " joins",
                (_, true, _) => " leaves",
                (.., voter) => {
                    if voter {
                        ""
                    } else {
                        " learns"
                    }
                }
            };
            let members =
                Vec::from_iter(members.iter().map(|it| format!("{}{}", it.address, mark(it))));
            tracing::info!(%shard, ?role, term, ?members, trouble, "n{}", self.machine);
        }
    }

    pub fn start(&mut self, seed: u64, shape: &SimConfig, network: &SimNetwork, history: &History) {
        let name = self.name.clone();
        let (id, incarnation) = (self.id(), Incarnation(seed));
        let (machine, rack) = self.site();
        let info = NodeInfo {
            node: NodeRef { id, incarnation, address: self.address() },
            machine,
            rack,
            is_transient: false,
            name,
            slots: shape.slots,
            memory_bytes: 1 << 30,
            disk_bytes: 1 << 30,
            labels: Default::default(),
        };
        let (process, replicas) =
            (SimProcess::new(&format!("n{}", self.machine), seed), Arc::default());
        let boot = Boot {
            machine: self.machine,
            info,
            disk: self.disk.clone(),
            is_arriving: self.is_arriving.clone(),
            folder: self.folder,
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
    is_arriving: Arc<AtomicBool>,
    folder: FolderStamp,
    shape: SimConfig,
    network: SimNetwork,
    history: History,
}

impl Boot {
    async fn run(self, shown: StatusSource) {
        let peer = Peer { name: self.info.name.clone(), role: Role::Node };
        let (calls, mut router) = (dialer(&self.network, self.machine, peer), Router::new());
        match self.shape.layers {
            Layers::All => self.start_all(calls, &mut router, shown).await,
            Layers::Consensus => self.start_consensus(calls, &mut router, shown).await,
        }
        let (router, mut listener) =
            (Arc::new(router), self.network.listen(self.info.node.address));
        while let Some((socket, peer)) = listener.recv().await {
            tokio::spawn(router.clone().serve(socket, peer));
        }
    }

    async fn open_replicas<C: LogCommand>(
        &self,
        calls: Network,
        router: &mut Router,
        shown: StatusSource,
    ) -> mpsc::Receiver<Replica<C>> {
        let consensus = ConsensusConfig {
            contacts: self.shape.contacts.clone(),
            shard_count: self.shape.shard_count,
            ..self.shape.consensus.clone()
        };
        let opened = Replicas::open(self.disk.clone(), &self.info, calls, consensus).await;
        let (replicas, started) = opened.expect("a disk in memory can be listed");
        replicas.serve(router);
        _ = shown.set(Box::new(move || replicas.status()));
        started
    }

    async fn start_consensus(&self, calls: Network, router: &mut Router, shown: StatusSource) {
        let started = self.open_replicas(calls, router, shown).await;
        let (roster, network) = (self.shape.roster.clone(), self.network.clone());
        roster.join(self.machine, self.info.clone(), self.is_arriving.swap(false, Relaxed));
        let counter =
            Counter { machine: self.machine, roster, network, history: self.history.clone() };
        tokio::spawn(counter.run(started));
    }

    fn arrive(&self, worker: &Worker) {
        let (worker, is_arriving) = (worker.clone(), self.is_arriving.clone());
        if !is_arriving.load(Relaxed) {
            return worker.keep_address();
        }
        tokio::spawn(async move {
            while !worker.has_every_lease() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            is_arriving.store(false, Relaxed);
        });
    }

    async fn start_all(&self, calls: Network, router: &mut Router, shown: StatusSource) {
        let (machine, node, shape) = (self.machine, self.info.node, self.shape.clone());
        let peer = Peer { name: self.info.name.clone(), role: Role::Node };
        let leaders = Leaders::new(calls.clone(), shape.contacts, shape.shard_count)
            .with_backoff(node.incarnation.0)
            .with_address(node.address)
            .with_relays(Arc::new(Trusting(peer)), shape.relay_above_nodes, node.incarnation.0);
        let started = self.open_replicas::<ShardEntry>(calls, router, shown).await;
        let worker = kiln_worker::WorkerConfig {
            info: self.info.clone(),
            max_waiting_guests: shape.max_waiting_guests,
            clock: Box::new(SimulatedClock),
            retention: Default::default(),
            settings: Default::default(),
        };
        let worker = Worker::new(worker, leaders.clone());
        worker.run_on(self.folder);
        self.arrive(&worker);
        let shards = LocalShards::new(node.address, leaders.clone(), Default::default());

        leaders.serve(router);
        worker.serve(router);
        let peeked = worker.clone();
        router.on_call(move |_, kiln_protocol::watch::Peek(attempts)| {
            std::future::ready(attempts.iter().map(|it| peeked.snapshot(it.0)).collect())
        });
        shards.serve(router);
        let history = self.history.clone();
        let services = AdmitAll(shape.results, shape.blobs, shape.lateness);
        shards.start(tap(started, history.clone()), Arc::new(services));
        let (shard_count, partners) = (shape.shard_count, worker.partners());
        worker.start(Arc::new(SimRunner { machine, node, shard_count, partners, history }));
    }
}
