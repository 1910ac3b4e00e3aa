//! The fault harness's tasks. Every try's output differs, so a result says which try made it.

mod attacks;
mod commands;
mod failure_cases;
mod rebuild;
mod step;
mod swarm;

use std::time::Duration;

use kiln::{Blob, Result, time};
use kiln_audit_plan::{Known, LARGE_BYTES, Work, mix};

const FOR_EVER_MS: u64 = 3_000_000;
/// A parent records when it began any sleep of 100 ms or more.
const NAP_MS: u64 = 90;
const READ_BYTES: u64 = 64 * 1024;
/// A little more than the longest range proof.
const MAX_SHORT_BYTES: u64 = 36 * 1024;

/// A number that no other try has. A guest has no randomness, but its clocks jitter. A restarted parent reads
/// the same times again once it has spawned, so only a task with no children has another in each attempt.
fn nonce(salt: &str) -> u64 {
    let clocks = (0..32).flat_map(|_| [time::monotonic(), time::processor()]);
    clocks.fold(salted(0, salt), |sum, reading| mix(sum, reading.as_nanos() as u64))
}

fn salted(seed: u64, salt: &str) -> u64 {
    salt.bytes().fold(seed, |sum, byte| mix(sum, byte.into()))
}

/// Whether a piece of `known`, chosen by `choice`, reads as it should.
async fn reads_true(known: &Known<Blob>, choice: u64) -> Result<bool> {
    let len_bytes = known.content.len_bytes;
    let read_bytes =
        if len_bytes < LARGE_BYTES { READ_BYTES } else { 1 + mix(choice, 0) % MAX_SHORT_BYTES };
    let start = choice % (len_bytes.saturating_sub(read_bytes) + 1);
    let range = start..len_bytes.min(start + read_bytes);
    Ok(known.blob.read(range.clone()).await? == known.content.slice(range))
}

/// Passes `ms` of time. Says whether all that it read was true.
async fn work(work: Work, ms: u64, input: &Known<Blob>) -> Result<bool> {
    let duration = Duration::from_millis(ms);
    let (end, mut all_true) = (time::monotonic() + duration, true);
    match work {
        Work::Sleep => time::sleep(duration),
        Work::Timer => time::timer(duration).await,
        Work::Naps => (0..ms / NAP_MS).for_each(|_| time::sleep(Duration::from_millis(NAP_MS))),
        Work::Spin => while time::monotonic() < end {},
        Work::Read => {
            while time::monotonic() < end {
                all_true &= reads_true(input, nonce("")).await?;
                time::sleep(Duration::from_millis(20));
            }
        }
    }
    Ok(all_true)
}
