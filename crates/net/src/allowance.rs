//! Per-user limits on connections, call rate and buffered bytes, over all of a user's connections
//! to a node.
//!
//! A user who exceeds the rate is not refused, but their connection is read more slowly. So a flood
//! fills only the sender's own socket. Operators and nodes are trusted, and are not limited.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};

use crate::{Lane, NetError, caller::IDLE_TIMEOUT};

/// A control message of up to this size counts as one call, and a larger one as several.
const CALL_BYTES: usize = 4 << 10;
/// An unanswered control call counts for at least this much. That leaves room beside a join for
/// each of the 20,000 jobs that a user may have.
const CONTROL_CALL_BYTES: usize = 3 << 10;
/// A bulk call counts for at least this much, since its reply may be far larger than it is.
const BULK_CALL_BYTES: usize = 4 << 20;
/// What a user's unanswered calls may count for together.
const CONTROL_BYTES: usize = 64 << 20;
const BULK_BYTES: usize = 128 << 20;
/// What a user's control replies may take together, from when they are ready until they are written.
const REPLY_BYTES: usize = 128 << 20;
/// The rate limit for all users together is this many times the limit for one.
const USERS_AT_FULL_RATE: u32 = 4;
/// Decoding one user's requests takes at most one part in this many of the control thread's time.
const DECODING_SHARE_DIVISOR: u32 = 16;
/// A user may send this much time's worth of calls in a burst.
const BURST: Duration = Duration::from_millis(250);

/// The `[limits]` of a node's configuration. Each is for one user, on this node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UserLimitsConfig {
    /// How many connections they may have open.
    pub user_connections: u16,
    /// How many control calls a second are read from them. Each 4 KiB, either way, counts as one.
    pub user_calls_per_s: u32,
    /// A connection of theirs that has had no call for this long is closed, even if it pings.
    pub idle_s: u32,
}

impl Default for UserLimitsConfig {
    fn default() -> Self {
        let idle_s = 2 * IDLE_TIMEOUT.as_secs() as u32;
        Self { user_connections: 512, user_calls_per_s: 4_000, idle_s }
    }
}

/// The limiter of every user who has connected. Only the certificate authority can create names,
/// which bounds their number.
pub(crate) struct UserLimiters {
    limits: UserLimitsConfig,
    rate_limiter: Arc<RateLimiter>,
    by_name: Mutex<BTreeMap<String, Arc<UserLimiter>>>,
}

struct UserLimiter {
    connections: Arc<Semaphore>,
    control_bytes: Arc<Semaphore>,
    bulk_bytes: Arc<Semaphore>,
    reply_bytes: Arc<Semaphore>,
    rate_limiter: RateLimiter,
}

/// A leaky bucket: each call moves `paid_until` forward by its cost.
struct RateLimiter {
    per_call: Duration,
    paid_until: Mutex<Instant>,
}

impl RateLimiter {
    fn new(calls_per_s: u32) -> Self {
        let per_call = Duration::from_secs(1) / calls_per_s.max(1);
        Self { per_call, paid_until: Mutex::new(Instant::now()) }
    }

    /// Charges for `size_bytes`, and returns how long the sender must now wait.
    fn charge(&self, size_bytes: usize, now: Instant) -> Duration {
        self.charge_time(self.per_call.mul_f64(size_bytes as f64 / CALL_BYTES as f64), now)
    }

    fn charge_time(&self, cost: Duration, now: Instant) -> Duration {
        let mut paid_until = self.paid_until.lock();
        *paid_until = now.max(*paid_until) + cost;
        (*paid_until - now).saturating_sub(BURST)
    }
}

impl UserLimiters {
    pub fn new(limits: UserLimitsConfig) -> Self {
        let rate_limiter =
            RateLimiter::new(limits.user_calls_per_s.saturating_mul(USERS_AT_FULL_RATE));
        Self { limits, rate_limiter: rate_limiter.into(), by_name: Mutex::default() }
    }

    /// The allowance for one more connection of `user`'s.
    pub fn open(&self, user: &str) -> Result<Allowance, NetError> {
        let new = || UserLimiter {
            connections: Semaphore::new(self.limits.user_connections.into()).into(),
            control_bytes: Semaphore::new(CONTROL_BYTES).into(),
            bulk_bytes: Semaphore::new(BULK_BYTES).into(),
            reply_bytes: Semaphore::new(REPLY_BYTES).into(),
            rate_limiter: RateLimiter::new(self.limits.user_calls_per_s),
        };
        let user_limiter =
            self.by_name.lock().entry(user.into()).or_insert_with(|| new().into()).clone();
        let permit = user_limiter.connections.clone().try_acquire_owned();
        Ok(Allowance {
            _connection_permit: permit.or(Err(NetError::TooManyConnections))?,
            user_limiter,
            all_users: self.rate_limiter.clone(),
            idle: Duration::from_secs(self.limits.idle_s.into()),
            paused_until: Instant::now(),
            next: FrameAdmission::Uncharged,
        })
    }
}

