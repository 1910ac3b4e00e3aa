//! Lets only a few of one user's calls be under way at once, and limits the time that they take.
//!
//! Lease renewals share three queues with users' calls: the leader's inbox, the log, and quorum
//! checks. A rate limit alone cannot keep those queues short, because a busy leader may be slower
//! than any fixed rate.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kiln_net::{Peer, Role};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};

const CALLS_PER_USER: usize = 16;
/// One user's calls get at most one part in this many of the time of this node's leaders.
const TIME_SHARE_DIVISOR: u32 = 8;
/// How far ahead of that share a user may get.
const BURST: Duration = Duration::from_secs(1);

/// The limits of every user who has called. The table is bounded, because only the cluster's
/// authority can create users.
#[derive(Default)]
pub(crate) struct CallLimiter(Mutex<BTreeMap<String, UserCallLimits>>);

#[derive(Clone)]
struct UserCallLimits {
    turns: Arc<Semaphore>,
    time: TimeBudget,
}

/// Rate-limits the time that leaders spend on one user. Calls differ a thousandfold in cost, so
/// counting calls or bytes would not bound it.
#[derive(Clone)]
pub(crate) struct TimeBudget {
    paid_until: Arc<Mutex<Instant>>,
}

impl CallLimiter {
    /// Waits until the user may make another call. The call counts until the permit is dropped.
    /// Operators and nodes are not limited.
    pub(crate) async fn take(&self, peer: &Peer) -> Option<OwnedSemaphorePermit> {
        self.account(peer)?.turns.acquire_owned().await.ok()
    }

    /// Returns a user's time budget, or `None` for an operator or a node.
    pub(crate) fn time_budget(&self, peer: &Peer) -> Option<TimeBudget> {
        Some(self.account(peer)?.time)
    }

    fn account(&self, peer: &Peer) -> Option<UserCallLimits> {
        let new = || UserCallLimits {
            turns: Semaphore::new(CALLS_PER_USER).into(),
            time: TimeBudget::new(),
        };
        let account = || self.0.lock().entry(peer.name.clone()).or_insert_with(new).clone();
        (peer.role == Role::User).then(account)
    }
}

impl TimeBudget {
    fn new() -> Self {
        Self { paid_until: Arc::new(Mutex::new(Instant::now())) }
    }

    pub(crate) fn charge(&self, took: Duration) {
        let mut paid_until = self.paid_until.lock();
        *paid_until = Instant::now().max(*paid_until) + took * TIME_SHARE_DIVISOR;
    }

    pub(crate) fn is_spent(&self) -> bool {
        *self.paid_until.lock() > Instant::now() + BURST
    }

    pub(crate) async fn replenish(&self) {
        while self.is_spent() {
            let until = *self.paid_until.lock() - BURST;
            sleep_until(until).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_user_whose_calls_are_slow_gets_only_their_share_of_the_time() {
    let (budget, began, call) = (TimeBudget::new(), Instant::now(), Duration::from_millis(50));
    for _ in 0..100 {
        budget.replenish().await;
        budget.charge(call);
    }
    assert_eq!(began.elapsed(), call * 99 * TIME_SHARE_DIVISOR - BURST);
}
