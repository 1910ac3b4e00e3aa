//! A cluster of real node processes on this machine, made with the `kiln` command.

mod chores;
mod disk;
mod faults;
mod forcing;
pub mod preload;
pub mod process;
pub mod relay;
mod wires;

use std::{
    fs,
    io::Write,
    net::{Ipv4Addr, SocketAddrV4},
    path::{Path, PathBuf},
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
pub use faults::Disposable;
use parking_lot::Mutex;
use process::Process;
use rand::{SeedableRng, random_range, rngs::StdRng};
use rustix::process::Signal;
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};
use wires::Wires;

use crate::{
    record::{Event, Recorder, now_s},
    traces,
};

/// The build of Kiln that is under test.
#[derive(Clone)]
pub struct Kiln {
    pub program: PathBuf,
    pub environment: Vec<(String, String)>,
    /// To preload into each node.
    pub libraries: Vec<PathBuf>,
}

#[derive(Clone)]
pub struct Shape {
    pub nodes: usize,
    pub shards: u16,
    /// Of each shard. `None` leaves it to Kiln.
    pub replicas: Option<u8>,
    pub slots: u32,
    /// More for `kiln cluster plan --set`.
    pub settings: Vec<String>,
}

/// Repair, scrubbing and collection all run several times in a minute.
const BUSY_STORE: [&str; 4] = [
    "store.repair_delay_ms=1000",
    "store.scrub_pause_ms=2000",
    "store.hold_ms=5000",
    "history.archive_every_ms=6000",
];

/// Longer than three of those holds.
pub const LONG_PAUSE_S: f64 = 17.0;

struct Node {
    name: String,
    /// What it advertises.
    front: SocketAddrV4,
    /// Where it listens.
    back: SocketAddrV4,
    running: Mutex<Option<Process>>,
}

impl Node {
    fn exit_status(&self) -> Option<ExitStatus> {
        self.running.lock().as_mut()?.exit_status()
    }
}

/// Its processes end when it is dropped. Each node has its own name as a label, and its own machine.
pub struct Cluster {
    kiln: Kiln,
    dir: PathBuf,
    shards: u16,
    nodes: Vec<Node>,
    wires: Wires,
    rng: Mutex<StdRng>,
    pub recorder: Recorder,
}

impl Cluster {
    pub async fn start(kiln: &Kiln, dir: &Path, shape: &Shape, seed: u64) -> Result<Self> {
        ensure!((3..250).contains(&shape.nodes), "ask for between 3 and 249 nodes");
        // Its own corner of the loopback addresses, where no other cluster will look.
        let (a, b, port) =
            (random_range(1..255), random_range(0..255), random_range(20_000..30_000));
        let node = |index: usize| {
            let at = |port| SocketAddrV4::new(Ipv4Addr::new(127, a, b, index as u8 + 1), port);
            Node { name: name(index), front: at(port), back: at(port + 1), running: None.into() }
        };
        let nodes = Vec::from_iter((0..shape.nodes).map(node));
        let this = Self {
            kiln: kiln.with_library(dir, preload::OWN_ADDRESS)?,
            dir: dir.into(),
            shards: shape.shards,
            wires: Wires::new(nodes.iter().map(|node| [node.front, node.back]))?,
            nodes,
            rng: StdRng::seed_from_u64(seed).into(),
            recorder: Recorder::create(dir, shape.shards)?,
        };
        this.plan(shape).await?;
        fs::create_dir_all(dir.join("logs"))?;
        for index in 0..shape.nodes {
            this.start_node(index).await?;
        }
        this.until_well().await?;
        Ok(this)
    }

