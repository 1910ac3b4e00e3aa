//! Restores lost packs under their old ids, from a second run of the task that wrote them.
//!
//! A task that writes the same bytes in the same order produces the same packs, except for the
//! writer's part of their ids. Once the packs are back, every link and hint that leads to them is
//! valid again, so no reader, tree or finished task has to change.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{Arc, Weak},
};

use kiln_catalog::{PackReport, PackSummary};
use kiln_format::Pack;
use kiln_objects::{Result, cluster::facts};
use kiln_types::{Home, Object, PackId, WriterId};

use super::{
    Scratch, StoreNode, persist::OUTPUT_COPIES, scratch::ScratchState, waiting::WriteOwner,
};

/// Each cut is for a child, and no job has this many tasks. They still fit in a report.
const MAX_CUTS: usize = 1 << 20;

/// Where an attempt's packs were sealed early, because a child needed what was in them. That depends
/// on timing, so a recomputation must be told. A cut is the number of writing steps before it.
#[derive(Default)]
pub(super) struct Cuts {
    steps: u64,
    made: Vec<u64>,
    /// How many of those [`Scratch::take_new_cuts`] has given.
    taken: usize,
    /// Those that a recomputation has yet to make. It is `None` in any other attempt.
    due: Option<VecDeque<u64>>,
    /// The packs that a recomputation has offered in place of lost ones before its end.
    offered: BTreeSet<PackId>,
}

impl Cuts {
    /// Counts a step, and returns whether a cut is due after it.
    pub fn step(&mut self) -> bool {
        self.steps += 1;
        self.due.as_mut().and_then(|due| due.pop_front_if(|it| *it <= self.steps)).is_some()
    }

    pub fn note(&mut self) {
        if self.made.len() < MAX_CUTS {
            self.made.push(self.steps);
        }
    }
}

impl Scratch {
    /// Where it has sealed packs early, for [`Self::repeat`].
    pub fn cuts(&self) -> Vec<u64> {
        self.0.state.lock().cuts.made.clone()
    }

    /// Its writer, and the cuts that it has made since the last call. It is `None` until a pack is sealed.
    pub fn take_new_cuts(&self) -> Option<(WriterId, Vec<u64>)> {
        let writer = self.writer_id()?;
        let Cuts { made, taken, .. } = &mut self.0.state.lock().cuts;
        Some((writer, made[std::mem::replace(taken, made.len())..].to_vec()))
    }

    /// Makes this a recomputation's scratch, which seals its packs where the original did.
    pub fn repeat(&self, cuts: &[u64]) {
        self.0.state.lock().cuts.due = Some(cuts.iter().copied().collect());
    }

    pub(super) fn is_recomputation(&self) -> bool {
        self.0.state.lock().cuts.due.is_some()
    }

    /// Waits until `objects` can be persisted as arguments with no further cut.
    pub async fn await_cut(&self, objects: &[Object]) {
        let roots =
            Vec::from_iter(objects.iter().filter_map(|it| self.0.node.reader.hinted_root(it)));
        let is_early = || self.has_open_packs(&self.0.state.lock(), &roots);
        loop {
            let cut = self.0.cut.notified();
            if !is_early() {
                return;
            }
            cut.await;
        }
    }

    /// Restores those of `writer`'s lost packs that it has written again since the last call. Another
    /// recomputation may need them before this one can go on.
    pub async fn restore_so_far(&self, writer: WriterId) -> Result<()> {
        let own = {
            let ScratchState { sealed, cuts, .. } = &mut *self.0.state.lock();
            Vec::from_iter(sealed.keys().copied().filter(|&it| cuts.offered.insert(it)))
        };
        self.restore_packs(writer, own, Vec::new()).await.map(drop)
    }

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
        self.restore_packs(writer, own, roots.collect()).await
    }

    async fn restore_packs(
        &self,
        writer: WriterId,
        own: Vec<PackId>,
        roots: Vec<(PackId, bool)>,
    ) -> Result<bool> {
        let shipping = {
            let sealed = &self.0.state.lock().sealed;
            Vec::from_iter(own.iter().map(|pack| sealed[pack].receipts.clone()))
        };
        // One that could not be stored matters only if it is needed, and that is found out below.
        futures::future::join_all(shipping).await;
        let node = self.0.node.clone();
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
            self.cluster.catalog.add(vec![PackReport::unnamed(facts, holders)]).await?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parent_that_cuts_a_pack_for_each_of_a_million_children_can_report_them_all() {
        let mut cuts = Cuts { steps: 1 << 30, ..Cuts::default() };
        for _ in 0..1_000_000 {
            cuts.step();
            cuts.note();
        }
        assert_eq!(cuts.made.len(), 1_000_000);
        assert_eq!(kiln_protocol::session::too_large_to_log(&cuts.made), None);
    }
}
