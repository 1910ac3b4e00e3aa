//! Sleeping, burning, and racing children against timers.

use std::time::Duration;

use futures::future::{Either, select};
use kiln::{Result, time};

/// Holds its slot. Gives the milliseconds that passed, and those of processor time.
#[kiln::task(caps(clock))]
pub async fn sleep(ms: u64) -> (u64, u64) {
    time::sleep(Duration::from_millis(ms));
    clocks_ms()
}

/// Gives its slot up.
#[kiln::task(caps(clock))]
pub async fn timer(ms: u64) -> (u64, u64) {
    time::timer(Duration::from_millis(ms)).await;
    clocks_ms()
}

#[kiln::task(caps(clock))]
async fn burn(ms: u64) -> (u64, u64) {
    while time::processor() < Duration::from_millis(ms) {}
    clocks_ms()
}

fn clocks_ms() -> (u64, u64) {
    (time::monotonic().as_millis() as u64, time::processor().as_millis() as u64)
}

/// Gives a child a deadline, and cancels it then. Gives "finished" or "cancelled".
#[kiln::task(caps(spawn, clock))]
async fn race(child_ms: u64, deadline_ms: u64) -> Result<String> {
    let child = kiln::spawn(timer(child_ms));
    match select(child, time::timer(Duration::from_millis(deadline_ms))).await {
        Either::Left((result, _)) => result.map(|_| "finished".into()),
        Either::Right(((), child)) => {
            child.cancel();
            Ok(child.await.map_or_else(|error| error.kind().code(), |_| "finished").into())
        }
    }
}

/// Sleeps, then gives a number that differs on almost every attempt.
#[kiln::task(caps(clock))]
pub async fn varying(ms: u64) -> u64 {
    time::sleep(Duration::from_millis(ms));
    time::monotonic().as_nanos() as u64
}
