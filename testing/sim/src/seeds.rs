//! Runs seeds side by side.

use std::{fmt, thread};

use clap::ValueEnum;
use parking_lot::Mutex;

use crate::{EventCounts, Layers, Passed, changes::run_changes};

/// What a seed is run for.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Scenario {
    /// Jobs, under faults that come at random.
    Faults,
    /// The same, with more shards, and so many jobs at once that the shards must share the slots.
    Rush,
    /// Jobs whose results differ from run to run, under the same faults.
    Restarts,
    /// Jobs, while the shards' members change under aimed faults.
    Changes,
    /// The same changes and forced recoveries too, with consensus alone.
    Consensus,
    /// Jobs, beside one lasting fault that pings do not show, or a slowness that must not be taken for one.
    HalfWorking,
    /// Jobs in a farm that uses relays, under faults that come at random.
    Relays,
    /// The same farm, with one lasting fault of a relay, for which no other node may be blamed.
    FailedRelay,
    /// Releases and everyday jobs on many small nodes and eight shards, with no faults. No task may wait needlessly.
    Waits,
    /// The same jobs with relays, and leaders that are seconds behind. That must cost hardly any attempts.
    Late,
    /// Jobs and cancels under faults that come at random, while the leaders are behind.
    LateFaults,
}

impl Scenario {
    /// Runs one seed, and says which promise broke if one did. A panic in a node unwinds through this.
    pub fn run(self, seed: u64) -> Result<Passed, String> {
        match self {
            Self::Faults => crate::run(seed),
            Self::Rush => crate::run_rush(seed),
            Self::Restarts => crate::run_restarts(seed),
            Self::Changes => run_changes(seed, Layers::All),
            Self::Consensus => run_changes(seed, Layers::Consensus),
            Self::HalfWorking => crate::half_working::run(seed),
            Self::Relays => crate::relays::run(seed),
            Self::FailedRelay => crate::relays::run_failed_relay(seed),
            Self::Waits => crate::waits::run(seed),
            Self::Late => crate::late::run(seed),
            Self::LateFaults => crate::late::run_faults(seed),
        }
    }
}

/// A seed that broke a promise or panicked.
#[derive(Debug)]
pub struct SeedFailure {
    scenario: Scenario,
    seed: u64,
    reason: String,
}

impl fmt::Display for SeedFailure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { scenario, seed, reason } = self;
        let scenario = scenario.to_possible_value().ok_or(fmt::Error)?;
        writeln!(f, "seed {seed}: {reason}")?;
        write!(
            f,
            "  replay: cargo run -p kiln-sim -- {} --seed {seed} --log kiln=info",
            scenario.get_name()
        )
    }
}

/// Runs `seeds` on `threads` threads, or on every core. The totals are of those that passed.
pub fn run_seeds(
    scenario: Scenario,
    seeds: &[u64],
    threads: Option<usize>,
) -> (EventCounts, Vec<SeedFailure>) {
    let threads = threads.unwrap_or(thread::available_parallelism().map_or(1, usize::from));
    let (left, found) =
        (Mutex::new(seeds.iter()), Mutex::<(EventCounts, Vec<SeedFailure>)>::default());
    let next = || left.lock().next().copied();
    let work = || {
        while let Some(seed) = next() {
            let result = run_in_own_thread(scenario, seed);
            let (totals, failures) = &mut *found.lock();
            match result {
                Ok(passed) => {
                    tracing::info!(target: "digest", seed, digest = passed.digest);
                    totals.merge(passed.totals);
                }
                Err(reason) => failures.push(SeedFailure { scenario, seed, reason }),
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let (totals, mut failures) = found.into_inner();
    failures.sort_by_key(|failure| failure.seed);
    (totals, failures)
}

/// A panic's message names its thread, and so its seed, even where panics abort.
fn run_in_own_thread(scenario: Scenario, seed: u64) -> Result<Passed, String> {
    let thread = thread::Builder::new().name(format!("seed {seed}"));
    let thread = thread.spawn(move || scenario.run(seed)).map_err(|error| error.to_string())?;
    thread.join().unwrap_or_else(|_| Err("it panicked".into()))
}
