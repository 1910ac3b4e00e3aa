//! Runs many seeds, or replays one.

use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

/// Runs a simulated cluster under faults, and checks the promises.
#[derive(Parser)]
struct Args {
    /// What to simulate.
    #[arg(default_value = "faults")]
    scenario: kiln_sim::Scenario,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many to run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// What to log, such as `kiln=debug`. With `digest=info`, a hash of each run's traffic is
    /// logged, which shows whether two builds behave alike.
    #[arg(long, default_value = "off")]
    log: String,
}

fn simulated_time(writer: &mut Writer) -> std::fmt::Result {
    write!(writer, "{:.3}", kiln_sim::now().as_secs_f64())
}

fn main() -> ExitCode {
    let args = Args::parse();
    let timer: fn(&mut Writer) -> std::fmt::Result = simulated_time;
    let filter = EnvFilter::new(args.log);
    tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer).with_ansi(false).init();

    let seeds: Vec<_> = (args.seed..args.seed.saturating_add(args.count)).collect();
    let (totals, failures) = kiln_sim::run_seeds(args.scenario, &seeds, args.threads);
    failures.iter().for_each(|failure| println!("{failure}"));
    println!("{} of {} seeds passed, with:\n{totals}", seeds.len() - failures.len(), seeds.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
