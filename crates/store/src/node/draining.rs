//! A store's part in draining its node: it takes no more packs, and says when the catalog knows of
//! all that it has. Repair does the moving, since a draining node's copies do not count.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use super::{Node, Store};
use crate::{
    disk::{Condition, Copy},
    wire::KeepError,
};

impl Store {
    /// Makes it refuse new packs, or take them again. It still serves those that it has.
    pub fn set_closed(&self, is_closed: bool) {
        self.node.is_closed.store(is_closed, SeqCst);
    }
}

impl Node {
    pub(super) fn check_open(&self) -> Result<(), KeepError> {
        match self.is_closed.load(SeqCst) {
            true => Err(KeepError::Failed(format!("{} is draining or stopping", self.me.name))),
            false => Ok(()),
        }
    }

    /// Whether the store is closed, and the catalog lists it as a holder of each of its sound packs.
    /// From then on, nothing rests on this node that the catalog does not show.
    pub(super) async fn is_settled(&self) -> bool {
        if self.check_open().is_ok() {
            return false;
        }
        let mut packs = BTreeSet::from_iter(self.disk.pack_ids());
        let Ok(known) = self.cluster.catalog.inspect(&Vec::from_iter(packs.clone())).await else {
            return false;
        };
        for location in known.iter().map(|it| &it.location) {
            let is_damaged = |copy: Arc<Copy>| copy.condition() == Condition::Damaged;
            if location.holders.iter().any(|it| it.node.id == self.me.node.id)
                || self.disk.copy(location.pack).is_none_or(is_damaged)
            {
                packs.remove(&location.pack);
            }
        }
        packs.is_empty()
    }
}
