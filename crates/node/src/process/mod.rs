//! Starts a node: creates its runtimes, builds and connects its parts, and serves until it is told
//! to stop.

mod belonging;
mod contacts;
mod credentials;
mod data_dir;
mod gate;
mod home;
mod ledger_room;
mod native;
mod preflight;
mod revocations;
mod shutdown;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use kiln_consensus::{ConsensusConfig, FolderDisk, Replica, Replicas};
use kiln_kv::{Kv, KvHost};
use kiln_native::Runner;
use kiln_net::{Credential, Network, Router, Runtimes, Tls};
use kiln_protocol::{
    GetConfig, GetNodeInfo, GetNodeStats, Identify, Leaders, NodeProcess, NodeStats, PingPeers,
};
use kiln_sandbox::{Compiler, Sandbox};
use kiln_shard::{LocalShards, ShardEntry};
use kiln_store::{Store, Wiring};
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef};
use kiln_worker::{BootClock, Worker};
use rustix::{
    process::{getpriority_process, setpriority_process},
    thread::gettid,
    time::{ClockId, clock_gettime},
};
use tokio::{
    runtime::{Builder, Handle},
    signal::unix::{SignalKind, signal},
    sync::mpsc,
};

use self::preflight::ResolvedConfig;
pub(crate) use self::revocations::RevocationList;
pub use self::{
    credentials::write_private,
    home::{has_run_elsewhere, may_have_moved, record_move},
    native::{NATIVE_HELPER_COMMAND, start_native_runner},
    preflight::check,
    revocations::revocations_beside,
};
use crate::{
    NodeConfig,
    attempt::{AttemptLogs, AttemptTrace, LoadThrottle, NodeContext, NodeRunner},
    health::{DescriptorCheck, MemoryCheck, NativeCheck, callbacks},
    hints::Profiles,
    modules::{ModuleLoader, SharedCode},
    observation::Observations,
    reuse::ReplicaDirectory,
    shard_backend::ShardBackend,
    threads::set_scheduling_policy,
};

/// On a busy machine, moving data yields to leases and consensus, and guests yield to both. The
/// steps are small, for the reason that `sandbox/threads.rs` gives.
const BULK_NICENESS: i32 = 3;
const EXPRESS_NICENESS: i32 = 1;

/// Runs a node, and ends the process after a SIGTERM.
///
/// The calling thread becomes the control thread, which leads shards and answers control calls.
/// Nothing that blocks or computes runs on it.
pub fn run(config: NodeConfig, compiler: Compiler) -> Result<()> {
    // Under `SCHED_BATCH`, which later threads inherit, a thread that wakes does not preempt a
    // running one. That matters only when no processor is idle, and then it saves many context
    // switches.
    set_scheduling_policy(libc::SCHED_BATCH);
    let control = Builder::new_current_thread().enable_all().build()?;
    let bulk =
        data_runtime("bulk", (config.slots as usize).div_ceil(4).clamp(2, 8), BULK_NICENESS)?;
    let express_count = (config.slots as usize).div_ceil(8).clamp(1, 8);
    kiln_net::express::install(data_runtime("express", express_count, EXPRESS_NICENESS)?);
    let runtimes = Runtimes {
        control: control.handle().clone(),
        // On the control thread, each step of a heartbeat would wait for a round of thousands of nodes'
        // messages, and a leader that was merely behind would lose its quorum.
        raft: start_thread("raft", Builder::new_current_thread().thread_name("ledger-disk"))?,
        bulk,
        accepting: start_thread("accepting", &mut Builder::new_current_thread())?,
    };
    control.block_on(serve(config, compiler, runtimes))
}

/// Starts a runtime for moving objects' bytes, which lasts as long as the process. With a second thread,
/// Tokio wakes that whenever the first is given work, which costs more than most small calls do.
fn data_runtime(name: &str, thread_count: usize, niceness: i32) -> Result<Handle> {
    let priority = getpriority_process(None).unwrap_or(0) + niceness;
    let set_priority = move || _ = setpriority_process(Some(gettid()), priority);
    let mut builder =
        if thread_count == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    builder
        .worker_threads(thread_count)
        .thread_name(name)
        .on_thread_start(set_priority)
        .max_blocking_threads(8)
        .thread_keep_alive(Duration::from_secs(2));
    if thread_count > 1 {
        return Ok(Box::leak(Box::new(builder.enable_all().build()?)).handle().clone());
    }
    let runtime = start_thread(name, &mut builder)?;
    runtime.spawn(async move { set_priority() });
    Ok(runtime)
}

