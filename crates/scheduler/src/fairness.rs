//! What each user's fair share of the farm is.

use std::{cmp::Reverse, collections::BTreeMap};

pub use kiln_protocol::settings::UserShare;

/// Loads and levels are in thousandths of a slot for each unit of weight.
pub(crate) const MILLI: u64 = 1_000;

/// The users whose share is not the default.
pub type Policy = BTreeMap<String, UserShare>;

/// The water level of max-min fairness: each user gets the slots that they want, up to the weighted
/// `load` at which slots run out. That limit applies to users of this `priority`. Users of a higher
/// priority get all that they want, and those of a lower one get nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FairLevel {
    priority: i32,
    load: u64,
}

impl FairLevel {
    /// There is enough for everyone.
    pub(crate) const UNLIMITED: Self = Self { priority: i32::MIN, load: u64::MAX };

    /// `demands` are each user's share, and how many slots it could use.
    pub(crate) fn find(mut slots: u64, mut demands: Vec<(UserShare, u64)>) -> Self {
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
        Self::UNLIMITED
    }

    /// How many slots a user is entitled to. At the level's own priority it is at least one, so
    /// that users can still run when they outnumber the slots.
    pub(crate) fn slots_for(&self, share: UserShare) -> u64 {
        match share.priority.cmp(&self.priority) {
            std::cmp::Ordering::Greater => u64::MAX,
            std::cmp::Ordering::Less => 0,
            std::cmp::Ordering::Equal => {
                (self.load.saturating_mul(share.weight.get().into()) / MILLI).max(1)
            }
        }
    }
}
