//! Measures how late the kernel wakes this process's threads. A leader whose process is starved or
//! throttled learns that from this, and hands its shard to a node where it is not so.

use std::{
    thread,
    time::{Duration, Instant},
};

use tokio::sync::oneshot;

use crate::threads::set_scheduling_policy;

const SAMPLES: u32 = 19;
/// This divides no round number of milliseconds, so the samples fall in every part of a CPU quota's
/// period.
const SAMPLE_GAP: Duration = Duration::from_micros(13_100);

/// It takes a quarter of a second. The result is zero if no thread can be started.
pub(crate) async fn measure() -> Duration {
    let (reply, delay) = oneshot::channel();
    _ = thread::Builder::new().name("wake-delay".into()).spawn(move || reply.send(sample()));
    delay.await.unwrap_or_default()
}

/// Returns the delay that a quarter of the wakes exceed, so a process that runs only half of the time
/// shows one. This thread preempts guests when it wakes, so a node that is merely busy shows none.
fn sample() -> Duration {
    set_scheduling_policy(libc::SCHED_OTHER);
    let began = Instant::now();
    let sample = |number| {
        let due = began + SAMPLE_GAP * number;
        thread::sleep(due.saturating_duration_since(Instant::now()));
        due.elapsed()
    };
    let mut delays = Vec::from_iter((1..=SAMPLES).map(sample));
    delays.sort();
    delays[delays.len() * 3 / 4]
}
