//! Runs directed tests, which are scenarios and sabotages, as many at once as the machine has room for.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use crate::{record::now_s, trial::cores};

/// Most of a test's time is spent waiting, but each needs a core at once when a deadline runs.
const CORES_PER_TEST: usize = 4;
const SUMMARY_LINES: usize = 5;

pub struct Test {
    pub name: String,
    /// Whether it needs the whole machine.
    pub alone: bool,
    /// If the test passes, this gives the lines to show.
    pub run: Box<dyn Fn() -> Result<String> + Sync>,
}

/// Starts them in order, so the longest should come first.
pub fn run_all(tests: Vec<Test>) -> Result<()> {
    let (count, failed) = (tests.len(), Mutex::new(Vec::new()));
    let run = |Test { name, run, .. }: &Test| {
        let from_s = now_s();
        let (word, detail) = match run() {
            Ok(detail) => ("ok", detail),
            Err(error) => {
                failed.lock().push(summary(name, &error));
                ("FAILED", format!("{error:#}\n"))
            }
        };
        print!("{word:6} {name} ({:.0} s)\n{detail}", now_s() - from_s);
    };
    let (alone, together): (Vec<_>, Vec<_>) = tests.into_iter().partition(|test| test.alone);
    alone.iter().for_each(run);
    side_by_side(&together, run);
    let failed = failed.into_inner();
    ensure!(failed.is_empty(), "{} of {count} failed:\n{}", failed.len(), failed.join("\n"));
    println!("all {count} passed");
    Ok(())
}

/// The test's name and the end of its error, which is where a verdict has its violations.
fn summary(name: &str, error: &anyhow::Error) -> String {
    let message = format!("{error:#}");
    let lines = Vec::from_iter(message.lines());
    format!("{name}: {}", lines[lines.len().saturating_sub(SUMMARY_LINES)..].join("\n"))
}

fn side_by_side(tests: &[Test], run: impl Fn(&Test) + Sync) {
    let next = AtomicUsize::new(0);
    thread::scope(|scope| {
        for _ in 0..cores().div_ceil(CORES_PER_TEST) {
            scope.spawn(|| {
                while let Some(test) = tests.get(next.fetch_add(1, Ordering::Relaxed)) {
                    run(test);
                }
            });
        }
    });
}
