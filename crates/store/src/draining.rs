//! The store's part in draining a node: it accepts no more packs, and reports when the catalog
//! knows of every pack that it has. Ordinary repair then moves the data, since a draining node's
//! copies do not count. Its archive it hands over itself.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use kiln_disk::{Condition, PackCopy};
use kiln_objects::wire::WritePackError;

use super::{Store, StoreNode};

impl Store {
    /// Makes the store refuse new packs, or accept them again. It still serves those that it has.
    pub fn set_closed(&self, is_closed: bool) {
        self.node.is_closed.store(is_closed, SeqCst);
        if !is_closed {
            self.node.hand_over.reset();
        }
    }

    /// Tells the catalog at once of every pack that has been stored here so far.
    pub async fn flush_reports(&self) {
        self.node.clone().flush_reports().await;
    }
}

impl StoreNode {
    pub(super) fn check_open(&self) -> Result<(), WritePackError> {
        match self.is_closed.load(SeqCst) {
            _ if self.me.is_transient => {
                Err(WritePackError::Failed(format!("{} is transient", self.me.name)))
            }
            true => {
                Err(WritePackError::Failed(format!("{} is draining or stopping", self.me.name)))
            }
            false => Ok(()),
        }
    }

    /// Whether the store is closed, and the catalog lists this node as a holder of each of its
    /// sound packs. From then on, no data depends on this node without the catalog showing it.
    ///
    /// Copies that the catalog does not list are reported again, so that they are listed or deleted
    /// by the time of a later call. Otherwise they would wait for the next scrub.
    pub(super) async fn is_settled(self: &Arc<Self>) -> bool {
        if self.check_open().is_ok() {
            return false;
        }
        // Nothing depends on a copy that is only waiting to be erased, which a hung disk never does.
        let is_kept = |copy: Arc<PackCopy>| copy.condition() != Condition::Retired;
        let mut packs = BTreeSet::from_iter(self.disk.pack_ids());
        packs.retain(|&pack| self.disk.copy(pack).is_some_and(is_kept));
        let Ok(known) = self.cluster.catalog.inspect(&Vec::from_iter(packs.clone())).await else {
            return false;
        };
        for location in known.iter().map(|it| &it.location) {
            let is_damaged = |copy: Arc<PackCopy>| copy.condition() == Condition::Damaged;
            if location.holders.iter().any(|it| it.node.id == self.me.node.id)
                || self.disk.copy(location.pack).is_none_or(is_damaged)
            {
                packs.remove(&location.pack);
            }
        }
        for &pack in &packs {
            self.report_copy(pack);
        }
        self.inventory.report_now();
        self.has_handed_over_archive() && packs.is_empty()
    }
}
