//! What a leader and a node tell each other so that they share slots the same way.

use serde::{Deserialize, Serialize};

/// A job's claim to slots, as its shard's leader last saw it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Its user's priority. A higher one always comes first.
    pub priority: i32,
    /// The slots that its user has in the whole cluster, in thousandths, divided by its weight.
    pub user_load: u64,
    /// The slots that the job has.
    pub job_load: u32,
    /// Tells users apart.
    pub user: u64,
    /// Whether the job may take a slot from a heavier one: chiefly, if it is within its fair share.
    pub entitled: bool,
}

impl Standing {
    /// Orders jobs from the first that should get a slot to the first that should lose one.
    pub fn rank(&self) -> impl Ord + use<> {
        (std::cmp::Reverse(self.priority), self.user_load, self.job_load)
    }

    /// Whether a task of this job may suspend one of `other`.
    pub fn preempts(&self, other: &Self) -> bool {
        let is_lighter = match self.user == other.user {
            true => self.job_load < other.job_load,
            false => self.rank() < other.rank(),
        };
        self.entitled && is_lighter
    }
}

/// How much more work a node wants, from all shards together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// How many of this leader's assignments the figures below take in.
    pub starts_seen: u64,
    /// Its slots, less the attempts that hold or want one. Negative when some are queued.
    pub free: i32,
    /// How many more it would queue, to hide the round trip and prefetch inputs.
    pub ahead: u32,
    /// The job that it would preempt first, and how many slots that job could give up.
    pub heaviest: Option<(Standing, u32)>,
}

impl Load {
    /// Whether a leader that last heard this, and has counted its own assignments since, would
    /// place tasks otherwise than if it heard `now`. If not, the news can wait for a lift.
    pub fn misleads(&self, now: &Self) -> bool {
        let unseen = now.starts_seen - self.starts_seen;
        let victim = |load: &Self, unseen| {
            load.heaviest.filter(|&(_, slots)| u64::from(slots) > unseen).map(|(job, _)| job.user)
        };
        i64::from(self.free) - unseen as i64 != i64::from(now.free)
            || self.ahead != now.ahead
            || now.free <= 0 && victim(self, unseen) != victim(now, 0)
    }
}
