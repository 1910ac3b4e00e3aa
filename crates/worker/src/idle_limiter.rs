//! Limits the guests that wait for nothing but a timer, and hold no slot meanwhile.
//!
//! Such a guest cannot be parked, so a permit is never taken back. Instead each user may take only
//! half of the permits that the other users leave, which always leaves some for a new user.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// The total number of permits. A single user can get half of them.
const PERMITS: usize = 1_000;

#[derive(Default)]
pub(crate) struct IdleLimiter {
    taken_by_user: Mutex<BTreeMap<u64, usize>>,
    freed: Notify,
}

/// Lets one guest idle without a slot, until it is dropped.
pub(crate) struct IdlePermit<'a> {
    limiter: &'a IdleLimiter,
    user: u64,
}

impl IdleLimiter {
    /// Waits until `user` may take another permit.
    pub(crate) async fn acquire(&self, user: u64) -> IdlePermit<'_> {
        loop {
            let freed = self.freed.notified();
            if self.try_take(user) {
                return IdlePermit { limiter: self, user };
            }
            freed.await;
        }
    }

    fn try_take(&self, user: u64) -> bool {
        let mut taken_by_user = self.taken_by_user.lock();
        let free = PERMITS - taken_by_user.values().sum::<usize>();
        let has_room = taken_by_user.get(&user).copied().unwrap_or(0) < free;
        if has_room {
            *taken_by_user.entry(user).or_default() += 1;
        }
        has_room
    }
}

impl Drop for IdlePermit<'_> {
    fn drop(&mut self) {
        let mut taken_by_user = self.limiter.taken_by_user.lock();
        taken_by_user.entry(self.user).and_modify(|taken| *taken -= 1);
        taken_by_user.retain(|_, taken| *taken > 0);
        self.limiter.freed.notify_waiters();
    }
}
