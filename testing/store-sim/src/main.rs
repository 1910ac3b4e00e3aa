//! Runs the real store, disk, collector, client and catalog on simulated time, under faults, and checks
//! that whatever a job, a pin or a name reaches stays readable. A seed decides everything.
//!
//! - `host` and `drive` are what is faked beneath that code: threads, randomness and power losses.
//! - `shards` stands in for the logs, and `jobs` for the ledger. `kiln-sim` runs the real ones.
//! - `farm` runs the nodes, `workload` uses them, and `faults` harms them.
//! - `check` holds what is on the disks against what has been promised.

mod check;
mod drive;
mod farm;
mod faults;
mod host;
mod jobs;
mod layout;
mod run;
mod shards;
mod workload;

use std::{
    collections::BTreeMap,
    process::{Command, ExitCode, Stdio},
    thread,
};

use clap::Parser;
use parking_lot::Mutex;
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

/// Runs a simulated store under faults, and checks that it loses nothing.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run. Each has a process of its own.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many to run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// What to log of a single seed, such as `kiln=debug`.
    #[arg(long, default_value = "off")]
    log: String,
}

/// How often each thing has happened.
type Totals = BTreeMap<String, u64>;

static TOTALS: Mutex<Totals> = Mutex::new(Totals::new());

fn count(event: &str) {
    *TOTALS.lock().entry(event.into()).or_default() += 1;
}

fn main() -> ExitCode {
    let args = Args::parse();
    let mut failures = match args.count {
        1 => Vec::from_iter(run_here(&args).err().map(|it| format!("seed {}: {it:#}", args.seed))),
        _ => run_in_processes(&args),
    };
    TOTALS.lock().iter().for_each(|(event, count)| println!("{count} {event}"));
    failures.sort();
    failures.iter().for_each(|failure| eprintln!("{failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_here(args: &Args) -> anyhow::Result<()> {
    let timer: fn(&mut Writer) -> std::fmt::Result =
        |writer| write!(writer, "{:.3}", kiln_machine::process::now().as_secs_f64());
    let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(&args.log));
    log.with_timer(timer).with_ansi(false).init();
    // Each hash map moves its thread's keys on, and how many this thread has made depends on the flags.
    let outcome = thread::scope(|scope| scope.spawn(|| run::run(args.seed)).join());
    outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("it panicked")))
}

fn run_in_processes(args: &Args) -> Vec<String> {
    let threads = args.threads.unwrap_or(thread::available_parallelism().map_or(1, usize::from));
    let (seeds, failures) =
        (Mutex::new((args.seed..).take(args.count as usize)), Mutex::new(Vec::new()));
    let next = || seeds.lock().next();
    let work = || {
        while let Some(seed) = next() {
            let failure = run_in_process(seed).err();
            failures.lock().extend(failure.map(|it| it.to_string()));
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    failures.into_inner()
}

fn run_in_process(seed: u64) -> anyhow::Result<()> {
    let mut command = Command::new("/proc/self/exe");
    let output = command.arg(format!("--seed={seed}")).stdin(Stdio::null()).output()?;
    for (count, event) in
        str::from_utf8(&output.stdout)?.lines().filter_map(|it| it.split_once(' '))
    {
        let mut totals = TOTALS.lock();
        let total = totals.entry(event.into()).or_default();
        *total = total.wrapping_add(count.parse()?);
    }
    let replay = format!("  replay: cargo run -p kiln-store-sim -- --seed {seed} --log kiln=info");
    anyhow::ensure!(output.status.success(), "{}{replay}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
