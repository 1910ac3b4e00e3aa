//! Holds back a large job's new attempts while this machine is short of processors, as `make -l` does.
//!
//! Started all at once, they would all be ready late, and every small job would crawl with them.
//! Started in turn, the last is ready no later, and small jobs pass them by.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

/// A job with fewer attempts under way is not what crowds a machine.
const LARGE_JOB_ATTEMPTS: u32 = 256;
/// With more threads than this ready to run for each core, a machine is crowded. Guests in their
/// slots alone do not come near it.
const RUNNABLE_A_CORE: usize = 3;
/// Each node looks again after a random time within this, so that they do not all start together.
const LOOK_AGAIN_MS: std::ops::Range<u64> = 20..200;
/// The crowd may be someone else's. So a node waits only so long at a stretch, and in the long run for
/// only one part in [`TIME_PER_WAIT`]. Each picks its own limit, or all would give up together.
const MAX_WAIT_MS: std::ops::Range<u64> = 4_000..10_000;
const TIME_PER_WAIT: u32 = 20;

pub(crate) struct Crowding {
    load: Option<File>,
    max_runnable: usize,
    max_wait: Duration,
    /// Attempts take turns to hold this, so that only the first in line keeps looking.
    patience: Mutex<Patience>,
}

struct Patience {
    left: Duration,
    at: Instant,
}

impl Crowding {
    pub(crate) fn new() -> Self {
        let max_wait = Duration::from_millis(rand::random_range(MAX_WAIT_MS));
        Self {
            max_wait,
            load: File::open("/proc/loadavg").ok(),
            max_runnable: std::thread::available_parallelism().map_or(1, usize::from)
                * RUNNABLE_A_CORE,
            patience: Mutex::new(Patience { left: max_wait, at: Instant::now() }),
        }
    }

    /// Returns when an attempt of a job that has `job_attempts` may begin to fetch its inputs.
    pub(crate) async fn await_room(&self, job_attempts: u32) {
        if job_attempts < LARGE_JOB_ATTEMPTS {
            return;
        }
        let mut patience = self.patience.lock().await;
        let left = (patience.left + patience.at.elapsed() / TIME_PER_WAIT).min(self.max_wait);
        *patience = Patience { left, at: Instant::now() };
        while self.runnable().is_some_and(|count| count > self.max_runnable) {
            let pause = Duration::from_millis(rand::random_range(LOOK_AGAIN_MS));
            let Some(left) = patience.left.checked_sub(pause) else { return };
            patience.left = left;
            sleep(pause).await;
        }
    }

    /// How many threads are running or ready to at this moment, on the whole machine.
    fn runnable(&self) -> Option<usize> {
        let mut line = [0; 128];
        let len_bytes = self.load.as_ref()?.read_at(&mut line, 0).ok()?;
        let line = str::from_utf8(&line[..len_bytes]).ok()?;
        line.split([' ', '/']).nth(3)?.parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn wait_of(crowding: &Crowding, job_attempts: u32) -> Duration {
        let began = Instant::now();
        crowding.await_room(job_attempts).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_large_job_waits_for_a_crowd_and_not_for_ever() {
        let roomy = Crowding { max_runnable: usize::MAX, ..Crowding::new() };
        assert!(wait_of(&roomy, LARGE_JOB_ATTEMPTS).await.is_zero());

        // This thread is always running.
        let crowded = Crowding { max_runnable: 0, ..Crowding::new() };
        assert!(wait_of(&crowded, LARGE_JOB_ATTEMPTS - 1).await.is_zero());
        let first = wait_of(&crowded, LARGE_JOB_ATTEMPTS).await;
        assert!(first > crowded.max_wait / 2 && first < crowded.max_wait * 11 / 10);
        let mut later = Duration::ZERO;
        for _ in 0..100 {
            later += wait_of(&crowded, LARGE_JOB_ATTEMPTS).await;
        }
        assert!(later < Duration::from_secs(1));
    }
}
