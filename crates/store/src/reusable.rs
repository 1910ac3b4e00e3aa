//! Marks the packs of new reusable results, so that they are archived when they are collected.
//!
//! The collector marks those that it finds in jobs. This is for a job that is deleted before that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kiln_objects::Result;
use kiln_types::{Home, Object, PackId};
use tokio::{sync::mpsc, time::sleep};

use super::{Store, StoreNode, confirm_copies::MAX_LAYERS};

/// The most packs that wait, and that one user's lead to in a round. More are left to the collector.
pub(super) const MAX_PACKS: usize = 200_000;

/// The pack that has the root of a reusable result, with that result's user.
pub(super) type ReusableRoot = (Arc<str>, PackId);

impl Store {
    /// Has the packs that `objects` lead to marked for the archive, in the background.
    pub fn note_reusable<'a>(&self, user: &str, objects: impl Iterator<Item = &'a Object>) {
        let user = Arc::<str>::from(user);
        for object in objects {
            if let Home::Pack { pack, .. } = object.home {
                _ = self.node.reusable_roots.try_send((user.clone(), pack));
            }
        }
    }
}

impl StoreNode {
    pub(super) async fn mark_reusable(self: Arc<Self>, mut roots: mpsc::Receiver<ReusableRoot>) {
        let mut batch = Vec::new();
        while roots.recv_many(&mut batch, MAX_PACKS).await > 0 {
            // By then their holders have reported them, and their first holds still last.
            sleep(self.cluster.tuning.hold() / 4).await;
            let mut by_user = BTreeMap::<_, BTreeSet<_>>::new();
            batch
                .drain(..)
                .for_each(|(user, pack)| _ = by_user.entry(user).or_default().insert(pack));
            for (user, packs) in by_user {
                // A failure costs at most a reuse.
                _ = self.mark_reachable(user, packs).await;
            }
        }
    }

    async fn mark_reachable(&self, user: Arc<str>, mut seen: BTreeSet<PackId>) -> Result<()> {
        let (catalog, mut layer) = (&self.cluster.catalog, Vec::from_iter(seen.iter().copied()));
        for _ in 0..MAX_LAYERS {
            if layer.is_empty() || seen.len() > MAX_PACKS {
                break;
            }
            let mut unmarked = catalog.inspect(&layer).await?;
            unmarked.retain(|it| it.reused_by.is_none());
            let refs = unmarked.iter().flat_map(|it| it.refs.iter().copied());
            layer = refs.filter(|&pack| seen.insert(pack)).collect();
            let packs = Vec::from_iter(unmarked.iter().map(|it| it.location.pack));
            catalog.mark_reusable(packs, user.clone()).await?;
        }
        Ok(())
    }
}
