//! `kiln cluster up` and `down`: a cluster whose nodes are processes of this machine.

use std::{
    ffi::OsString,
    fs,
    num::NonZeroUsize,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{Path, PathBuf},
    process::Child,
    time::Duration,
};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use futures::{StreamExt, stream};
use kiln_backup::NameChanges;
use kiln_client::{AUTHORITY_FILE, ClusterFile, NodeEntry, Settings};
use kiln_net::{Principal, Runtimes, Tls};
use kiln_node::NodeConfig;
use kiln_protocol::{Identify, NodeProcess, backup::Enrolment, session::PROBE_TIMEOUT};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use super::{
    bootstrap,
    config::template,
    folder::ClusterFolder,
    force_recover::recover_safely,
    plan::{self, ClusterShape},
    ports,
};
use crate::{Context, output::note, process, units};

pub const LOCAL_MACHINE: &str = "localhost";
const DEFAULT_NODES: usize = 3;
/// Enough for a task with the default limit, with room to raise it.
const LEAST_DEFAULT_MEMORY_BYTES: u64 = 1 << 30;
/// How often a node is started before giving up. A start can fail while the node's previous process
/// still holds its port, which on a busy machine can be for seconds after a kill. So the gap between
/// starts doubles each time, and they span about three seconds.
const STARTS_PER_NODE: u32 = 6;
const FIRST_START_GAP: Duration = Duration::from_millis(100);
/// In a copy of a cluster's folder, this has the path of the original.
const ORIGINAL_FILE: &str = "copied-from";
const CALLS_AT_ONCE: usize = 128;
const RECOVER_EVERY: Duration = Duration::from_secs(1);
const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// These flags apply only to a new cluster. After that, each node's own configuration file decides.
#[derive(clap::Args, Default)]
pub struct UpArgs {
    /// How many nodes to start. Default: 3.
    #[arg(long)]
    nodes: Option<NonZeroUsize>,
    /// How many of those, counted from the last, are transient: they hold no replica and no copy, so
    /// they may all be killed at once.
    #[arg(long, default_value_t, value_name = "NODES")]
    transient: usize,
    /// How many tasks each node runs at once. Default: its share of the cores.
    #[arg(long)]
    slots: Option<u32>,
    /// The disk space that all the nodes together may use, for objects, reusable results, compiled
    /// modules and logs. A tenth is left for the ledgers, but large jobs can make them take more.
    /// Default: half of the free space.
    #[arg(long, value_parser = units::bytes, value_name = "SIZE")]
    disk_budget: Option<u64>,
    /// The memory that each node gives to tasks. Default: its share of the machine's, and at least
    /// 1GiB.
    #[arg(long, value_parser = units::bytes, value_name = "SIZE")]
    memory: Option<u64>,
    #[command(flatten)]
    pub(super) shape: ClusterShape,
}

pub async fn run(context: &Context, folder: &ClusterFolder, args: &UpArgs) -> Result<()> {
    let file = bring_up(context, folder, args).await?;
    let count = local(&file).count();
    let dir = folder.path().display();
    context.print(
        serde_json::to_value(&file)?,
        format!("{count} nodes are ready; use them with KILN_CLUSTER={dir}"),
    )
}

pub fn down(context: &Context, folder: &ClusterFolder) -> Result<()> {
    let file = folder.read()?;
    let configs: Vec<_> = file.nodes.iter().map(|node| folder.config(&node.name)).collect();
    let stopped = process::stop(&configs)?;
    if stopped == 0 && local(&file).next().is_none() {
        note(
            "warning: its nodes are not this machine's, and may be running; stop each where it is",
        );
    }
    context.print(json!({ "stopped": stopped }), format!("stopped {stopped} nodes"))
}

pub fn is_running(folder: &ClusterFolder) -> bool {
    let runs = |node: &NodeEntry| process::runs(&folder.config(&node.name));
    folder.read().is_ok_and(|file| file.bootstrapped && local(&file).all(runs))
}

