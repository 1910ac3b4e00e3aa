//! What one user may take of a node, over all their connections together.
//!
//! A user who asks for more is not refused but read more slowly, so a flood costs the node nothing
//! and fills only the sender's own socket. Operators and nodes are trusted, and are not metered.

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
/// A bulk call counts for at least this much, since its reply may be far larger than it is.
const BULK_CALL_BYTES: usize = 4 << 20;
/// What a user's unanswered calls may count for together.
const CONTROL_BYTES: usize = 64 << 20;
const BULK_BYTES: usize = 128 << 20;
/// All users together get this many times what one does.
const USERS_AT_FULL_PACE: u32 = 4;
/// How far ahead of their pace users may get.
const BURST: Duration = Duration::from_millis(250);

/// The `[limits]` of a node's configuration. Each is for one user, on this node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// How many connections they may have open.
    pub user_connections: u16,
    /// How many control calls a second are read from them. Each 4 KiB, either way, counts as one.
    pub user_calls_per_s: u32,
    /// A connection of theirs that has had no call for this long is closed, even if it pings.
    pub idle_s: u32,
}

impl Default for Limits {
    fn default() -> Self {
        let idle_s = 2 * IDLE_TIMEOUT.as_secs() as u32;
        Self { user_connections: 512, user_calls_per_s: 4_000, idle_s }
    }
}

/// Every user who has connected. Only the authority can make more names.
pub(crate) struct Accounts {
    limits: Limits,
    pace: Arc<Pace>,
    by_name: Mutex<BTreeMap<String, Arc<Account>>>,
}

struct Account {
    connections: Arc<Semaphore>,
    control_bytes: Arc<Semaphore>,
    bulk_bytes: Arc<Semaphore>,
    pace: Pace,
}

struct Pace {
    per_call: Duration,
    paid_until: Mutex<Instant>,
}

impl Pace {
    fn new(calls_per_s: u32) -> Self {
        let per_call = Duration::from_secs(1) / calls_per_s.max(1);
        Self { per_call, paid_until: Mutex::new(Instant::now()) }
    }

    /// Says how long whoever sent these bytes must now wait.
    fn charge(&self, size_bytes: usize, now: Instant) -> Duration {
        let mut paid_until = self.paid_until.lock();
        let cost = self.per_call.mul_f64(size_bytes as f64 / CALL_BYTES as f64);
        *paid_until = now.max(*paid_until) + cost;
        (*paid_until - now).saturating_sub(BURST)
    }
}

impl Accounts {
    pub fn new(limits: Limits) -> Self {
        let pace = Pace::new(limits.user_calls_per_s.saturating_mul(USERS_AT_FULL_PACE));
        Self { limits, pace: pace.into(), by_name: Mutex::default() }
    }

    /// The allowance for one more connection of `user`'s.
    pub fn open(&self, user: &str) -> Result<Allowance, NetError> {
        let new = || Account {
            connections: Semaphore::new(self.limits.user_connections.into()).into(),
            control_bytes: Semaphore::new(CONTROL_BYTES).into(),
            bulk_bytes: Semaphore::new(BULK_BYTES).into(),
            pace: Pace::new(self.limits.user_calls_per_s),
        };
        let account =
            self.by_name.lock().entry(user.into()).or_insert_with(|| new().into()).clone();
        let place = account.connections.clone().try_acquire_owned();
        Ok(Allowance {
            _place: place.or(Err(NetError::TooManyConnections))?,
            account,
            everyone: self.pace.clone(),
            idle: Duration::from_secs(self.limits.idle_s.into()),
            paused_until: Instant::now(),
            next: Next::Unpaid,
        })
    }
}

/// One connection's draw on its user's account.
pub(crate) struct Allowance {
    _place: OwnedSemaphorePermit,
    account: Arc<Account>,
    everyone: Arc<Pace>,
    /// How long the connection may go without a call.
    pub idle: Duration,
    paused_until: Instant,
    next: Next,
}

/// How far the frame that is coming in has got. Each step is taken once, however often the wait for
/// it is cancelled.
enum Next {
    Unpaid,
    PaidByUser,
    PaidByEveryone,
    Admitted(OwnedSemaphorePermit),
}

impl Allowance {
    /// Waits until a frame with a body of this size may be read. Cancel-safe.
    ///
    /// A user waits out their own pace before they draw on everyone's, or one could use up both.
    pub async fn admit(&mut self, lane: Lane, body_bytes: usize) -> Result<(), NetError> {
        let (room, least_bytes) = match lane {
            Lane::Control => (&self.account.control_bytes, CALL_BYTES),
            Lane::Bulk => (&self.account.bulk_bytes, BULK_CALL_BYTES),
        };
        let cost_bytes = body_bytes.max(least_bytes);
        let paced_bytes = if lane == Lane::Control { cost_bytes } else { CALL_BYTES / 4 };
        loop {
            if self.paused_until > Instant::now() {
                sleep_until(self.paused_until).await;
            }
            let now = Instant::now();
            (self.paused_until, self.next) = match self.next {
                Next::Unpaid => {
                    (now + self.account.pace.charge(paced_bytes, now), Next::PaidByUser)
                }
                Next::PaidByUser => {
                    (now + self.everyone.charge(paced_bytes, now), Next::PaidByEveryone)
                }
                Next::PaidByEveryone => {
                    // Pings and hang-ups are empty, and need no room.
                    let cost_bytes = if body_bytes == 0 { 0 } else { cost_bytes as u32 };
                    let room = room.clone().acquire_many_owned(cost_bytes).await;
                    (now, Next::Admitted(room.or(Err(NetError::Closed))?))
                }
                Next::Admitted(_) => return Ok(()),
            };
        }
    }

    /// The frame has been read. Gives its room, to be held until its reply has been written.
    pub fn take_room(&mut self) -> Option<OwnedSemaphorePermit> {
        match std::mem::replace(&mut self.next, Next::Unpaid) {
            Next::Admitted(room) => Some(room),
            _ => None,
        }
    }

    /// A large reply slows its user's later calls.
    pub fn charge_reply(&self, lane: Lane, body_bytes: usize) {
        if lane == Lane::Control {
            self.account.pace.charge(body_bytes.saturating_sub(CALL_BYTES), Instant::now());
        }
    }
}
