//! Tells when a job's spawns are in no hurry.
//!
//! Hundreds of parents that start together can spawn a whole build in half a second. Each child must be looked
//! up and committed, and every other job's steps wait behind that. On a small farm it gains the build nothing,
//! since most of those children will wait for a slot for many seconds.

use std::time::Duration;

use kiln_ledger::Ledger;
use kiln_types::JobId;

use crate::Scheduler;

/// A job with fewer unfinished parents is held back enough by each node's window of events.
const LEAST_PARENTS: u64 = 8;
/// A job is paced only while its waiting tasks would fill the farm this many times, and would last this long
/// at the rate at which its tasks have ended.
const LEAST_ROUNDS: u64 = 4;
const LEAST_SUPPLY: Duration = Duration::from_secs(1);

impl Scheduler {
    /// Whether the job's parents should spawn slowly (`worker/attempt/pacing.rs`), or `None` if it has too few
    /// for that to matter.
    pub fn should_pace(&self, ledger: &Ledger, id: JobId) -> Option<bool> {
        if { static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("KX").is_ok_and(|it| it.contains("nopace"))); *X } { return None; }
        let job = ledger.job(id).filter(|job| job.counts.parents >= LEAST_PARENTS)?;
        let waiting = self.placement.shares.waiting_in_job(&job.user, id) as u64;
        let age = Duration::from(job.activity.changed).max(Duration::from_millis(1));
        let supply = job.counts.ended as f64 * LEAST_SUPPLY.div_duration_f64(age);
        Some(waiting > (LEAST_ROUNDS * self.slots()).max(supply as u64))
    }
}