    async fn plan(&self, shape: &Shape) -> Result<()> {
        let mut settings =
            vec!["attempt_trace=/dev/stdout".into(), "module_cache=../../modules".into()];
        settings.extend(BUSY_STORE.map(String::from));
        let mut args =
            vec![format!("--slots={}", shape.slots), format!("--shards={}", shape.shards)];
        args.extend(shape.replicas.map(|count| format!("--replicas={count}")));
        for Node { name, front, back, .. } in &self.nodes {
            args.push(format!("{name}={front}"));
            settings
                .extend([format!("{name}:listen={back}"), format!(r#"{name}:labels=["{name}"]"#)]);
        }
        args.extend(settings.iter().chain(&shape.settings).map(|it| format!("--set={it}")));
        let args = ["cluster", "plan"].into_iter().chain(args.iter().map(String::as_str));
        self.command(&Vec::from_iter(args)).await.map(drop)
    }

    /// The folder that clients are pointed at.
    pub fn folder(&self) -> PathBuf {
        self.dir.join("cluster")
    }

    pub fn len(&self) -> usize {
        self.nodes.len()
    }

    /// Runs `kiln` against this cluster, and gives what it printed.
    pub async fn command(&self, args: &[&str]) -> Result<String> {
        let mut command = Command::new(&self.kiln.program);
        command.args(args).env("KILN_CLUSTER", self.folder()).kill_on_drop(true);
        let mut child = command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .context("cannot run kiln")?;
        // It is logged as it comes, since a command that never ends says what it waits for.
        let mut log =
            fs::File::options().create(true).append(true).open(self.dir.join("commands.log"))?;
        let mut lines = BufReader::new(child.stderr.take().context("no pipe")?).lines();
        let (args, mut complaint) = (args.join(" "), String::new());
        let listen = async {
            while let Ok(Some(line)) = lines.next_line().await {
                _ = writeln!(log, "{:.3} {line}", now_s());
                complaint += &line;
            }
        };
        let output = tokio::join!(child.wait_with_output(), listen).0?;
        ensure!(output.status.success(), "`kiln {args}` failed: {complaint}");
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Waits until every replica can vote, and every node can be given work.
    pub async fn until_well(&self) -> Result<()> {
        self.revive_dead().await?;
        self.command(&["cluster", "bootstrap"]).await.map(drop)
    }

    /// A shard's replicas, with their roles. Its leader is first.
    pub async fn replicas(&self, shard: u16) -> Result<Vec<(usize, String)>> {
        let status: Value = serde_json::from_str(&self.command(&["status", "--json"]).await?)?;
        let replicas = status["shards"][usize::from(shard)]["replicas"].as_array();
        let replica = |it: &Value| {
            let address = it["address"].as_str()?.parse().ok()?;
            let node = self.nodes.iter().position(|node| node.front == address)?;
            Some((node, it["role"].as_str()?.to_owned()))
        };
        let mut replicas: Vec<_> = replicas.into_iter().flatten().filter_map(replica).collect();
        replicas.sort_by_key(|(_, role)| role != "leader");
        Ok(replicas)
    }

    /// Where others reach the node.
    pub fn address(&self, node: usize) -> std::net::SocketAddr {
        self.nodes[node].front.into()
    }

    pub async fn leader(&self, shard: u16) -> Result<usize> {
        Ok(self.replicas(shard).await?.first().context("the shard has no replicas")?.0)
    }

    /// The leader of each shard.
    pub async fn leaders(&self) -> Result<Vec<usize>> {
        futures::future::try_join_all((0..self.shards).map(|shard| self.leader(shard))).await
    }

    /// The problems in `kiln status` that are about quarantines. Each begins with its nodes' names.
    pub async fn quarantines(&self) -> Result<Vec<String>> {
        let mut status: Value = serde_json::from_str(&self.command(&["status", "--json"]).await?)?;
        let problems: Vec<String> = serde_json::from_value(status["problems"].take())?;
        Ok(problems.into_iter().filter(|it| it.contains(": quarantined")).collect())
    }

    /// Records and restarts the nodes that ended by themselves.
    pub async fn revive_dead(&self) -> Result<()> {
        for (index, node) in self.nodes.iter().enumerate() {
            if let Some(status) = node.exit_status() {
                let (node, status) = (node.name.clone(), status.to_string());
                self.recorder.note(now_s(), Event::Died { node, status });
                self.kill_node(index).await;
                self.start_node(index).await?;
            }
        }
        Ok(())
    }

    /// Records the most memory that each node has held. Each was given `guests_bytes` for guests.
    pub fn note_peak_memory(&self, guests_bytes: u64) -> Result<()> {
        (0..self.len()).try_for_each(|index| {
            self.with_process(index, |process| {
                let (node, peak_bytes) = (name(index), process.peak_memory_bytes()?);
                self.recorder.note(now_s(), Event::PeakMemory { node, peak_bytes, guests_bytes });
                Ok(())
            })
        })
    }

    /// Changes a node's budget for its store, from its next start.
    pub fn set_disk_bytes(&self, index: usize, disk_bytes: u64) -> Result<()> {
        let config = fs::read_to_string(self.config(index))?;
        let old =
            config.lines().find(|line| line.starts_with("disk_bytes")).context("no budget")?;
        Ok(fs::write(
            self.config(index),
            config.replace(old, &format!("disk_bytes = {disk_bytes}")),
        )?)
    }

    fn config(&self, index: usize) -> PathBuf {
        self.folder().join("config").join(name(index)).join("node.toml")
    }

    fn data(&self, index: usize) -> PathBuf {
        self.config(index).with_file_name("data")
    }

    /// Whether a running node's address takes calls, or ends and refuses them as a firewall might.
    pub fn set_address_open(&self, index: usize, is_open: bool) {
        self.wires.set_open(index, is_open);
        if !is_open {
            self.wires.hang_up(index);
        }
    }

    async fn start_node(&self, index: usize) -> Result<()> {
        let Node { name, front, running, .. } = &self.nodes[index];
        self.wires.set_open(index, true);
        let file = |extension| self.dir.join("logs").join(name).with_extension(extension);
        let (trace, log) = (file(traces::EXTENSION), file("log"));
        let process = Process::start(&self.kiln, *front.ip(), &self.config(index), &trace, &log)?;
        *running.lock() = Some(process);
        Ok(())
    }

    /// As with a real crash, its address refuses connections just when it runs no more.
    async fn kill_node(&self, index: usize) {
        let Some(mut process) = self.nodes[index].running.lock().take() else { return };
        let from_s = now_s();
        let _ = process.signal(Signal::STOP);
        self.wires.set_open(index, false);
        let _ = tokio::task::spawn_blocking(|| drop(process)).await;
        self.recorder.note(from_s, Event::Lingered { node: name(index) });
    }

    fn with_process(
        &self,
        index: usize,
        act: impl FnOnce(&mut Process) -> Result<()>,
    ) -> Result<()> {
        act(self.nodes[index].running.lock().as_mut().context("the node is not running")?)
    }

    /// Ends every node, and deletes their data. The record, traces and logs stay.
    pub async fn stop(self) -> Result<()> {
        /// For the last lines to come through the pipes.
        const DRAIN: Duration = Duration::from_millis(100);
        futures::future::join_all((0..self.len()).map(|index| self.kill_node(index))).await;
        tokio::time::sleep(DRAIN).await;
        disk::remove(&self.folder())
    }
}

pub fn name(index: usize) -> String {
    format!("n{index}")
}
