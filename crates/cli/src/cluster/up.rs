//! `kiln cluster up` and `down`: a cluster whose nodes are processes of this machine.

use std::{fs, num::NonZeroUsize, process::Child, time::Duration};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use kiln_client::{ClusterFile, NodeEntry};
use kiln_node::Config;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::{
    config::template,
    folder::Folder,
    found,
    plan::{self, Shape},
    ports, process,
};
use crate::{Context, output::note, units};

const DEFAULT_NODES: usize = 3;
/// Enough for a task with the default limit, with room to raise it.
const LEAST_DEFAULT_MEMORY_BYTES: u64 = 1 << 30;
/// The rest of the disk budget is for ledgers, logs and compiled modules.
const STORE_PERCENT: u64 = 90;
/// A node may fail to start while its last process is still letting go of the port.
const STARTS_PER_NODE: u32 = 3;
const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// The flags shape a new cluster. Later, each node's own configuration file is what counts.
#[derive(clap::Args, Default)]
pub struct Args {
    /// How many nodes. Default: 3.
    #[arg(long)]
    nodes: Option<NonZeroUsize>,
    /// How many tasks each computes for at once. Default: its share of the cores.
    #[arg(long)]
    slots: Option<u32>,
    /// What all the nodes together may take up. Default: half of the free space.
    #[arg(long, value_parser = units::bytes, value_name = "SIZE")]
    disk_budget: Option<u64>,
    /// Each node's memory for guests. Default: its share of the machine's, and 1GiB at least.
    #[arg(long, value_parser = units::bytes, value_name = "SIZE")]
    memory: Option<u64>,
    #[command(flatten)]
    shape: Shape,
}

pub async fn run(context: &Context, folder: &Folder, args: &Args) -> Result<()> {
    let file = bring_up(context, folder, args).await?;
    let (count, dir) = (local(&file).count(), folder.path().display());
    context.print(
        serde_json::to_value(&file)?,
        format!("{count} nodes are ready; use them with KILN_CLUSTER={dir}"),
    )
}

pub fn down(context: &Context, folder: &Folder) -> Result<()> {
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

pub fn is_running(folder: &Folder) -> bool {
    let runs = |node: &NodeEntry| process::runs(&folder.config(&node.name));
    folder.read().is_ok_and(|file| file.founded && local(&file).all(runs))
}

fn local(file: &ClusterFile) -> impl Iterator<Item = &NodeEntry> {
    file.nodes.iter().filter(|node| node.dir.is_some())
}

/// Makes the cluster if it is new, starts the nodes that are down, and waits until all are ready.
pub async fn bring_up(context: &Context, folder: &Folder, args: &Args) -> Result<ClusterFile> {
    let mut file = if folder.has_cluster() { reopen(folder, args)? } else { create(folder, args)? };
    fs::create_dir_all(folder.path().join("logs"))?;
    let names: Vec<_> = local(&file).map(|node| node.name.clone()).collect();
    let mut nodes: Vec<_> =
        names.iter().map(|name| Watched { name, child: None, starts: 0 }).collect();
    let mut awaited = String::new();
    let ready = async {
        loop {
            start_missing(folder, &mut nodes)?;
            tokio::select! {
                ready = found::until_ready(folder, None, &mut file, &names, &mut awaited) => ready?,
                error = keep_started(folder, &mut nodes) => return Err(error),
            }
            // A shard may not yet have noticed that a node was killed a moment ago.
            if names.iter().all(|name| process::runs(&folder.config(name))) {
                return Ok(());
            }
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

fn create(folder: &Folder, args: &Args) -> Result<ClusterFile> {
    let count = args.nodes.map_or(DEFAULT_NODES, usize::from);
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let machine = rustix::system::sysinfo();
    let memory_share_bytes = machine.totalram * u64::from(machine.mem_unit) / count as u64;
    let disk = rustix::fs::statvfs(folder.path())?;
    let budget_bytes = args.disk_budget.unwrap_or(disk.f_bavail * disk.f_frsize / 2);
    let like = template(
        args.slots.unwrap_or(cores.div_ceil(count) as u32),
        args.memory.unwrap_or(memory_share_bytes.max(LEAST_DEFAULT_MEMORY_BYTES)),
        budget_bytes / 100 * STORE_PERCENT / count as u64,
    )?;
    let node = |(index, listen)| Config {
        name: format!("n{index}"),
        machine: "localhost".into(),
        dir: format!("../../nodes/n{index}").into(),
        listen,
        module_cache: Some("../../modules".into()),
        ..like.clone()
    };
    let nodes = ports::pick(count)?.into_iter().enumerate().map(node).collect();
    plan::write(folder, nodes, &args.shape, |name| Some(folder.path().join("nodes").join(name)))
}

fn reopen(folder: &Folder, args: &Args) -> Result<ClusterFile> {
    let mut file = folder.read()?;
    // The folder may have been moved or copied.
    for node in &mut file.nodes {
        node.config = folder.config(&node.name);
        node.dir = node.dir.take().map(|_| folder.path().join("nodes").join(&node.name));
    }
    let (count, dir) = (local(&file).count(), folder.path().display());
    let last = local(&file)
        .last()
        .context("its nodes are not this machine's; start each with `kiln node`")?;
    ensure!(
        args.nodes.is_none_or(|asked| asked.get() == count),
        "the cluster in {dir} has {count} nodes; ask for that many, or use another folder"
    );
    let slots = Config::read(&last.config)?.slots;
    if args.slots.is_some_and(|asked| asked != slots) {
        note(format!(
            "{} keeps its {slots} slots; to change a node, edit its file in {dir}/config",
            last.name
        ));
    }
    Ok(file)
}

struct Watched<'a> {
    name: &'a str,
    child: Option<Child>,
    starts: u32,
}

fn start_missing(folder: &Folder, nodes: &mut [Watched]) -> Result<()> {
    for Watched { name, child, starts } in nodes {
        let (config, log) = (folder.config(name), folder.log(name));
        let is_starting = child.as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)));
        if is_starting || process::runs(&config) {
            continue;
        }
        if *starts == STARTS_PER_NODE {
            bail!("{name} keeps stopping, and its log ends:\n{}", process::last_lines(&log));
        }
        (*child, *starts) = (Some(process::start(&config, &log)?), *starts + 1);
    }
    Ok(())
}

/// A node that was killed a moment ago may have looked alive at first.
async fn keep_started(folder: &Folder, nodes: &mut [Watched<'_>]) -> anyhow::Error {
    loop {
        sleep(WATCH_INTERVAL).await;
        if let Err(error) = start_missing(folder, nodes) {
            return error;
        }
    }
}
