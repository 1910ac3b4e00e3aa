//! Makes an attempt's writes wait, for a bounded time, while the cluster's disks are full.

use std::{
    sync::{Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use kiln_format::Pack;
use kiln_objects::{Result, StoreError};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    StoreNode,
    ship::Shipped,
    waiting::{Awaited, WriteOwner},
};

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// Each try sends a pack to many nodes, so only one of a node's waiting packs retries at a time.
/// The value is the pause before the next try.
pub(super) type RetryTurn = tokio::sync::Mutex<Duration>;

impl StoreNode {
    /// Stores a pack. If too few disks have room, it tries again until `full_wait_ms` has passed.
    pub(super) async fn ship_when_there_is_room(
        &self,
        pack: Pack,
        owner: Weak<WriteOwner>,
    ) -> Result<Shipped> {
        let patient = || owner.upgrade().filter(|owner| !owner.fails_when_full.load(Relaxed));
        let (mut outcome, limit) = (self.ship_now(&pack).await, self.cluster.tuning.full_wait());
        let may_wait = outcome.as_ref().is_err_and(StoreError::is_full) && !limit.is_zero();
        let Some(attempt) = patient().filter(|_| may_wait).map(|it| it.attempt.get().copied())
        else {
            return outcome;
        };
        let _waiting = self.waiting_writes.enter(attempt, Awaited::DiskSpace, pack.data.len());
        let place = match &outcome {
            Err(StoreError::OneRack(rack)) => format!(" outside rack {rack}"),
            _ => String::new(),
        };
        let _problem = self.cluster.network.problems().raise(format_args!(
            "a task's write waits for disk space{place}, and fails after {} s; unpin, delete jobs or add nodes",
            limit.as_secs()
        ));
        let deadline = Instant::now() + limit;
        while let Ok(mut pause) = timeout_at(deadline, self.full_disk_retry.lock()).await
            && Instant::now() < deadline
            && patient().is_some()
        {
            sleep(*pause).await;
            outcome = self.ship_now(&pack).await;
            if !outcome.as_ref().is_err_and(StoreError::is_full) {
                *pause = Duration::ZERO;
                return outcome;
            }
            *pause = (*pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        }
        // A guest that ignores the error must not wait as long again for each write.
        if let Some(owner) = owner.upgrade() {
            owner.fails_when_full.store(true, Relaxed);
        }
        outcome
    }
}