async fn serve(config: NodeConfig, compiler: Compiler, runtimes: Runtimes) -> Result<()> {
    let ResolvedConfig { credential, belonging, home, listen, advertise, contacts: configured } =
        ResolvedConfig::of(&config)?;
    let check_place = data_dir::stay_in_place(config.dir.clone(), data_dir::lock(&config.dir)?)?;
    let network = Tls::network(&credential, runtimes.clone());
    let listener = home::listen(&network, &config, listen, advertise).await?;
    let listener = listener.with_limits(config.limits).with_backlog(network.backlog().clone());
    let address = advertise.unwrap_or(listener.address());
    let native = native::start_if_allowed(&config, &runtimes.bulk).await?;
    let info = describe(&config, address, native.as_ref());

    let contacts = [configured.clone(), contacts::load(&config.dir)].concat();
    let consensus = consensus_config(&config, contacts);
    let leaders = leaders(&config, info.node, &network, &credential, consensus.contacts.clone());
    let worker = Worker::new(worker_config(&config, &info), leaders.clone());
    runtimes.bulk.spawn(home.settle(info.node, &worker, &network));
    let shards = LocalShards::new(address, leaders.clone(), config.users.clone());

    let disk = FolderDisk::new(config.dir.join("ledger")).guarded_by(check_place);
    let open = open_replicas(disk.clone(), info.clone(), network.clone(), consensus);
    let (replicas, opened) = runtimes.raft.spawn(open).await??;
    tokio::spawn(belonging.bind(leaders.clone(), replicas.clone()));
    contacts::follow(&config, configured, &leaders, &replicas, &worker, &runtimes.bulk);
    tokio::spawn(data_dir::mark_once_joined(config.dir.clone(), leaders.clone()));
    let results_kept_since = data_dir::results_kept_since(&config.dir);
    let (kv, kv_host) = start_kv(&config, address, &leaders, &replicas, &worker, &runtimes);

    let wiring = Wiring {
        network: network.clone(),
        shards: Arc::new(leaders.clone()),
        runtime: runtimes.bulk.clone(),
        partners: worker.partners(),
        proxy: worker.proxy(),
        down: worker.down(),
        leading: shards.leading(),
        kv: Some(kv.clone()),
    };
    let store =
        Store::open(store_config(&config, &info), wiring).context("cannot open the store")?;
    runtimes.bulk.spawn(ledger_room::keep(disk, &replicas, &store, &config.dir));
    let (sandbox, proxy) = (sandbox(&config, compiler, worker.clone()), worker.proxy());
    let (bulk, shares_small) = (runtimes.bulk.clone(), config.shares_small_modules);
    let shared_code = SharedCode { me: info.node.id, kv, store, bulk, shares_small, proxy };
    let context = build_context(&config, sandbox, native, shared_code, &network)?;
    let NodeContext { store, observations, profiles, logs, .. } = &*context;

    let mut router = Router::default();
    leaders.serve(&mut router);
    worker.serve(&mut router);
    replicas.serve(&mut router);
    shards.serve(&mut router);
    store.serve(&mut router);
    kv_host.serve(&mut router);
    logs.serve(&mut router, worker.clone(), store.clone());
    serve_stats(&mut router, worker.clone(), store.clone(), observations.clone());
    serve_self(&mut router, &config, info.clone(), leaders.clone());
    let revocations = RevocationList::of_node(&config, &credential, worker.revoked());
    revocations.serve(&mut router, leaders.clone(), worker.clone(), config.transient);
    gate::install(&mut router, config.name.clone(), revocations.clone(), worker.clone());
    let problems = network.problems().clone();
    credentials::serve(&mut router, credential.clone(), config.credential.clone(), problems);
    let _server = listener.serve(&credential, router, runtimes.clone())?;

    let backend = ShardBackend::new(&context, config.history, results_kept_since, revocations);
    shards.start(opened, Arc::new(backend));
    runtimes.bulk.spawn(callbacks::run_while_leading(info.node, shards.clone(), leaders.clone()));
    start_sessions(worker.clone(), NodeRunner(context.clone()))?;
    let terminate = signal(SignalKind::terminate())?;
    tracing::info!(name = config.name, %address, "started");
    let saved = async { _ = tokio::join!(observations.saved(), profiles.saved()) };
    shutdown::until_handed_over(terminate, &config, &worker, store, saved, &replicas).await;
    // All that was acknowledged is on disk, and guests' threads need not be waited for.
    std::process::exit(0)
}