fn local(file: &ClusterFile) -> impl Iterator<Item = &NodeEntry> {
    file.nodes.iter().filter(|node| node.dir.is_some())
}

/// Makes the cluster if it is new, starts the nodes that are down, and waits until all are ready.
pub async fn bring_up(
    context: &Context,
    folder: &ClusterFolder,
    args: &UpArgs,
) -> Result<ClusterFile> {
    if args.shape.native {
        kiln_node::start_native_runner().await?;
    }
    let mut file = if folder.has_cluster() { reopen(folder, args)? } else { create(folder, args)? };
    fs::create_dir_all(folder.path().join("logs"))?;
    let names: Vec<_> = local(&file).map(|node| node.name.clone()).collect();
    let mut nodes = Vec::from_iter(names.iter().map(|name| LocalNode::new(name)));
    let mut awaited = String::new();
    // A node that started beside a running copy of the cluster would join it, with an old disk. A refusal
    // leaves the cluster's file as it is, since only that tells where a copy came from.
    if file.bootstrapped {
        count_own_nodes(context, folder, &file).await?;
        record_moves(folder, &names).await?;
    }
    let ready = async {
        let planned = file.clone();
        loop {
            start_missing(folder, &mut nodes)?;
            tokio::select! {
                ready = bootstrap::until_ready(folder, context.credential.as_deref(), &mut file, &names, &mut awaited) => { ready?; }
                error = restart_failed_nodes(folder, &mut nodes) => return Err(error),
                error = keep_recovering(folder, &planned), if planned.bootstrapped => return Err(error),
            }
            // A shard may not yet have noticed that a node was killed a moment ago.
            let all_run = names.iter().all(|name| process::runs(&folder.config(name)));
            if all_run && count_own_nodes(context, folder, &file).await? == names.len() {
                return Ok(());
            }
            awaited = "every node to answer at its address".into();
            sleep(WATCH_INTERVAL).await;
        }
    };
    let ready = timeout(context.timeout, ready).await;
    for node in &mut file.nodes {
        node.pid = process::find(&folder.config(&node.name)).map(|pid| pid.as_raw_pid() as u32);
    }
    folder.write(&file)?;
    let dir = folder.path().display();
    let ready = ready.unwrap_or_else(|_| Err(anyhow!("gave up waiting for {awaited}")));
    ready.with_context(|| {
        format!("the cluster is not ready (see {dir}/logs; `kiln cluster down` stops it)")
    })?;
    Ok(file)
}

/// Takes each stopped node whose address has been edited to have moved there. It refuses to move a copy
/// of the folder, which would take the place of its original as soon as both ran.
async fn record_moves(folder: &ClusterFolder, names: &[String]) -> Result<()> {
    let stopped = names.iter().map(|name| folder.config(name)).filter(|it| !process::runs(it));
    // A node that cannot start says why in its log.
    let configs = stopped.filter_map(|path| NodeConfig::read(&path).ok());
    let moved = Vec::from_iter(configs.filter(|it| kiln_node::may_have_moved(it).unwrap_or(false)));
    if let Some(original) = original_of(folder)? {
        fs::write(folder.path().join(ORIGINAL_FILE), original.as_os_str().as_bytes())?;
        for config in &moved {
            ensure!(
                !kiln_node::has_run_elsewhere(config).await?,
                "this is a copy of the cluster in {}, and at other addresses it would take that one's \
                 place; make a new cluster instead or, if that one will never run again, rename its folder",
                original.display()
            );
        }
    }
    for config in &moved {
        kiln_node::record_move(config).await.with_context(|| config.name.clone())?;
    }
    Ok(())
}

/// Another folder that the cluster has come up in, and that still has it.
fn original_of(folder: &ClusterFolder) -> Result<Option<PathBuf>> {
    let file = folder.read()?;
    let noted = fs::read(folder.path().join(ORIGINAL_FILE)).ok().map(OsString::from_vec);
    // A node's folder is `nodes/NAME` in the cluster's.
    let last = local(&file).find_map(|it| it.dir.as_ref()?.ancestors().nth(2));
    let mut others = noted.iter().map(Path::new).chain(last).flat_map(Path::canonicalize);
    let authority = |dir: &Path| fs::read(dir.join(AUTHORITY_FILE)).ok();
    let own = authority(folder.path());
    Ok(others.find(|it| it != folder.path() && own.is_some() && authority(it) == own))
}

