//! Delays a large job's new attempts while this machine is overloaded, as `make -l` does.
//!
//! If they all began to fetch their inputs at once, all would be ready late, and small jobs would
//! be slowed with them. If they begin one after another, the last is ready no later, and small jobs
//! can overtake them.
//!
//! Only nodes that share a machine are throttled. One node's attempts are too few to overload a
//! machine, and waiting would not reduce a load that other programs cause.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

/// A job with fewer attempts under way than this is never throttled.
const LARGE_JOB_ATTEMPTS: u32 = 256;
/// A machine is overloaded when it has more runnable threads per core than this. Guests in their
/// slots do not come near this on their own.
const RUNNABLE_PER_CORE: usize = 2;
/// An attempt puts up with as many again for each such time that it has waited. So those of all the
/// machine's nodes go roughly in the order in which their leader chose them, and not by luck.
const TOLERANCE_GROWS_IN: Duration = Duration::from_secs(3);
/// Each node checks the load again after a random time in this range, so that they do not all
/// resume together.
const RECHECK_MS: std::ops::Range<u64> = 20..200;
/// The load may come from other programs, in which case waiting does not help. So a node waits at
/// most this long at a time, and in the long run for only one part in [`TIME_PER_WAIT`] of the
/// time. Each node picks a random limit in this range, so that they do not all give up together.
const MAX_WAIT_MS: std::ops::Range<u64> = 4_000..10_000;
const TIME_PER_WAIT: u32 = 20;
/// A throttled attempt has usually fetched its inputs within this time of being let through.
const RECENT: Duration = Duration::from_secs(2);

pub(crate) struct LoadThrottle {
    load: Option<File>,
    max_runnable: usize,
    max_wait: Duration,
    /// Throttled attempts queue for this lock, so that only the first of them polls the load.
    wait_budget: Mutex<WaitBudget>,
    last_held: parking_lot::Mutex<Option<Instant>>,
}

/// How much longer the node may wait, as of `at`. It refills over time.
struct WaitBudget {
    left: Duration,
    at: Instant,
}

impl LoadThrottle {
    pub(crate) fn new() -> Self {
        let max_wait = Duration::from_millis(rand::random_range(MAX_WAIT_MS));
        Self {
            max_wait,
            load: File::open("/proc/loadavg").ok(),
            max_runnable: std::thread::available_parallelism().map_or(1, usize::from)
                * RUNNABLE_PER_CORE,
            wait_budget: Mutex::new(WaitBudget { left: max_wait, at: Instant::now() }),
            last_held: parking_lot::Mutex::default(),
        }
    }

    /// Returns when an attempt of a job that has `job_attempts` may begin to fetch its inputs.
    pub(crate) async fn await_room(&self, job_attempts: u32) {
        if job_attempts < LARGE_JOB_ATTEMPTS {
            return;
        }
        let began = Instant::now();
        let tolerance = || 1.0 + began.elapsed().div_duration_f64(TOLERANCE_GROWS_IN);
        let is_crowd = |count| count as f64 > self.max_runnable as f64 * tolerance();
        let mut wait_budget = self.wait_budget.lock().await;
        let left = (wait_budget.left + wait_budget.at.elapsed() / TIME_PER_WAIT).min(self.max_wait);
        *wait_budget = WaitBudget { left, at: Instant::now() };
        while self.runnable().is_some_and(is_crowd) {
            let pause = Duration::from_millis(rand::random_range(RECHECK_MS));
            let Some(left) = wait_budget.left.checked_sub(pause) else { return };
            wait_budget.left = left;
            *self.last_held.lock() = Some(Instant::now());
            sleep(pause).await;
        }
    }

    pub(crate) fn has_throttled_recently(&self) -> bool {
        self.last_held.lock().is_some_and(|at| at.elapsed() < RECENT)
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

    async fn wait_of(throttle: &LoadThrottle, job_attempts: u32) -> Duration {
        let began = Instant::now();
        throttle.await_room(job_attempts).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_large_job_is_throttled_and_not_for_ever() {
        let idle = LoadThrottle { max_runnable: usize::MAX, ..LoadThrottle::new() };
        assert!(wait_of(&idle, LARGE_JOB_ATTEMPTS).await.is_zero());

        // This thread is always running.
        let overloaded = LoadThrottle { max_runnable: 0, ..LoadThrottle::new() };
        assert!(wait_of(&overloaded, LARGE_JOB_ATTEMPTS - 1).await.is_zero());
        let first = wait_of(&overloaded, LARGE_JOB_ATTEMPTS).await;
        assert!(first > overloaded.max_wait / 2 && first < overloaded.max_wait * 11 / 10);
        let mut later = Duration::ZERO;
        for _ in 0..100 {
            later += wait_of(&overloaded, LARGE_JOB_ATTEMPTS).await;
        }
        assert!(later < Duration::from_secs(1));
    }
}