/// The worker's sessions have a thread of their own. So a saturated leader does not delay its own
/// node's renewals, and consensus never waits for a lock that a guest's thread holds.
fn start_sessions(worker: Worker, runner: NodeRunner) -> Result<()> {
    let sessions = start_thread("sessions", &mut Builder::new_current_thread())?;
    sessions.spawn(async move { worker.start(Arc::new(runner)) });
    Ok(())
}

/// The replicas run on whichever runtime this does.
async fn open_replicas(
    disk: FolderDisk,
    info: NodeInfo,
    network: Network,
    config: ConsensusConfig,
) -> std::io::Result<(Replicas<ShardEntry>, mpsc::Receiver<Replica<ShardEntry>>)> {
    Replicas::open(disk, &info, network, config).await
}

/// Runs a runtime on a new thread, for as long as the process lasts.
fn start_thread(name: &str, builder: &mut Builder) -> Result<Handle> {
    let runtime = builder.enable_all().build()?;
    let handle = runtime.handle().clone();
    let run = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(handle)
}

fn build_context(
    config: &NodeConfig,
    sandbox: Sandbox,
    native: Option<Runner>,
    shared_code: SharedCode,
    network: &Network,
) -> Result<Arc<NodeContext>> {
    let SharedCode { kv, store, bulk, .. } = shared_code.clone();
    let native = native.map(Arc::new);
    Ok(Arc::new(NodeContext {
        observations: Observations::new(kv.clone(), store.clone(), bulk.clone()),
        profiles: Profiles::new(kv.clone(), bulk.clone()),
        modules: ModuleLoader::new(sandbox, shared_code, network.problems().clone()),
        trace: AttemptTrace::open(config.attempt_trace.as_deref(), &config.name)?,
        logs: AttemptLogs::default(),
        throttle: config.shares_machine.then(LoadThrottle::new),
        descriptor_check: DescriptorCheck::default(),
        memory_check: MemoryCheck::start(&bulk),
        native_check: native.as_ref().map(|it| NativeCheck::start(&bulk, it, network.problems())),
        native,
        store,
        kv,
        bulk,
    }))
}

fn describe(config: &NodeConfig, address: SocketAddr, native: Option<&Runner>) -> NodeInfo {
    let own_labels = native.into_iter().flat_map(|runner| runner.platform().labels());
    let (id, incarnation) = (NodeId::from_name(&config.name), Incarnation(rand::random()));
    NodeInfo {
        node: NodeRef { id, incarnation, address },
        name: config.name.clone(),
        machine: config.machine.clone(),
        rack: config.rack.clone(),
        slots: config.slots,
        memory_bytes: config.memory_bytes,
        disk_bytes: if config.transient { 0 } else { config.disk_bytes },
        is_transient: config.transient,
        labels: config.labels.iter().cloned().chain(own_labels).collect(),
    }
}

fn leaders(
    config: &NodeConfig,
    me: NodeRef,
    network: &Network,
    credential: &Credential,
    contacts: Vec<SocketAddr>,
) -> Leaders {
    Leaders::new(network.clone(), contacts, config.shards)
        .with_backoff(me.incarnation.0)
        .with_address(me.address)
        .with_relays(Arc::new(credential.clone()), config.relay_above_nodes(), me.incarnation.0)
}

