//! What can be changed while the cluster runs: users' shares, the limits on seats, and a job's priority.

use std::{collections::BTreeMap, num::NonZeroU32};

use kiln_types::{JobId, Priority, ShardId};
use serde::{Deserialize, Serialize};

use crate::watch::JobLookupError;

/// The shard that keeps the limits, and hands out their seats.
pub const SEATS_SHARD: ShardId = ShardId(0);
/// The most limits that a cluster can have, and the most users whose shares can be set.
pub const MAX_LIMITS: usize = 1_000;
/// See [`MAX_LIMITS`].
pub const MAX_SHARES: usize = 10_000;

/// One user's claim on the farm, as an operator sets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UserShare {
    /// Among users of equal priority, slots are shared in proportion to this.
    pub weight: NonZeroU32,
    /// A user of higher priority is served first.
    pub priority: i32,
}

impl Default for UserShare {
    fn default() -> Self {
        Self { weight: NonZeroU32::MIN, priority: 0 }
    }
}

impl UserShare {
    /// What having this many slots weighs, in thousandths of a slot for each unit of weight.
    pub fn load(&self, slots: u64) -> u64 {
        slots * 1_000 / u64::from(self.weight.get())
    }
}

/// One thing that an operator sets.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Setting {
    /// Every shard keeps this. With no share, the user has the one in the nodes' configuration again.
    Share { user: String, share: Option<UserShare> },
    /// Only [`SEATS_SHARD`] keeps this. With no number, there are seats for all.
    Limit { name: String, seats: Option<u32> },
}

/// Changes a setting in one shard, unless it has a later version there. So shards agree in the end, in
/// whatever order they hear of changes. The answer is false if there are too many settings of that kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeSetting {
    /// The shard.
    pub shard: ShardId,
    /// The new value.
    pub setting: Setting,
    /// One more than the highest [`Settings::version`] of the shards that keep it.
    pub version: u64,
}
shard_call!(ChangeSetting, "settings.change", OperatorOnly, bool, |this, _| this.shard);

/// Reads a shard's settings. A user is told of no other user's share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSettings {
    /// The shard.
    pub shard: ShardId,
}
shard_call!(GetSettings, "settings.get", Anyone, Settings, |this, _| this.shard);

/// The answer to [`GetSettings`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    /// The highest version of any setting.
    pub version: u64,
    /// The shares that have been set, whether by a command or in the leader's configuration.
    pub shares: BTreeMap<String, UserShare>,
    /// The users whose shares are only in that configuration.
    pub configured: Vec<String>,
    /// The limits, by name.
    pub limits: BTreeMap<String, LimitUse>,
}

/// One limit, as it stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LimitUse {
    /// How many seats it has, unless there are enough for all.
    pub seats: Option<u32>,
    /// How many are taken.
    pub taken: u64,
    /// How many tasks wait for one.
    pub waiting: u64,
}

/// How many seats of one limit have ever been granted to one shard, and how many it has given back.
/// Neither figure ever falls, so a message that has them may be late or repeated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatTally {
    /// Seats granted.
    pub granted: u64,
    /// Seats given back.
    pub returned: u64,
}

impl SeatTally {
    /// How many the shard has now.
    pub fn held(self) -> u64 {
        self.granted.saturating_sub(self.returned)
    }

    /// What is known once `other` is too.
    pub fn merged(self, other: Self) -> Self {
        Self {
            granted: self.granted.max(other.granted),
            returned: self.returned.max(other.returned),
        }
    }
}

/// What a shard says of one limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatReport {
    /// The limit.
    pub name: String,
    /// What the shard knows.
    pub tally: SeatTally,
    /// How many of its tasks wait for a seat.
    pub waiting: u64,
}

/// A shard's leader gives seats back and asks for more. The answer has a tally for each report, or none
/// if there is no such limit. `Leader::attend_to_seats` in `shard/leader/seats.rs` makes this call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TradeSeats {
    /// The caller's shard.
    pub from: ShardId,
    /// One for each limit that it has news of, or waits for.
    pub reports: Vec<SeatReport>,
}
shard_call!(TradeSeats, "shard.seats", Node, Vec<Option<SeatTally>>, |_, _| SEATS_SHARD);

/// Changes a job's priority, for its owner or an operator. The answer is false if the job has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetPriority {
    /// The job.
    pub job: JobId,
    /// Its new priority.
    pub priority: Priority,
}
shard_call!(SetPriority, "job.priority", Anyone, Result<bool, JobLookupError>, |this, n| this.job.shard(n));
