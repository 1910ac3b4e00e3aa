//! Starts a node.

use std::{ffi::OsString, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use kiln_consensus::{Folder, Replicas};
use kiln_net::{Listener, Router, Runtimes, Tls};
use kiln_protocol::{GetNodeStats, Leaders, NodeStats};
use kiln_sandbox::Sandbox;
use kiln_shard::Shards;
use kiln_store::{Store, Wiring};
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef};
use kiln_worker::{BootClock, Worker};
use rustix::{
    process::{getpriority_process, setpriority_process},
    thread::gettid,
    time::{ClockId, clock_gettime},
};
use tokio::{
    runtime::Builder,
    signal::unix::{SignalKind, signal},
};

use crate::{
    Config, check::Checked, contacts, folder, logs::Logs, modules::Modules, outside::Outside,
    runner::Runner, stop, trace::Trace, trust,
};

/// Room in the sandbox for guests that are not waiting parents: running, preempted, idle or just woken.
const SPARE_GUESTS: usize = 1_000;

/// On a busy machine, moving data yields to leases and consensus, and guests yield to both.
const BULK_NICENESS: i32 = 10;

/// Runs a node, and ends the process after a SIGTERM. `compiler` is the command that runs
/// [`kiln_sandbox::compile_main`].
///
/// The calling thread keeps leases and consensus, and nothing that blocks or computes runs on it.
pub fn run(config: Config, compiler: Vec<OsString>) -> Result<()> {
    wake_without_preempting();
    let control = Builder::new_current_thread().thread_name("ledger-disk").enable_all().build()?;
    let bulk_priority = getpriority_process(None).unwrap_or(0) + BULK_NICENESS;
    let bulk = Builder::new_multi_thread()
        .worker_threads((config.slots as usize).div_ceil(4).clamp(2, 8))
        .thread_name("bulk")
        .on_thread_start(move || _ = setpriority_process(Some(gettid()), bulk_priority))
        .max_blocking_threads(8)
        .thread_keep_alive(Duration::from_secs(2))
        .enable_all()
        .build()?;
    let runtimes = Runtimes { control: control.handle().clone(), bulk: bulk.handle().clone() };
    control.block_on(serve(config, compiler, runtimes))
}

/// Has this thread, and all that it starts, wait for a running thread's turn to end when it wakes.
/// That matters only when no processor is idle, and then it saves many switches between threads.
#[allow(unsafe_code, reason = "rustix does not have this call")]
fn wake_without_preempting() {
    let param = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads `param`. If it fails, the thread is scheduled as it was.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &param) };
}

async fn serve(config: Config, compiler: Vec<OsString>, runtimes: Runtimes) -> Result<()> {
    let Checked { credential, advertise, contacts: configured } = Checked::of(&config)?;
    let _folder = folder::claim(&config.dir)?;
    let listener = Listener::bind(config.listen)
        .with_context(|| format!("cannot listen on {}", config.listen))?;
    let address = advertise.unwrap_or(listener.address());
    let info = describe(&config, address);

    let network = Tls::network(&credential, runtimes.clone());
    let contacts = [configured.clone(), contacts::recall(&config.dir)].concat();
    let consensus = kiln_consensus::Config { contacts, ..Default::default() };
    let leaders = Leaders::new(network.clone(), consensus.contacts.clone(), config.shards);
    let (max_waiting_guests, clock) = (config.max_waiting_guests, Box::new(BootClock));
    let worker_config = kiln_worker::Config { info: info.clone(), max_waiting_guests, clock };
    let worker = Worker::new(worker_config, leaders.clone());
    let dir = config.dir.clone();
    runtimes.bulk.spawn(contacts::remember(dir, configured, leaders.clone(), worker.partners()));
    let shards = Shards::new(address, leaders.clone(), config.users.clone());

    let wiring = Wiring {
        network: network.clone(),
        shards: Arc::new(leaders.clone()),
        runtime: runtimes.bulk.clone(),
        partners: worker.partners(),
        leading: shards.leading(),
    };
    let store =
        Store::open(store_config(&config, &info), wiring).context("cannot open the store")?;
    let modules = Modules::new(sandbox(&config, compiler), store.clone(), runtimes.bulk.clone());
    let sandbox = modules.sandbox.clone();
    runtimes.bulk.spawn(async move { sandbox.warm_up().await });
    let disk = Folder::new(config.dir.join("ledger"));
    let (replicas, opened) = Replicas::open(disk, &info, network, consensus).await?;

    let mut router = Router::default();
    leaders.serve(&mut router);
    replicas.serve(&mut router);
    shards.serve(&mut router);
    store.serve(&mut router);
    let logs = Logs::default();
    logs.serve(&mut router, worker.clone());
    serve_stats(&mut router, worker.clone(), store.clone());
    trust::follow_revocations(credential.revocations().clone(), &config.dir, worker.revoked());
    trust::serve(&mut router, credential.clone(), config.credential.clone());
    let _server =
        listener.with_limits(config.limits).serve(&credential, router, runtimes.clone())?;

    let trace = Trace::open(config.attempt_trace.as_deref(), &config.name)?;
    shards.start(opened, Arc::new(Outside { modules: modules.clone(), store: store.clone() }));
    worker.start(Runner::new(modules, store.clone(), trace, logs, runtimes.bulk));
    let terminate = signal(SignalKind::terminate())?;
    tracing::info!(name = config.name, %address, "started");
    stop::until_handed_over(terminate, &worker, &store, &replicas).await;
    // All that was acknowledged is on disk, and guests' threads need not be waited for.
    std::process::exit(0)
}

fn describe(config: &Config, address: SocketAddr) -> NodeInfo {
    let (id, incarnation) = (NodeId::from_name(&config.name), Incarnation(rand::random()));
    NodeInfo {
        node: NodeRef { id, incarnation, address },
        name: config.name.clone(),
        machine: config.machine.clone(),
        slots: config.slots,
        memory_bytes: config.memory_bytes,
        labels: config.labels.clone(),
    }
}

fn store_config(config: &Config, info: &NodeInfo) -> kiln_store::Config {
    kiln_store::Config {
        dir: config.dir.join("store"),
        budget_bytes: config.disk_bytes,
        copies: if config.alone { 1 } else { 2 },
        me: info.clone(),
        tuning: config.store,
    }
}

fn sandbox(config: &Config, compiler: Vec<OsString>) -> Sandbox {
    Sandbox::new(kiln_sandbox::Config {
        cache_dir: config.module_cache.clone().unwrap_or_else(|| config.dir.join("modules")),
        compiler,
        threads: config.slots as usize + 1,
        max_guests: (config.max_waiting_guests + SPARE_GUESTS) as u32,
    })
}

fn serve_stats(router: &mut Router, worker: Worker, store: Store) {
    router.on_call(move |_, GetNodeStats { reset_peak }| {
        let (stats, cpu) = (store.stats(), clock_gettime(ClockId::ProcessCPUTime));
        std::future::ready(NodeStats {
            sent_bytes: stats.sent_bytes,
            stored_bytes: stats.durable_bytes,
            cached_bytes: stats.cache_bytes,
            peak_slots_held: worker.peak_slots_held(reset_peak),
            cpu: cpu.try_into().unwrap_or_default(),
        })
    });
}
