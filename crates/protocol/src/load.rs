//! What a leader and a node tell each other so that they share slots the same way.

use std::{cmp::Reverse, time::Duration};

use kiln_types::{Priority, TaskId};
use serde::{Deserialize, Serialize};

/// A job's place in the fair-share order, as its shard's leader last computed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FairShareRank {
    /// Its user's priority. A higher one always comes first.
    pub priority: i32,
    /// The slots that its user has in the whole cluster, in thousandths, divided by its weight.
    pub user_load: u64,
    /// That weight.
    pub user_weight: u32,
    /// The job's own priority, which ranks it only among its user's.
    pub job_priority: Priority,
    /// The slots that the job has.
    pub job_load: u32,
    /// A hash of its user's name.
    pub user: u64,
    /// Whether the job may take a slot from a heavier one: chiefly, if it is within its fair share.
    pub entitled: bool,
    /// Whether all that its user has and waits for is within their share, and a small part of the farm.
    pub is_modest: bool,
    /// Whether the job has few tasks, and its user not many more. Its data then goes ahead of other jobs'.
    pub is_small: bool,
}

impl FairShareRank {
    /// Orders jobs from the first that should get a slot to the first that should lose one.
    pub fn sort_key(&self) -> impl Ord + use<> {
        (Reverse(self.priority), self.user_load, self.among_own())
    }

    fn among_own(&self) -> (Reverse<Priority>, u32) {
        (Reverse(self.job_priority), self.job_load)
    }

    /// Whether the two have one priority, and loads that are within a factor of two. Different nodes'
    /// figures for one job are of different ages, so finer differences mean nothing.
    pub fn resembles(&self, other: &Self) -> bool {
        let (one, another) = match self.user == other.user {
            true => (self.job_load.into(), other.job_load.into()),
            false => (self.user_load, other.user_load),
        };
        (self.priority, self.job_priority) == (other.priority, other.job_priority)
            && one.abs_diff(another) < one.min(another).max(1)
    }

    /// Whether a task of this job may suspend one of `other`.
    pub fn preempts(&self, other: &Self) -> bool {
        let is_lighter = match self.user == other.user {
            true => self.among_own() < other.among_own(),
            false => {
                Self { job_priority: other.job_priority, ..*self }.sort_key() < other.sort_key()
            }
        };
        self.entitled && is_lighter
    }
}

/// How much more work a node wants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLoad {
    /// How many of this leader's starts the node had received when it computed the figures below.
    pub starts_seen: u64,
    /// Its slots, less the attempts that hold or want one, and less the places that it keeps for
    /// other shards. Negative when some are queued.
    pub free: i32,
    /// How many attempts it will queue beyond its slots, to hide the round trip and to prefetch
    /// their inputs.
    pub ahead: u32,
    /// The job that it would preempt first, and how many slots that job could give up.
    pub heaviest: Option<(FairShareRank, u32)>,
    /// How long the attempt is that it would suspend.
    pub victim_length: Length,
    /// How many places it keeps for this shard alone, which must use them or decline them.
    pub kept: u32,
    /// How many of this leader's declines it had received. Only after the last is `kept` true.
    pub declines_seen: u64,
    /// How many more tasks the shard may send without asking, since there is room even if others do too.
    pub spare: u32,
}

/// Roughly how long a path an attempt is on. Suspending a short one is least likely to delay its job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Length(u8);

impl Length {
    /// For what should be suspended only if nothing else can be.
    pub const MAX: Self = Self(u8::MAX);

    /// Each step is about twice the last.
    pub fn of(path: Duration) -> Self {
        Self(path.as_secs().saturating_add(1).ilog2() as u8)
    }

    /// The length that is this many steps greater.
    pub fn longer_by(self, steps: u8) -> Self {
        Self(self.0.saturating_add(steps))
    }
}

/// A leader's request that a node keep a place for a task, until the task's assignment has committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ask {
    /// The task.
    pub task: TaskId,
    /// The rank that its job would have.
    pub rank: FairShareRank,
    /// How many slots it would take.
    pub cores: u32,
    /// What the leader expects to get. A free slot will always do.
    pub place: Place,
}

/// Where on a node a task goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Place {
    /// In a slot that nothing wants.
    Free,
    /// In the slot of an attempt that it outranks, and that is no longer than `most_length`.
    Victim { most_length: Length, may_be_modest: bool },
    /// In the queue of a node whose tasks are short.
    Queue,
}

impl NodeLoad {
    /// Whether a node with this load has the place that is asked for.
    pub fn has_place_for(&self, ask: &Ask) -> bool {
        self.free > 0
            || match ask.place {
                Place::Free => false,
                Place::Victim { most_length, may_be_modest } => {
                    let may_suspend = |(job, _): (FairShareRank, u32)| {
                        ask.rank.preempts(&job) && (may_be_modest || !job.is_modest)
                    };
                    self.heaviest.is_some_and(may_suspend) && self.victim_length <= most_length
                }
                Place::Queue => self.ahead.saturating_add_signed(self.free) > 0,
            }
    }

    /// Whether the leader must be told the current load, `now`, at once. One that asks for its places learns of
    /// bad news from a refusal, if it ever matters. So only good news is urgent for that one.
    pub fn needs_report_of(&self, now: &Self) -> bool {
        self.differs_from(now, self.spare > 0)
    }

    /// Whether the leader would place tasks differently if it knew the current load, `now`.
    pub fn is_outdated_by(&self, now: &Self) -> bool {
        self.differs_from(now, true)
    }

    /// The leader last heard `self`, and adjusts it for the starts that it has sent since.
    fn differs_from(&self, now: &Self, counts_bad_news: bool) -> bool {
        let unreported = now.starts_seen - self.starts_seen;
        let room = |load: &Self, unreported| {
            let free = i64::from(load.free) - unreported as i64;
            (free.max(0), (free + i64::from(load.ahead)).max(0))
        };
        let victim = |load: &Self, unreported| {
            load.heaviest.filter(|&(_, slots)| u64::from(slots) > unreported).map(|(job, _)| job)
        };
        let has_other_victim = match (victim(self, unreported), victim(now, 0)) {
            (Some(before), Some(after)) => {
                !before.resembles(&after)
                    && (counts_bad_news || before.sort_key() < after.sort_key())
            }
            (Some(_), None) => counts_bad_news,
            // A leader that believes in a free slot would not use the victim anyway.
            (None, after) => after.is_some() && (counts_bad_news || room(self, unreported).0 == 0),
        };
        let (believed, real) = (room(self, unreported), room(now, 0));
        real.0 > believed.0
            || real.1 > believed.1
            || counts_bad_news && real != believed
            || u64::from(now.kept) > u64::from(self.kept).saturating_sub(unreported)
            || now.kept > 0 && now.declines_seen != self.declines_seen
            || now.spare == 0 && u64::from(self.spare) > unreported
            || now.free <= 0 && has_other_victim
    }
}
