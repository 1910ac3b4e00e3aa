//! The fault harness: real nodes under load and faults, and a checker for each promise.
//!
//! It uses only Kiln's public interface. `docs/guarantees.md` says what it holds Kiln to.

mod check;
mod cluster;
mod directed;
mod history;
mod load;
mod packs;
mod record;
mod sabotage;
mod scenarios;
mod seeded;
mod traces;
mod trial;

use std::{
    ffi::OsString,
    fs,
    net::SocketAddrV4,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use check::{Least, Verdict};
use clap::Parser;
use cluster::{Kiln, Shape, process, relay};
use history::{History, Outside};
use kiln_client::ClusterFile;
use load::Load;
use record::{Recorder, now_s};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Runs Kiln under load and faults, and checks each of its promises.
#[derive(Parser)]
enum Command {
    /// Runs a cluster on this machine under the mixed load, while seeded faults hit it.
    Run(RunArgs),
    /// Runs the scenarios, each of which sets up one situation.
    Scenarios {
        /// Only those whose names contain this.
        #[arg(default_value = "")]
        filter: String,
        #[command(flatten)]
        local: Local,
    },
    /// Makes only these of the greedy and the hostile user's attacks, beside an ordinary user.
    Attack {
        #[arg(required = true)]
        attacks: Vec<load::Attack>,
        #[command(flatten)]
        local: Local,
    },
    /// Breaks one mechanism of a scratch copy of Kiln at a time, and sees that a checker notices.
    Sabotage {
        /// Only those whose names contain this.
        #[arg(default_value = "")]
        filter: String,
        /// Builds the copy, and runs nothing.
        #[arg(long)]
        only_build: bool,
        #[command(flatten)]
        local: Local,
    },
    /// Runs every sabotage and every scenario.
    Directed {
        #[command(flatten)]
        local: Local,
    },
    /// Runs the mixed load against a cluster whose faults come from outside, and records it.
    Load(LoadArgs),
    /// Checks a record against the nodes' traces.
    Check(CheckArgs),
    #[command(name = process::LAUNCH_COMMAND, hide = true)]
    Launch {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        program: Vec<OsString>,
    },
    #[command(name = relay::COMMAND, hide = true)]
    Relay { front: SocketAddrV4, back: SocketAddrV4 },
}

#[derive(clap::Args)]
struct Local {
    /// The binary to test. Default: the `kiln` beside this one.
    #[arg(long)]
    kiln: Option<PathBuf>,
    /// Keeps the record, traces and logs even if all is well.
    #[arg(long)]
    keep: bool,
}

#[derive(clap::Args)]
struct Mix {
    /// Fixes the faults, and what each user chooses.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Such as 60s or 10m.
    #[arg(long, default_value = "60s", value_parser = seconds)]
    duration: f64,
    /// Every result is kept, so this sets how fast a long run fills the disk.
    #[arg(long, default_value_t = load::LARGEST_RESULT_BYTES)]
    largest_result_bytes: u64,
}

#[derive(clap::Args)]
struct RunArgs {
    #[command(flatten)]
    mix: Mix,
    #[arg(long, default_value_t = 7)]
    nodes: usize,
    #[arg(long, default_value_t = 2)]
    shards: u16,
    /// Of each shard. Default: as many as Kiln chooses.
    #[arg(long)]
    replicas: Option<u8>,
    /// Each node's. Most tasks sleep, so there can be more than there are cores.
    #[arg(long, default_value_t = 24)]
    slots: u32,
    #[command(flatten)]
    extras: seeded::Extras,
    /// As for `kiln cluster plan`.
    #[arg(long, value_name = "[NODE:]FIELD=VALUE")]
    set: Vec<String>,
    #[command(flatten)]
    local: Local,
}

#[derive(clap::Args)]
struct LoadArgs {
    /// The cluster's folder, with an operator's credential. Its nodes must set `attempt_trace`.
    #[arg(long)]
    cluster: PathBuf,
    /// A new folder for the record.
    #[arg(long)]
    out: PathBuf,
    /// Users of short jobs. Each keeps about eight slots busy.
    #[arg(long, default_value_t = 8)]
    users: usize,
    #[command(flatten)]
    more_users: load::Users,
    #[command(flatten)]
    mix: Mix,
}

#[derive(clap::Args)]
struct CheckArgs {
    /// The folder that holds the record.
    record: PathBuf,
    /// A folder with every node's `*.trace` at any depth. Default: the record's.
    #[arg(long)]
    traces: Option<PathBuf>,
    /// For faults from outside: a file of `KIND FROM UNTIL NODE...` lines, in Unix seconds. Each span
    /// must cover its fault. Kinds: kill, kill-all, pause, isolate, isolate-leader, mute, deafen,
    /// cut-from-ledger, split, wipe, roll-back, corrupt-store, corrupt-ledger, fill, stop,
    /// slow-disk, slow-link, cut-link.
    #[arg(long)]
    timeline: Option<PathBuf>,
    /// With a timeline: how far two machines' clocks may disagree.
    #[arg(long, default_value = "50ms", value_parser = seconds)]
    skew: f64,
    /// Fewer faults than this fail the run.
    #[arg(long, default_value_t = 3)]
    least_faults: usize,
}

fn main() -> ExitCode {
    let outcome = execute(Command::parse()).inspect_err(|error| eprintln!("error: {error:#}"));
    outcome.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn execute(command: Command) -> Result<()> {
    // Each of the load's clients may have connections to every node.
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let runtime = tokio::runtime::Runtime::new;
    match command {
        Command::Run(args) => runtime()?.block_on(run(args)),
        Command::Scenarios { filter, local } => {
            let (kiln, dir) = local.prepare()?;
            local.tidy(&dir, scenarios::tests(&kiln, &dir, &filter).and_then(directed::run_all))
        }
        Command::Attack { attacks, local } => {
            let ((kiln, dir), scenario) =
                (local.prepare()?, scenarios::under_attack("", attacks.leak()));
            local.tidy(&dir, scenario.run(&kiln, &dir).and_then(announce))
        }
        Command::Sabotage { only_build: true, .. } => sabotage::build().map(drop),
        Command::Sabotage { filter, local, .. } => {
            let (_, dir) = local.prepare()?;
            local.tidy(&dir, sabotage::tests(&dir, &filter).and_then(directed::run_all))
        }
        Command::Directed { local } => {
            let (kiln, dir) = local.prepare()?;
            let mut tests = sabotage::tests(&dir, "")?;
            tests.extend(scenarios::tests(&kiln, &dir, "")?);
            local.tidy(&dir, directed::run_all(tests))
        }
        Command::Load(args) => runtime()?.block_on(load(args)),
        Command::Check(args) => check(args),
        Command::Launch { program } => process::launch(&program),
        Command::Relay { front, back } => relay::run(front, back),
    }
}

impl Local {
    fn prepare(&self) -> Result<(Kiln, PathBuf)> {
        let beside = std::env::current_exe()?.with_file_name("kiln");
        let program = self.kiln.clone().unwrap_or(beside).canonicalize();
        let program =
            program.context("there is no kiln binary; build it, or name it with --kiln")?;
        let dir = tempfile::Builder::new().prefix("kiln-faults-").tempdir()?.keep();
        Ok((Kiln { program, environment: Vec::new(), libraries: Vec::new() }, dir))
    }

    fn tidy(&self, dir: &Path, outcome: Result<()>) -> Result<()> {
        if outcome.is_ok() && !self.keep {
            return Ok(fs::remove_dir_all(dir)?);
        }
        eprintln!("the record, traces and logs are in {}", dir.display());
        outcome
    }
}

async fn run(args: RunArgs) -> Result<()> {
    let RunArgs { mix, nodes, shards, replicas, slots, extras, set, local } = args;
    let cramped =
        format!("{}:disk_bytes={}", cluster::name(nodes.max(1) - 1), seeded::CRAMPED_BYTES);
    let settings = [vec![cramped], extras.settings(), set].concat();
    let shape = Shape { nodes, shards, replicas, slots, settings };
    let (kiln, dir) = local.prepare()?;
    let outcome = seeded::run(&kiln, &dir, &shape, &mix, extras).await.and_then(announce);
    local.tidy(&dir, outcome.with_context(|| format!("seed {} failed", mix.seed)))
}

async fn load(LoadArgs { cluster, out, users, more_users, mix }: LoadArgs) -> Result<()> {
    let recorder = Recorder::create(&out, ClusterFile::read(&cluster)?.shards.len() as u16)?;
    let mut load = Load::connect(&cluster, recorder).await?;
    load.largest_result_bytes = mix.largest_result_bytes;
    load.mix(mix.seed, users, true).await?;
    load.add_users(mix.seed, more_users).await?;
    eprintln!("the load is running; end every fault within {} s", mix.duration);
    trial::sleep_until(now_s() + mix.duration).await;
    load.wind_down();
    let is_well = async || {
        let status = load.caller.client.status().await.ok();
        Ok(status.filter(|status| status.nodes.iter().all(|node| node.ready)))
    };
    trial::until("every node to be ready", is_well).await?;
    load.finish().await
}

fn check(args: CheckArgs) -> Result<()> {
    let timeline = args.timeline.map(fs::read_to_string).transpose()?;
    let outside = timeline.as_ref().map(|timeline| Outside { timeline, skew_s: args.skew });
    let history =
        History::read(&args.record, args.traces.as_ref().unwrap_or(&args.record), outside)?;
    let mut verdict = check::all(&history);
    let duration_s = history.settled_s.unwrap_or(0.0) - history.lines[0].until_s;
    let least = Least { duration_s, faults: args.least_faults, kinds_of_fault: 1 };
    check::enough(&history, &least, &mut verdict);
    announce(verdict)
}

fn announce(verdict: Verdict) -> Result<()> {
    print!("{verdict}");
    ensure!(verdict.violations.is_empty(), "the checkers found violations");
    println!("every promise held");
    Ok(())
}

fn seconds(text: &str) -> Result<f64> {
    Ok(humantime::parse_duration(text)?.as_secs_f64())
}
