//! What a catalog remembers.

use std::collections::BTreeMap;

use imbl::{OrdMap, OrdSet};
use kiln_types::{Handle, PackId};
use serde::{Deserialize, Serialize};

use crate::{Holder, Location};

/// One shard's record of packs and pins. Its large parts are shared, so that a copy for a snapshot
/// takes no time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub(crate) packs: OrdMap<PackId, Entry>,
    pub(crate) names: OrdSet<(Handle, PackId)>,
    pub(crate) superseded: OrdSet<(Handle, PackId)>,
    pub(crate) hooks: OrdSet<(u64, PackId)>,
    /// Each user's pin on each object, since two may store the same bytes without knowing it.
    pub(crate) pins: BTreeMap<Handle, BTreeMap<Option<String>, Pinned>>,
    /// When packs were collected. While one is here, a holder that reports it is told to delete
    /// it, so a pack cannot come back to life while its copies are being deleted.
    pub(crate) collected: BTreeMap<PackId, u64>,
    pub(crate) clock_ms: u64,
    pub(crate) period_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub digest: [u8; 16],
    pub copies: u8,
    pub refs: Vec<PackId>,
    pub hooks: Vec<u64>,
    /// Superseded ones too.
    pub names: Vec<Handle>,
    pub holders: Vec<Holder>,
    pub held_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pinned {
    /// `u64::MAX` is never.
    pub until_ms: u64,
    pub pack: Option<PackId>,
}

impl Entry {
    /// How many copies are never given up. A client's pack may ask for none.
    pub fn least_copies(&self) -> u8 {
        self.copies.max(2)
    }

    pub fn location(&self, pack: PackId) -> Location {
        Location { pack, holders: self.holders.clone() }
    }
}

impl Catalog {
    /// Whether every hold on the pack has lapsed. Until then its writer may have receipts for it.
    pub(crate) fn is_quiet(&self, entry: &Entry) -> bool {
        self.clock_ms - entry.held_ms > self.period_ms
    }

    /// How many packs it knows.
    pub fn pack_count(&self) -> usize {
        self.packs.len()
    }
}