/// Applies a user's limits to one of their connections.
pub(crate) struct Allowance {
    _connection_permit: OwnedSemaphorePermit,
    user_limiter: Arc<UserLimiter>,
    all_users: Arc<RateLimiter>,
    /// How long the connection may go without a call.
    pub idle: Duration,
    paused_until: Instant,
    next: FrameAdmission,
}

/// How far the admission of the next frame has got. It is stored so that each charge is made only
/// once, however often the wait is cancelled.
enum FrameAdmission {
    Uncharged,
    ChargedToUser,
    ChargedToAll,
    Admitted(OwnedSemaphorePermit),
}

impl Allowance {
    /// Waits until a frame with a body of this size may be read. Cancel-safe.
    ///
    /// A user waits for their own rate limit before they are charged to the shared one. Otherwise
    /// one user could use up both.
    pub async fn admit(&mut self, lane: Lane, body_bytes: usize) -> Result<(), NetError> {
        let (room, least_bytes) = match lane {
            Lane::Control => (&self.user_limiter.control_bytes, CONTROL_CALL_BYTES),
            Lane::Bulk => (&self.user_limiter.bulk_bytes, BULK_CALL_BYTES),
        };
        let cost_bytes = body_bytes.max(least_bytes);
        let metered_bytes =
            if lane == Lane::Control { body_bytes.max(CALL_BYTES) } else { CALL_BYTES / 4 };
        loop {
            if self.paused_until > Instant::now() {
                sleep_until(self.paused_until).await;
            }
            let now = Instant::now();
            (self.paused_until, self.next) = match self.next {
                FrameAdmission::Uncharged => (
                    now + self.user_limiter.rate_limiter.charge(metered_bytes, now),
                    FrameAdmission::ChargedToUser,
                ),
                FrameAdmission::ChargedToUser => {
                    (now + self.all_users.charge(metered_bytes, now), FrameAdmission::ChargedToAll)
                }
                FrameAdmission::ChargedToAll => {
                    // Pings and hang-ups are empty, and need no room.
                    let cost_bytes = if body_bytes == 0 { 0 } else { cost_bytes as u32 };
                    let room = room.clone().acquire_many_owned(cost_bytes).await;
                    (now, FrameAdmission::Admitted(room.or(Err(NetError::Closed))?))
                }
                FrameAdmission::Admitted(_) => return Ok(()),
            };
        }
    }

    /// Charges for the time that a large control request `took` to decode. Two of one size can
    /// differ a thousandfold in that.
    pub fn charge_decoding(&self, lane: Lane, body_bytes: usize, took: Duration) {
        if lane == Lane::Control && body_bytes > CALL_BYTES {
            let (cost, now) = (took * DECODING_SHARE_DIVISOR, Instant::now());
            self.user_limiter.rate_limiter.charge_time(cost, now);
            self.all_users.charge_time(cost / USERS_AT_FULL_RATE, now);
        }
    }

    /// Takes the permit of the frame that has just been read. Hold it until the reply has been
    /// written.
    pub fn take_permit(&mut self) -> Option<OwnedSemaphorePermit> {
        match std::mem::replace(&mut self.next, FrameAdmission::Uncharged) {
            FrameAdmission::Admitted(room) => Some(room),
            _ => None,
        }
    }

    /// Charges a large control reply to its user's rate limit, and returns a permit to hold until
    /// it has been written. Otherwise many small calls could each leave megabytes of reply in
    /// memory.
    pub fn charge_reply(
        &self,
        lane: Lane,
        body_bytes: usize,
    ) -> Result<Option<OwnedSemaphorePermit>, NetError> {
        let excess_bytes = body_bytes.saturating_sub(CALL_BYTES);
        if lane != Lane::Control || excess_bytes == 0 {
            return Ok(None);
        }
        let room =
            self.user_limiter.reply_bytes.clone().try_acquire_many_owned(excess_bytes as u32);
        let room = room.or(Err(NetError::Overloaded))?;
        self.user_limiter.rate_limiter.charge(excess_bytes, Instant::now());
        Ok(Some(room))
    }
}

/// Expected to fail: see `journal/bugs/k64-sixteen-users-take-all-connections.md`.
#[cfg(test)]
#[tokio::test(start_paused = true)]
#[should_panic = "a quiet user waited"]
async fn a_few_users_who_flood_a_node_with_calls_delay_no_quiet_user() {
    let limits = UserLimitsConfig::default();
    let limiters = UserLimiters::new(limits);
    for user in 0..=USERS_AT_FULL_RATE {
        for _ in 0..limits.user_connections {
            let mut allowance = limiters.open(&user.to_string()).unwrap();
            tokio::spawn(async move {
                while allowance.admit(Lane::Control, 1).await.is_ok() {
                    allowance.take_permit();
                }
            });
        }
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let began = Instant::now();
    limiters.open("quiet").unwrap().admit(Lane::Control, 1).await.unwrap();
    let waited = began.elapsed();
    assert!(waited < Duration::from_millis(20), "a quiet user waited {waited:?}");
}