/// Keeps recovering the shards that a move or an emptied folder has left without a quorum, and returns
/// only if that fails.
async fn keep_recovering(folder: &ClusterFolder, file: &ClusterFile) -> anyhow::Error {
    let credential = match Settings::read(folder.path(), None) {
        Ok(settings) => settings.credential,
        Err(error) => return error.into(),
    };
    let network = Tls::network(&credential, Runtimes::current());
    let whole_farm = has_only_local_nodes(folder, file, credential.cluster_id());
    loop {
        sleep(RECOVER_EVERY).await;
        let configs =
            Vec::from_iter(local(file).filter_map(|it| NodeConfig::read(&it.config).ok()));
        let whole_farm = whole_farm && configs.len() == file.nodes.len();
        // Only a node with a replica has this folder.
        let addresses =
            configs.iter().filter(|it| it.dir.join("ledger").exists()).map(|it| it.listen);
        recover_safely(&network, file.shards.len() as u16, addresses.collect(), whole_farm).await;
    }
}

/// Whether the folder has never added or invited a node but its own. A copy of the folder has its disks
/// from the same moment as its record, so it can tell that too.
fn has_only_local_nodes(folder: &ClusterFolder, file: &ClusterFile, cluster_id: u64) -> bool {
    let changes = NameChanges::of(folder.path());
    let is_local = |it: &Enrolment| match &it.subject {
        // A restore has ended all other nodes, and spared these.
        all if *all == Principal::every_node() => true,
        one if local(file).any(|node| *one == Principal::spared(&node.name)) => true,
        Principal::Node(name) => local(file).any(|node| node.name == *name),
        Principal::Person(_) => true,
    };
    changes.under(cluster_id).is_ok_and(|all| all.iter().all(is_local))
}

/// How many of the folder's nodes answer at their addresses. It fails if another process does. A copy
/// of the folder has the same addresses, names and keys, so only the process tells them apart.
async fn count_own_nodes(
    context: &Context,
    folder: &ClusterFolder,
    file: &ClusterFile,
) -> Result<usize> {
    let credential = file.credential(folder.path(), context.credential.as_deref())?;
    let network = &Tls::network(&credential, Runtimes::current());
    let ask = |node: NodeEntry| async move {
        // Its own file has the address that it uses now.
        let config = NodeConfig::read(&node.config)?;
        let network = network.with_own_connections();
        let answer = timeout(PROBE_TIMEOUT, network.call(config.listen, &Identify)).await;
        let Ok(Ok(NodeProcess { pid, dir, .. })) = answer else { return Ok(0) };
        let is_own = process::find(&node.config).is_some_and(|it| it.as_raw_pid() as u32 == pid)
            || config.dir.canonicalize().is_ok_and(|own| own == dir);
        ensure!(
            is_own,
            "the address of {} is taken by the node in {}; stop that copy of the cluster first",
            node.name,
            dir.display()
        );
        Ok(1)
    };
    let answers =
        stream::iter(Vec::from_iter(local(file).cloned())).map(ask).buffer_unordered(CALLS_AT_ONCE);
    answers.collect::<Vec<_>>().await.into_iter().sum()
}

