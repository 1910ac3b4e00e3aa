//! What a catalog remembers.

use std::{collections::BTreeMap, sync::Arc};

use imbl::{OrdMap, OrdSet};
use kiln_types::{Handle, HoldEpoch, Incarnation, NodeId, PackId};
use serde::{Deserialize, Serialize};

use crate::{
    Exemption, Holder, Location, PinNote, Pruning, TaskTag,
    accounts::StorageAccounts,
    pins::{Claimed, Unpins},
};

/// One shard's record of packs and pins. Its large parts are shared, so that a copy for a snapshot
/// takes no time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    #[serde(deserialize_with = "kiln_types::decode_map")]
    pub(crate) packs: OrdMap<PackId, PackEntry>,
    pub(crate) names: OrdSet<(Handle, PackId)>,
    pub(crate) superseded: OrdSet<(Handle, PackId)>,
    pub(crate) hooks: OrdSet<(u64, PackId)>,
    /// Each user's pin on each object, since two may store the same bytes without knowing it.
    pub(crate) pins: BTreeMap<Handle, BTreeMap<Option<String>, Pinned>>,
    pub(crate) pins_by_user: BTreeMap<String, OwnPins>,
    #[serde(deserialize_with = "kiln_types::decode_map")]
    pub(crate) unpins: OrdMap<Option<String>, Unpins>,
    /// Goes up with each change to a pin, a claim or a quota.
    pub(crate) version: u64,
    /// The version that the last change to a quota made.
    pub(crate) quotas_version: u64,
    /// The number of each node's last report or release, for its latest few incarnations.
    #[serde(deserialize_with = "kiln_types::decode_map")]
    pub(crate) report_numbers: OrdMap<NodeId, Vec<(Incarnation, u64)>>,
    /// When each recently collected pack was collected. A holder that reports one of these is told
    /// to delete it, so a pack cannot reappear while its copies are being deleted.
    pub(crate) collected: BTreeMap<PackId, u64>,
    pub(crate) accounts: StorageAccounts,
    pub(crate) clock_ms: u64,
    pub(crate) period_ms: u64,
    pub(crate) latest_epoch: HoldEpoch,
    pub(crate) oldest_open_epoch: HoldEpoch,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PackEntry {
    pub digest: [u8; 16],
    pub copies: u8,
    pub size_bytes: u32,
    pub writer: Option<Arc<str>>,
    pub task: Option<TaskTag>,
    pub exemption: Exemption,
    pub is_upload: bool,
    /// How many copies its writer has had made, less those trimmed since. Repair's do not count.
    pub written_copies: u32,
    pub reused_by: Option<Arc<str>>,
    pub refs: Vec<PackId>,
    pub hooks: Vec<u64>,
    /// The objects whose roots are in the pack, including superseded ones.
    pub names: Vec<Handle>,
    pub holders: Vec<Holder>,
    pub held_ms: u64,
    /// This is boxed because most packs are never pruned.
    pub pruning: Option<Box<Pruning>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pinned {
    /// When the pin expires, by the catalog's clock. `u64::MAX` means never.
    pub until_ms: u64,
    /// The version that its last renewal made.
    pub version: u64,
    /// What the command that set the rest had seen. One that saw less may only extend the pin.
    pub seen_version: u64,
    pub pack: Option<PackId>,
    pub shared_bytes: u64,
    /// Its user's own bytes, until a recount after `renewed_ms` must have charged them.
    pub unbilled_bytes: u64,
    pub renewed_ms: u64,
    pub note: Arc<PinNote>,
}

/// What one user has pinned.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnPins {
    pub handles: OrdSet<Handle>,
    /// The sum of those pins' shared and unbilled bytes.
    pub unpaid_bytes: u64,
    pub claims: BTreeMap<u64, Claimed>,
}

impl PackEntry {
    /// The number of copies below which trimming never goes. It is at least two, even if a client's
    /// pack asks for fewer.
    pub fn least_copies(&self) -> u8 {
        self.copies.max(2)
    }

    pub fn location(&self, pack: PackId) -> Location {
        Location { pack, holders: self.holders.clone() }
    }
}

impl Catalog {
    /// Whether every hold on the pack has lapsed. Until then, its writer may still present receipts
    /// that name any of its holders.
    pub(crate) fn holds_have_lapsed(&self, entry: &PackEntry) -> bool {
        self.clock_ms - entry.held_ms > self.period_ms
    }

    pub(crate) fn next_version(&mut self) -> u64 {
        self.version += 1;
        self.version
    }

    /// Whether what has been held since `epoch` opened is sure to be there still.
    pub fn is_open(&self, epoch: HoldEpoch) -> bool {
        epoch >= self.oldest_open_epoch
    }

    /// Says what each node may store, from which users' default quotas follow.
    pub fn set_disks(&mut self, budgets_bytes: impl Iterator<Item = u64>) {
        self.accounts.set_disks(budgets_bytes);
    }

    /// Says whether `user` is an operator now.
    pub fn set_operator(&mut self, user: &str, is_operator: bool) {
        self.accounts.set_operator(user, is_operator);
    }

    /// The users who have a pin on an object. Operators are not among them.
    pub fn users_pinning(&self, handle: &Handle) -> impl Iterator<Item = &str> {
        self.pins.get(handle).into_iter().flatten().filter_map(|(user, _)| user.as_deref())
    }

    /// How many packs it knows.
    pub fn pack_count(&self) -> usize {
        self.packs.len()
    }
}
