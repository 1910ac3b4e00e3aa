//! Runs seeds side by side.

use std::{fmt, thread};

use parking_lot::Mutex;

use crate::EventCounts;

/// A seed that broke a promise or panicked.
#[derive(Debug)]
pub struct SeedFailure {
    seed: u64,
    reason: String,
}

impl fmt::Display for SeedFailure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { seed, reason } = self;
        writeln!(f, "seed {seed}: {reason}")?;
        write!(f, "  replay: cargo run -p kiln-sim -- --seed {seed} --log kiln=info")
    }
}

/// Runs `seeds` on `threads` threads, or on every core. The totals are of those that passed.
pub fn run_seeds(seeds: &[u64], threads: Option<usize>) -> (EventCounts, Vec<SeedFailure>) {
    let threads = threads.unwrap_or(thread::available_parallelism().map_or(1, usize::from));
    let (left, found) =
        (Mutex::new(seeds.iter()), Mutex::<(EventCounts, Vec<SeedFailure>)>::default());
    let next = || left.lock().next().copied();
    let work = || {
        while let Some(seed) = next() {
            let result = run_in_own_thread(seed);
            let (totals, failures) = &mut *found.lock();
            match result {
                Ok(passed) => {
                    tracing::info!(target: "digest", seed, digest = passed.digest);
                    totals.merge(passed.totals);
                }
                Err(reason) => failures.push(SeedFailure { seed, reason }),
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let (totals, mut failures) = found.into_inner();
    failures.sort_by_key(|failure| failure.seed);
    (totals, failures)
}

/// A panic's message names its thread, and so its seed, even where panics abort.
fn run_in_own_thread(seed: u64) -> Result<crate::Passed, String> {
    let thread = thread::Builder::new().name(format!("seed {seed}"));
    let thread = thread.spawn(move || crate::run(seed)).map_err(|error| error.to_string())?;
    thread.join().unwrap_or_else(|_| Err("it panicked".into()))
}
