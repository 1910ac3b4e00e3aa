//! Timeouts that count only the time in which a peer could have answered, and nothing moved.

use std::{pin::pin, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::caller::TICK;

/// A timer that is this late shows that the process was stopped, as by Ctrl-Z.
const STALL: Duration = Duration::from_secs(1);

/// How long to go on waiting. Unlike a deadline, it is not used up by a stall of this process.
pub struct Patience {
    limit: Duration,
    /// How much has been spent, and when that was last brought up to date.
    spent: Mutex<(Duration, Instant)>,
}

impl Patience {
    /// Its clock keeps time only [`during`](Self::during) some work.
    pub fn new(limit: Duration) -> Self {
        Self { limit, spent: Mutex::new((Duration::ZERO, Instant::now())) }
    }

    /// Like Tokio's `timeout`, but it begins anew whenever `is_moving`.
    pub async fn within<T>(
        limit: Duration,
        is_moving: impl Fn() -> bool,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let (this, mut work) = (Self::new(limit), pin!(work));
        loop {
            let left = limit.saturating_sub(this.spent());
            match timeout(left.min(TICK), &mut work).await {
                Ok(output) => return Some(output),
                Err(_) if is_moving() => this.renew(),
                Err(_) if this.is_spent() => return None,
                Err(_) => {}
            }
        }
    }

    /// Keeps time until `work` ends, and begins anew whenever `is_moving`. It is for `work` to give
    /// up, once this [`is_spent`](Self::is_spent).
    pub async fn during<T>(
        &self,
        is_moving: impl Fn() -> bool,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = pin!(work);
        loop {
            match timeout(TICK, &mut work).await {
                Ok(output) => return output,
                Err(_) if is_moving() => self.renew(),
                Err(_) => _ = self.spent(),
            }
        }
    }

    /// How long the wait has been.
    pub fn spent(&self) -> Duration {
        let ((spent, counted_at), now) = (&mut *self.spent.lock(), Instant::now());
        let gap = now - std::mem::replace(counted_at, now);
        *spent += if gap > TICK + STALL { TICK } else { gap };
        *spent
    }

    /// Whether it is time to give up.
    pub fn is_spent(&self) -> bool {
        self.spent() >= self.limit
    }

    /// Takes up to `time` off the wait so far.
    pub fn refund(&self, time: Duration) {
        let spent = self.spent();
        self.spent.lock().0 = spent.saturating_sub(time);
    }

    /// Begins the wait anew.
    pub fn renew(&self) {
        *self.spent.lock() = (Duration::ZERO, Instant::now());
    }
}
