//! Tells a shard's generations apart.
//!
//! Each forced recovery starts a *generation*, from one log of an earlier one. Replicas of different
//! generations take no part in each other's Raft. One that hears of a generation that descends from
//! its own stops for good, and nothing but a descendant may erase it.

use serde::{Deserialize, Serialize};

use crate::raft::{LogId, Membership, ReplicaId};

/// A generation, named by how it came about.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The shard's [`origin`](kiln_types::ShardIdentity::origin).
    pub origin: ReplicaId,
    /// Its forced recoveries, oldest first.
    pub forcings: Vec<Forcing>,
}

/// One forced recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Forcing {
    /// Random, so that it differs between two halves of a shard that were both forced.
    pub id: u64,
    /// The end of the log that it kept.
    pub kept: Option<LogId>,
}

impl Lineage {
    /// How many forced recoveries it has had.
    pub fn generation(&self) -> usize {
        self.forcings.len()
    }

    /// Stands for the lineage in Raft's messages.
    pub fn key(&self) -> u64 {
        self.forcings.last().map_or(self.origin, |forcing| forcing.id)
    }

    /// Every log that has this generation's first entry reaches this, and no other does. It is part of
    /// every floor, since a log without that entry names the voters of an earlier generation.
    pub fn start(&self) -> Option<LogId> {
        let kept = self.forcings.last()?.kept?;
        Some(LogId::new(kept.leader_id, kept.index.saturating_add(1)))
    }

    /// Whether this is `earlier`, or descends from it.
    pub fn continues(&self, earlier: &Self) -> bool {
        self.origin == earlier.origin && self.forcings.starts_with(&earlier.forcings)
    }

    pub fn descends_from(&self, earlier: &Self) -> bool {
        self.continues(earlier) && self != earlier
    }
}

/// What a node has been told of a shard's members, apart from any log. It outlives the node's replica,
/// so a peer whose disk is old, and still names that replica, is led on to those that came after it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MembersNote {
    pub lineage: Lineage,
    pub members: Membership,
    /// The entry that has them, if that has committed or is the first of its generation.
    pub committed: Option<LogId>,
}

impl MembersNote {
    /// Whether it names the first voters of a forced generation, which kept no more than the log `last`.
    pub fn opens_generation_within(&self, last: Option<LogId>) -> bool {
        let index = |entry: Option<LogId>| entry.map(|it| it.index);
        self.lineage.forcings.last().is_some_and(|it| it.kept <= last)
            && index(self.committed) == index(self.lineage.start())
    }

    /// Whether a node that has this learns nothing from `other`.
    pub fn covers(&self, other: &Self) -> bool {
        self.lineage.descends_from(&other.lineage)
            || self.lineage == other.lineage && self.committed >= other.committed
    }
}
