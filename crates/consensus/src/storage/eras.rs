//! Tells two branches of a shard's history apart, where Raft's ids cannot.
//!
//! Replicas that are all restored from old copies use the same terms and indices again, and a log that
//! has been purged no longer has the entries to compare. So a log keeps a list of its *eras*, which
//! outlives their entries. An era begins with each term, and with each leadership, whose first entry
//! has a number that no other process has. Two logs that are in the same era at some index have the
//! same history up to there.

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::raft::{LogId, Proposal, RaftEntry};

/// A log forgets its earliest eras beyond this many. An election usually adds two.
const MOST_ERAS: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Era {
    first: LogId,
    nonce: Option<u64>,
}

impl Era {
    /// The era of the leadership that `entry` begins, if it begins one.
    pub(super) fn of_leadership(entry: &RaftEntry) -> Option<Self> {
        let EntryPayload::Normal(Proposal::Begin { nonce }) = entry.payload else { return None };
        Some(Self { first: entry.log_id, nonce: Some(nonce) })
    }
}

/// An entry that has committed, and its era if that is known.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub entry: LogId,
    pub era: Option<Era>,
}

/// A log's latest eras, oldest first. None is missing after the first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Eras(Vec<Era>);

/// A leader's eras, and the index at which its log then ended.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub(super) eras: Eras,
    pub(super) last_index: u64,
}

impl Eras {
    /// Notes that `entry` has been appended after `last`.
    pub(super) fn append(&mut self, last: Option<LogId>, entry: &RaftEntry) {
        let begins_term = last.is_none_or(|it| it.leader_id != entry.log_id.leader_id);
        let of_term = begins_term.then_some(Era { first: entry.log_id, nonce: None });
        if let Some(era) = Era::of_leadership(entry).or(of_term) {
            self.0.push(era);
            self.0.drain(..self.0.len().saturating_sub(MOST_ERAS));
        }
    }

    fn count_through(&self, index: u64) -> usize {
        self.0.partition_point(|it| it.first.index <= index)
    }

    /// Those that began up to and including `last`.
    pub(super) fn through(&self, last: LogId) -> Self {
        Self(self.0[..self.count_through(last.index)].to_vec())
    }

    /// Forgets those that begin at `index` or later.
    pub(super) fn truncate(&mut self, index: u64) {
        self.0.truncate(self.0.partition_point(|it| it.first.index < index));
    }

    /// Takes the eras up to a snapshot that ends at `last` from its `sender`, or else forgets them.
    pub(super) fn replace_through(&mut self, last: LogId, sender: Option<Self>) {
        let fits =
            |it: &Self| it.at(last.index).is_some_and(|it| it.first.leader_id == last.leader_id);
        let earlier = sender.filter(fits).unwrap_or_default().through(last);
        self.0.splice(..self.count_through(last.index), earlier.0);
    }

    /// The era of the entry at `index`, unless that has been forgotten.
    pub(super) fn at(&self, index: u64) -> Option<Era> {
        self.0[..self.count_through(index)].last().copied()
    }

    /// Whether the entry at `index` is known to be of another era than `other`.
    pub(super) fn differ_at(&self, index: u64, other: Option<Era>) -> bool {
        self.at(index).zip(other).is_some_and(|(own, other)| own != other)
    }
}
