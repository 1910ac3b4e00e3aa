//! What a shard's leader has measured since it began, for metrics.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kiln_net::{Access, Call, Lane};
use kiln_types::ShardId;
use serde::{Deserialize, Serialize};

/// Asks a shard's leader for its measurements. A user is told of no other user.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMeters {
    /// The shard to ask.
    pub shard: ShardId,
}
shard_call!(GetMeters, "shard.meters", Anyone, Meters, |this, _| this.shard);

/// One leader's measurements.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Meters {
    /// How long each task that has run waited for its first node, and then there for a slot.
    pub queueing: Histogram,
    /// How long the attempt took whose outcome became its task's.
    pub tasks: Histogram,
    /// How long each entry of the log took from being proposed to being applied.
    pub commits: Histogram,
    /// What each user's tasks that have ended used.
    pub users: BTreeMap<Arc<str>, UserMeters>,
    /// How everyone's jobs ended.
    pub jobs: JobOutcomes,
    /// When the credential expires with which each user last submitted, in Unix seconds.
    pub credential_expiries: BTreeMap<Arc<str>, u64>,
}

/// How many jobs have ended in each way.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct JobOutcomes {
    /// With those that took an earlier result.
    pub succeeded: u64,
    /// With single commands that exited with an error.
    pub failed: u64,
    /// Cancelled by a client.
    pub cancelled: u64,
    /// These do not count as failed.
    pub deadline_exceeded: u64,
}

impl JobOutcomes {
    /// Each count, with its name.
    pub fn named(self) -> [(&'static str, u64); 4] {
        [
            ("succeeded", self.succeeded),
            ("failed", self.failed),
            ("cancelled", self.cancelled),
            ("deadline_exceeded", self.deadline_exceeded),
        ]
    }
}

/// Asks a node when its credential expires, in Unix seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetExpiry;

impl Call for GetExpiry {
    const METHOD: &'static str = "node.expiry";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Anyone;
    type Reply = u64;
}

/// What one user's tasks that have ended used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct UserMeters {
    /// Tasks whose outcome is that of an attempt of their own.
    pub tasks_run: u64,
    /// Tasks that took an earlier result.
    pub tasks_reused: u64,
    /// How long their attempts held slots. One that was lost or cancelled reports none.
    pub slot_time: Duration,
    /// How their jobs ended.
    pub jobs: JobOutcomes,
}

/// How many of some times fell between each two of [`Self::BOUNDS_US`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// The last has those above every bound.
    pub counts: [u64; Histogram::BOUNDS_US.len() + 1],
    /// All the times together.
    pub sum: Duration,
}

impl Histogram {
    /// The longest time in each bucket: from a millisecond to an hour.
    #[rustfmt::skip]
    pub const BOUNDS_US: [u64; 19] = [
        1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000,
        5_000_000, 10_000_000, 30_000_000, 60_000_000, 120_000_000, 300_000_000, 900_000_000, 3_600_000_000,
    ];

    /// Counts one more time.
    pub fn record(&mut self, time: Duration) {
        self.counts[Self::BOUNDS_US.partition_point(|&us| Duration::from_micros(us) < time)] += 1;
        self.sum = self.sum.saturating_add(time);
    }
}

#[test]
fn a_time_on_a_bound_is_in_the_bucket_that_ends_there() {
    let mut histogram = Histogram::default();
    [0, 1_000, 1_001, u64::MAX]
        .into_iter()
        .for_each(|us| histogram.record(Duration::from_micros(us)));
    assert_eq!((&histogram.counts[..3], histogram.counts.last()), (&[2, 1, 0][..], Some(&1)));
}
