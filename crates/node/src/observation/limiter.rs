//! Bounds how much of this node one user's checks of records can take.
//!
//! A check costs processor time and memory in proportion to its record, which a guest can make
//! large. It runs on the threads that also move data, and outside any slot.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::yield_now,
};

/// What the records that one user has open may weigh together: one of the largest, or many small.
const OPEN_BYTES: usize = 4 << 20;
const LEAST_CHARGED_BYTES: usize = 16 << 10;
/// How many batches one user may have under way. Each holds what it has fetched from the key-value
/// store.
const BATCHES: usize = 6;

/// The limiter of each user who has a check under way.
#[derive(Default)]
pub(super) struct CheckLimiters(Mutex<HashMap<Box<str>, Weak<CheckLimiter>>>);

pub(super) struct CheckLimiter {
    pub(super) batches: Semaphore,
    open_bytes: Arc<Semaphore>,
}

impl CheckLimiters {
    pub(super) fn limiter(&self, user: &str) -> Arc<CheckLimiter> {
        let mut users = self.0.lock();
        users.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let open_bytes = Arc::new(Semaphore::new(OPEN_BYTES));
            let limiter = Arc::new(CheckLimiter { batches: Semaphore::new(BATCHES), open_bytes });
            users.retain(|_, limiter| limiter.strong_count() > 0);
            users.insert(user.into(), Arc::downgrade(&limiter));
            limiter
        })
    }
}

impl CheckLimiter {
    /// Waits until the user may open a record of this size. It always yields, so that a task which
    /// checks many records works on at most [`OPEN_BYTES`] of them before other tasks get to run.
    pub(super) async fn open(&self, size_bytes: usize) -> Option<OwnedSemaphorePermit> {
        let charged_bytes = size_bytes.clamp(LEAST_CHARGED_BYTES, OPEN_BYTES) as u32;
        let permit = self.open_bytes.clone().acquire_many_owned(charged_bytes).await.ok();
        yield_now().await;
        permit
    }
}

#[tokio::test]
async fn a_user_opens_one_large_record_at_a_time_and_holds_up_nobody_else() {
    use futures::FutureExt;

    let users = CheckLimiters::default();
    let greedy = users.limiter("greedy");
    assert!(greedy.open(0).now_or_never().is_none(), "it must yield");
    let _first = greedy.open(3 << 20).await;
    let (same, other) = (users.limiter("greedy"), users.limiter("other"));
    tokio::select! {
        biased;
        _ = same.open(3 << 20) => panic!("two are open"),
        _ = other.open(3 << 20) => {}
    }
}