fn consensus_config(config: &NodeConfig, contacts: Vec<SocketAddr>) -> ConsensusConfig {
    ConsensusConfig {
        contacts,
        shard_count: config.shards,
        syncs_seals: config.alone,
        adds_fourth_replica: config.adds_fourth_replica,
        replica_nodes: config.replicas_on.iter().map(|name| NodeId::from_name(name)).collect(),
        is_transient: config.transient,
        ..Default::default()
    }
}

fn worker_config(config: &NodeConfig, info: &NodeInfo) -> kiln_worker::WorkerConfig {
    let (max_waiting_guests, clock) = (config.max_waiting_guests, Box::new(BootClock));
    let (retention, settings) = (config.history.retention(), config.shared_settings());
    kiln_worker::WorkerConfig { info: info.clone(), max_waiting_guests, clock, retention, settings }
}

fn store_config(config: &NodeConfig, info: &NodeInfo) -> kiln_store::StoreConfig {
    kiln_store::StoreConfig {
        dir: config.dir.join("store"),
        budget_bytes: config.disk_bytes,
        copies: if config.alone { 1 } else { 2 },
        me: info.clone(),
        tuning: config.store,
    }
}

fn start_kv(
    config: &NodeConfig,
    address: SocketAddr,
    leaders: &Leaders,
    replicas: &Replicas<ShardEntry>,
    worker: &Worker,
    runtimes: &Runtimes,
) -> (Kv, KvHost) {
    let directory =
        Arc::new(ReplicaDirectory::new(leaders.clone(), replicas.clone(), worker.down()));
    let (dir, budget_bytes) = (config.dir.join(data_dir::REUSE_DIR), config.reuse_bytes());
    let (config, network) = (kiln_kv::KvConfig { dir, budget_bytes, address }, leaders.network());
    let host = KvHost::start(config, network.clone(), directory.clone(), &runtimes.bulk);
    (Kv::new(leaders.to_replicas().clone(), directory), host)
}

fn sandbox(config: &NodeConfig, compiler: Compiler, worker: Worker) -> Sandbox {
    let sandbox = Sandbox::new(kiln_sandbox::SandboxConfig {
        cache_dir: config.module_cache.clone().unwrap_or_else(|| config.dir.join("modules")),
        cache_bytes: config.module_cache_bytes.unwrap_or(kiln_sandbox::MAX_CACHE_BYTES),
        compiler,
        canonical_nans: config.canonical_nans,
        threads: config.slots as usize + 1,
        max_guests: kiln_worker::max_guests(config.max_waiting_guests) as u32,
        memory_bytes: config.memory_bytes,
    });
    sandbox.lend_to_modules(move || worker.spare_memory_bytes());
    sandbox
}

/// Answers who this node is, how it is configured, and whom it can reach.
fn serve_self(router: &mut Router, config: &NodeConfig, info: NodeInfo, leaders: Leaders) {
    let dir = config.dir.canonicalize().unwrap_or_default().to_string_lossy().into_owned().into();
    let process = NodeProcess { node: info.node, pid: std::process::id(), dir };
    router.on_call(move |_, Identify| std::future::ready(process.clone()));
    router.on_call(move |_, GetNodeInfo| std::future::ready(info.clone()));
    let text = toml::to_string(config).unwrap_or_default();
    router.on_call(move |_, GetConfig| std::future::ready(text.clone()));
    router.on_call(move |_, PingPeers(nodes)| {
        let leaders = leaders.clone();
        async move { leaders.unreachable_among(nodes).await }
    });
}

fn serve_stats(router: &mut Router, worker: Worker, store: Store, observations: Arc<Observations>) {
    router.on_call(move |_, GetNodeStats { reset_peak }| {
        let (stats, cpu) = (store.stats(), clock_gettime(ClockId::ProcessCPUTime));
        std::future::ready(NodeStats {
            sent_bytes: stats.sent_bytes,
            prefetched_bytes: stats.prefetched_bytes,
            unread_bytes: stats.unread_bytes,
            stored_bytes: stats.durable_bytes,
            cached_bytes: stats.cache_bytes,
            unsaved_record_bytes: observations.unsaved_bytes() as u64,
            peak_slots_held: worker.peak_slots_held(reset_peak),
            cpu: cpu.try_into().unwrap_or_default(),
        })
    });
}
