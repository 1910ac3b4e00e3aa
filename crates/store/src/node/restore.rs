//! Restores lost packs under their old ids, from a second run of the task that wrote them.
//!
//! A task that writes the same bytes in the same order produces the same packs, except for the
//! writer's part of their ids. Once the packs are back, every link and hint that leads to them is
//! valid again, so no reader, tree or finished task has to change.

use std::sync::{Arc, Weak};

use kiln_catalog::{PackReport, PackSummary};
use kiln_format::Pack;
use kiln_types::{Home, Object, PackId, WriterId};

use super::{Scratch, StoreNode, persist::OUTPUT_COPIES, waiting::WriteOwner};
use crate::{cluster::facts, error::Result};

impl Scratch {
    /// Restores what `writer` wrote and has been lost. `old` is its result, and `new` is the same
    /// objects as this scratch has persisted them. Returns whether nothing is left to restore.
    pub async fn restore(&self, writer: WriterId, old: &[Object], new: &[Object]) -> Result<bool> {
        let own = Vec::from_iter(self.0.state.lock().sealed.keys().copied());
        let roots = old.iter().zip(new).filter_map(|(old, new)| {
            let old = self.0.node.reader.hinted_root(old)?.pack;
            let is_same = matches!(new.home, Home::Pack { pack, .. }
                if pack == old || self.owns(pack) && pack.with_writer(writer) == old);
            (old.writer() == writer).then_some((old, is_same))
        });
        let (node, roots) = (self.0.node.clone(), roots.collect());
        self.0.node.reader.on_runtime(|_| node.restore(writer, own, roots, self.owner())).await
    }
}

impl StoreNode {
    /// `roots` has the pack of each old root, and whether the new root is in its counterpart.
    async fn restore(
        self: Arc<Self>,
        writer: WriterId,
        own: Vec<PackId>,
        roots: Vec<(PackId, bool)>,
        owner: Weak<WriteOwner>,
    ) -> Result<bool> {
        let old_ids = Vec::from_iter(own.iter().map(|pack| pack.with_writer(writer)));
        let (copies, listed) = futures::try_join!(
            self.count_copies(&old_ids),
            self.cluster.catalog.inspect(&old_ids)
        )?;
        let mut is_complete = roots.iter().all(|&(_, is_same)| is_same);
        for (new, old) in own.into_iter().zip(old_ids) {
            let listed = listed.iter().find(|it| it.location.pack == old);
            let is_wanted = listed.is_some() || roots.iter().any(|root| root.0 == old);
            if !is_wanted || copies.get(&old).is_some_and(|it| !it.sound.is_empty()) {
                continue;
            }
            let pack = self.clone().reassemble(new).await?.with_writer(writer)?;
            let Some(pack) = as_replacement(pack, listed, &roots) else {
                is_complete = false;
                continue;
            };
            let facts = facts(&pack.manifest);
            let holders = self.ship(pack, owner.clone()).await?.holders;
            self.cluster
                .catalog
                .add(vec![PackReport { facts, holders, names: Vec::new() }])
                .await?;
        }
        Ok(is_complete)
    }
}

/// Returns the pack if it can safely replace the lost one. It must match the original, whose
/// holders may yet come back.
fn as_replacement(
    mut pack: Pack,
    listed: Option<&PackSummary>,
    roots: &[(PackId, bool)],
) -> Option<Pack> {
    let Some(listed) = listed else {
        // Without the catalog's digest to compare with, only a pack that refers to no other is
        // accepted. Such a pack has the whole of each object whose root is in it, so equal roots
        // prove that it matches.
        let mut its_roots = roots.iter().filter(|root| root.0 == pack.manifest.id);
        return (pack.manifest.refs.is_empty() && its_roots.all(|root| root.1)).then_some(pack);
    };
    for copies in [2, OUTPUT_COPIES] {
        pack.manifest.copies = copies;
        if pack.manifest.digest() == listed.digest {
            return Some(pack);
        }
    }
    None
}