fn create(folder: &ClusterFolder, args: &UpArgs) -> Result<ClusterFile> {
    let count = args.nodes.map_or(DEFAULT_NODES, usize::from);
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let machine = rustix::system::sysinfo();
    let memory_share_bytes = machine.totalram * u64::from(machine.mem_unit) / count as u64;
    let disk = rustix::fs::statvfs(folder.path())?;
    let budget_bytes = args.disk_budget.unwrap_or(disk.f_bavail * disk.f_frsize / 2);
    let mut like = template(
        args.slots.unwrap_or(cores.div_ceil(count) as u32),
        args.memory.unwrap_or(memory_share_bytes.max(LEAST_DEFAULT_MEMORY_BYTES)),
        0,
    )?;
    let host_count = args.shape.most_replicas(count).min(count);
    super::disk_budget::divide(budget_bytes, (count as u64, host_count as u64), &mut like);
    let node = |(index, listen)| NodeConfig {
        name: format!("n{index}"),
        machine: LOCAL_MACHINE.into(),
        transient: index >= count.saturating_sub(args.transient),
        dir: format!("../../nodes/n{index}").into(),
        listen,
        module_cache: Some("../../modules".into()),
        ..like.clone()
    };
    let nodes = ports::pick(count)?.into_iter().enumerate().map(node).collect();
    let local_dir = |name: &str| Some(folder.path().join("nodes").join(name));
    plan::write((folder, None), nodes, &args.shape, super::layout::FEW_SHARDS, local_dir)
}

fn reopen(folder: &ClusterFolder, args: &UpArgs) -> Result<ClusterFile> {
    let mut file = folder.read()?;
    // The folder may have been moved or copied.
    for node in &mut file.nodes {
        node.config = folder.config(&node.name);
        node.dir = node.dir.take().map(|_| folder.path().join("nodes").join(&node.name));
    }
    let count = local(&file).count();
    let dir = folder.path().display();
    let last = local(&file)
        .last()
        .context("its nodes are not this machine's; start each with `kiln node`")?;
    ensure!(
        args.nodes.is_none_or(|asked| asked.get() == count),
        "the cluster in {dir} has {count} nodes; ask for that many, or use another folder"
    );
    let is_native = |node: &NodeEntry| NodeConfig::read(&node.config).is_ok_and(|it| it.native);
    ensure!(
        !args.shape.native || local(&file).any(is_native),
        "the cluster in {dir} was made without --native; set `native = true` in each node's file in \
         {dir}/config and restart it, or use another folder"
    );
    let slots = NodeConfig::read(&last.config)?.slots;
    if args.slots.is_some_and(|asked| asked != slots) {
        note(format!(
            "{} keeps its {slots} slots; to change a node, edit its file in {dir}/config",
            last.name
        ));
    }
    if args.shape.has_settings() || args.transient > 0 || args.disk_budget.or(args.memory).is_some()
    {
        note(format!(
            "this cluster exists, and keeps its settings; to change a node, edit its file in {dir}/config"
        ));
    }
    Ok(file)
}

struct LocalNode<'a> {
    name: &'a str,
    child: Option<Child>,
    starts: u32,
    next_start: Instant,
}

impl<'a> LocalNode<'a> {
    fn new(name: &'a str) -> Self {
        Self { name, child: None, starts: 0, next_start: Instant::now() }
    }
}

fn start_missing(folder: &ClusterFolder, nodes: &mut [LocalNode]) -> Result<()> {
    for LocalNode { name, child, starts, next_start } in nodes {
        let config = folder.config(name);
        let log = folder.log(name);
        let is_starting = child.as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)));
        if is_starting || process::runs(&config) {
            continue;
        }
        if *starts == STARTS_PER_NODE {
            bail!("{name} keeps stopping, and its log ends:\n{}", process::last_lines(&log));
        }
        if Instant::now() >= *next_start {
            *child = Some(process::start(&config, &log)?);
            *next_start = Instant::now() + FIRST_START_GAP * (1 << *starts);
            *starts += 1;
        }
    }
    Ok(())
}

/// Keeps restarting nodes that are not running, and returns only if that fails. A node that was
/// killed a moment ago may still have looked alive at the first check.
async fn restart_failed_nodes(
    folder: &ClusterFolder,
    nodes: &mut [LocalNode<'_>],
) -> anyhow::Error {
    loop {
        sleep(WATCH_INTERVAL).await;
        if let Err(error) = start_missing(folder, nodes) {
            return error;
        }
    }
}
