//! What each user's fair share of the farm is.

use std::{cmp::Reverse, collections::BTreeMap, num::NonZeroU32, sync::Arc};

use serde::{Deserialize, Serialize};

/// Loads and levels are in thousandths of a slot for each unit of weight.
pub(crate) const MILLI: u64 = 1_000;

/// The users whose share is not the default.
pub type Policy = BTreeMap<String, Share>;

/// One user's claim on the farm, as an operator sets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Share {
    /// Among users of equal priority, slots are shared in proportion to this.
    pub weight: NonZeroU32,
    /// A user of higher priority is served first.
    pub priority: i32,
}

impl Default for Share {
    fn default() -> Self {
        Self { weight: NonZeroU32::MIN, priority: 0 }
    }
}

impl Share {
    pub(crate) fn load(&self, slots: u64) -> u64 {
        slots * MILLI / u64::from(self.weight.get())
    }
}

/// What a user has and wants in one shard. Leaders swap these, so that shares span shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The user.
    pub user: Arc<str>,
    /// Its tasks that have a node.
    pub running: u64,
    /// Its tasks that want one.
    pub waiting: u64,
}

/// Max-min fairness: every user gets what it wants, up to a level at which the slots run out.
/// Users of higher priority than `priority` are below it, and those of lower get nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Level {
    priority: i32,
    load: u64,
}

impl Level {
    /// There is enough for everyone.
    pub(crate) const AMPLE: Self = Self { priority: i32::MIN, load: u64::MAX };

    /// `demands` are each user's share, and how many slots it could use.
    pub(crate) fn find(mut slots: u64, mut demands: Vec<(Share, u64)>) -> Self {
        demands.sort_by_key(|(share, wanted)| (Reverse(share.priority), share.load(*wanted)));
        for peers in demands.chunk_by(|(a, _), (b, _)| a.priority == b.priority) {
            let mut weight: u64 =
                peers.iter().map(|(share, _)| u64::from(share.weight.get())).sum();
            for (share, wanted) in peers {
                let load = slots * MILLI / weight;
                if share.load(*wanted) > load {
                    return Self { priority: share.priority, load };
                }
                slots = slots.saturating_sub(*wanted);
                weight -= u64::from(share.weight.get());
            }
        }
        Self::AMPLE
    }

    /// The slots that a user may claim. At least one, or a crowd of users could claim nothing.
    pub(crate) fn slots_for(&self, share: Share) -> u64 {
        match share.priority.cmp(&self.priority) {
            std::cmp::Ordering::Greater => u64::MAX,
            std::cmp::Ordering::Less => 0,
            std::cmp::Ordering::Equal => {
                (self.load.saturating_mul(share.weight.get().into()) / MILLI).max(1)
            }
        }
    }
}
