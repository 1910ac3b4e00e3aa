//! One stand-in, wired as `node/process/mod.rs` wires a real node.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result};
use kiln_disk::Writers;
use kiln_net::{Credential, Listener, Router, Runtimes, Tls};
use kiln_protocol::{
    GetNodeInfo, GetNodeStats, Identify, Leaders, NodeProcess, NodeStats, PingPeers,
};
use kiln_shard::HistorySettings;
use kiln_store::{Store, StoreConfig, Wiring};
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef};
use kiln_worker::{BootClock, Worker, WorkerConfig};
use tokio::{
    runtime::Builder,
    sync::{oneshot, watch},
};

use crate::replay::ReplayRunner;

const MEMORY_BYTES: u64 = 4 << 30;
const DISK_BYTES: u64 = 1 << 30;
const MAX_WAITING_GUESTS: usize = 1_000;

pub struct StandInConfig {
    pub credential: Credential,
    pub address: SocketAddr,
    pub dir: PathBuf,
    pub contacts: Vec<SocketAddr>,
    pub shard_count: u16,
    pub slots: u32,
}

/// A few stand-ins that share a thread. Dropping it ends all their tasks and closes all their sockets at
/// once, as a crash would.
pub struct Group {
    _alive: oneshot::Sender<()>,
}

impl Group {
    pub fn start(configs: Vec<StandInConfig>) -> Result<Self> {
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(1)
            .thread_keep_alive(Duration::from_secs(1))
            .enable_all()
            .build()?;
        let servers = {
            let _entered = runtime.enter();
            configs.into_iter().map(serve).collect::<Result<Vec<_>>>()?
        };
        let (alive, killed) = oneshot::channel();
        thread::Builder::new().spawn(move || drop((runtime.block_on(killed), servers)))?;
        Ok(Self { _alive: alive })
    }
}

fn serve(config: StandInConfig) -> Result<kiln_net::Server> {
    let (info, runtimes) = (describe(&config), Runtimes::current());
    let StandInConfig { credential, address, dir, contacts, shard_count, .. } = config;
    let network = Tls::network(&credential, runtimes.clone());
    let listener =
        Listener::bind(address).context(address)?.with_backlog(network.backlog().clone());
    let leaders = Leaders::new(network.clone(), contacts, shard_count)
        .with_backoff(info.node.incarnation.0)
        .with_address(address)
        .with_relays(
            Arc::new(credential.clone()),
            kiln_protocol::RELAY_ABOVE_NODES,
            info.node.incarnation.0,
        );
    let worker = Worker::new(worker_config(&info), leaders.clone());
    let wiring = Wiring {
        network,
        shards: Arc::new(leaders.clone()),
        runtime: runtimes.bulk.clone(),
        partners: worker.partners(),
        proxy: worker.proxy(),
        down: worker.down(),
        leading: watch::Sender::default().subscribe(),
        kv: None,
    };
    let (me, tuning) = (info.clone(), Default::default());
    let store = StoreConfig { dir, budget_bytes: DISK_BYTES, copies: 2, me, tuning };
    let store = Store::open_with(store, wiring, Writers::Tasks { latency: || Duration::ZERO })?;

    let mut router = Router::default();
    leaders.serve(&mut router);
    worker.serve(&mut router);
    store.serve(&mut router);
    serve_self(&mut router, info, leaders);
    let server = listener.serve(&credential, router, runtimes)?;
    worker.start(Arc::new(ReplayRunner(store)));
    Ok(server)
}

fn describe(config: &StandInConfig) -> NodeInfo {
    let name = config.credential.holder().name.clone();
    let (id, incarnation) = (NodeId::from_name(&name), Incarnation(rand::random()));
    NodeInfo {
        node: NodeRef { id, incarnation, address: config.address },
        machine: name.clone(),
        name,
        rack: None,
        slots: config.slots,
        memory_bytes: MEMORY_BYTES,
        disk_bytes: DISK_BYTES,
        is_transient: false,
        labels: Default::default(),
    }
}

fn worker_config(info: &NodeInfo) -> WorkerConfig {
    WorkerConfig {
        info: info.clone(),
        max_waiting_guests: MAX_WAITING_GUESTS,
        clock: Box::new(BootClock),
        retention: HistorySettings::default().retention(),
        settings: Default::default(),
    }
}

/// Answers the calls by which leaders, peers and the replay check on a node.
fn serve_self(router: &mut Router, info: NodeInfo, leaders: Leaders) {
    let process = NodeProcess { node: info.node, pid: std::process::id(), dir: Default::default() };
    router.on_call(move |_, Identify| std::future::ready(process.clone()));
    router.on_call(move |_, GetNodeInfo| std::future::ready(info.clone()));
    router.on_call(|_, _: GetNodeStats| std::future::ready(NodeStats::default()));
    router.on_call(move |_, PingPeers(nodes)| {
        let leaders = leaders.clone();
        async move { leaders.unreachable_among(nodes).await }
    });
}
