//! Drops unused parts of a pack that is still in use. It takes two steps, so that it cannot race
//! with a new use of those parts.
//!
//! The compactor first *condemns* the parts that nothing refers to. A period later it *prunes*
//! those that are still unused. Anyone who starts to use a part in between holds it, which
//! *rescues* it. The pack's shard orders that hold against the pruning, so the hold either wins or
//! is told that it lost.

use crate::catalog::{Catalog, Reply};
use crate::types::{Handle, PackId, RecordSet};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
/// Rescues by further users take effect but are not recorded, so the pack's writer pays for those
/// parts.
const MAX_RESCUERS: usize = 16;

/// The part of a pack that a hold protects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PackPart {
    /// Every record that it was written with.
    All,
    /// These records, but not those that they link to.
    Records(RecordSet),
    /// An object that has its name in this pack, with all that it links to.
    Name(Handle),
}

/// Some of a pack's records, and some of the names that lead to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "its comment covers them")]
pub struct PackParts {
    pub records: RecordSet,
    pub names: Vec<Handle>,
}

/// What has been dropped from a pack, and what may be next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pruning {
    /// The records that have been pruned. The set only grows. Holders may still have these records
    /// for a while, but nobody may rely on them.
    pub dropped: RecordSet,
    /// What all the overpruned copies lack, while there are any.
    pub(crate) lacked: RecordSet,
    /// The id of the compactor's round that last condemned any of the pack.
    pub round: u64,
    /// What that round condemned, less what has been rescued.
    pub condemned: PackParts,
    /// What has been rescued since that round, for each user who asked.
    pub(crate) rescues: Vec<(Arc<str>, PackParts)>,
    /// The rescues of the round before. They are kept so that a user who rescues parts just after
    /// each scan is still charged.
    pub(crate) earlier_rescues: Vec<(Arc<str>, PackParts)>,
}

/// The parts of one pack that a round of the compactor found to be unused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnusedParts {
    /// The pack.
    pub pack: PackId,
    /// Its [`Pruning::round`] as the compactor saw it. If that has changed, nothing is done. So a
    /// command that is repeated or delayed cannot undo a rescue.
    pub seen_round: u64,
    /// The parts.
    pub parts: PackParts,
}

impl PackParts {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.names.is_empty()
    }

    fn add(&mut self, more: Self) {
        self.records = self.records.union(&more.records);
        self.names.extend(more.names);
    }

    /// Takes out those that are also in `wanted`, and returns them. `self.names` must be sorted.
    fn take(&mut self, wanted: &Self) -> Self {
        let records = self.records.intersection(&wanted.records);
        self.records = self.records.difference(&records);
        let take_name = |name| Some(self.names.remove(self.names.binary_search(name).ok()?));
        // From the end, which is quick if `wanted` is sorted too.
        Self { records, names: wanted.names.iter().rev().filter_map(take_name).collect() }
    }
}

impl Pruning {
    /// Takes `part` off the condemned list. Returns false if some of it has been dropped already.
    pub(crate) fn rescue(&mut self, part: PackPart, user: Option<&Arc<str>>) -> bool {
        let (is_there, records, names) = match part {
            PackPart::All => (self.dropped.is_empty(), self.condemned.records.clone(), Vec::new()),
            PackPart::Records(it) => (it.intersection(&self.dropped).is_empty(), it, Vec::new()),
            PackPart::Name(handle) => (true, RecordSet::default(), vec![handle]),
        };
        let rescued = self.condemned.take(&PackParts { records, names });
        if let Some(user) = user.filter(|_| !rescued.is_empty()) {
            self.note_rescue(user, rescued);
        }
        is_there
    }

    fn note_rescue(&mut self, user: &Arc<str>, rescued: PackParts) {
        if let Some((_, earlier)) = self.rescues.iter_mut().find(|(other, _)| other == user) {
            earlier.add(rescued);
        } else if self.rescues.len() < MAX_RESCUERS {
            self.rescues.push((user.clone(), rescued));
        }
    }
}

impl Catalog {
    pub(crate) fn hold_parts(
        &mut self,
        parts: Vec<(PackId, PackPart)>,
        user: Option<Arc<str>>,
    ) -> Reply {
        let mut missing = Vec::new();
        for (pack, part) in parts {
            if !self.hold_part(pack, part, user.as_ref()) {
                missing.push(pack);
            }
        }
        Reply::Held { missing, valid_ms: self.period_ms }
    }

    fn hold_part(&mut self, pack: PackId, part: PackPart, user: Option<&Arc<str>>) -> bool {
        if let PackPart::Name(handle) = part
            && !self.names.contains(&(handle, pack))
            && !self.superseded.contains(&(handle, pack))
        {
            return false;
        }
        let Some(entry) = self.packs.get_mut(&pack) else { return false };
        entry.held_ms = self.clock_ms;
        entry.pruning.as_mut().is_none_or(|pruning| pruning.rescue(part, user))
    }

    /// Replaces the pack's condemned parts. Returns false if the pack is gone, or another round has
    /// changed it since the compactor's scan.
    pub(crate) fn condemn(&mut self, unused: UnusedParts, round: u64) -> bool {
        let UnusedParts { pack, seen_round, mut parts } = unused;
        let Some(entry) = self.packs.get_mut(&pack) else { return false };
        let pruning = entry.pruning.get_or_insert_default();
        if pruning.round != seen_round {
            return false;
        }
        parts.names.sort_unstable();
        (pruning.round, pruning.condemned) = (round, parts);
        pruning.earlier_rescues = std::mem::take(&mut pruning.rescues);
        true
    }

    /// Drops those of the parts that are still condemned. Returns whether that was all of them.
    pub(crate) fn prune(&mut self, UnusedParts { pack, seen_round, parts }: UnusedParts) -> bool {
        let Some(entry) = self.packs.get_mut(&pack) else { return false };
        let Some(pruning) = entry.pruning.as_mut().filter(|it| it.round == seen_round) else {
            return false;
        };
        let mut gone = pruning.condemned.take(&parts);
        pruning.dropped = pruning.dropped.union(&gone.records);
        gone.names.sort_unstable();
        entry.names.retain(|handle| gone.names.binary_search(handle).is_err());
        for &handle in &gone.names {
            self.names.remove(&(handle, pack));
            self.superseded.remove(&(handle, pack));
        }
        parts.records.is_subset(&gone.records) && parts.names.len() == gone.names.len()
    }
}
