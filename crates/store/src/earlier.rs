//! Has a restarted parent link to the arguments that its earlier attempts stored.
//!
//! It must write them again to find its children, whose specs keep the first copy for as long as the
//! job lives. A second copy would double what the job takes of the disks and of its user's quota.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use futures::{
    StreamExt,
    future::{BoxFuture, Shared},
    stream,
};
use kiln_catalog::{PackPart, PackSummary, TaskTag};
use kiln_format::Fingerprints;
use kiln_objects::Result;
use kiln_types::{PackId, RecordSet, WriterId};
use tokio::sync::OnceCell;

use super::{Scratch, StoreNode};

const MANIFESTS_AT_ONCE: usize = 16;

/// Gives the packs that have the roots of a task's children's arguments.
pub type EarlierPacks = Shared<BoxFuture<'static, Result<Arc<[PackId]>>>>;

#[derive(Default)]
pub(super) struct Earlier {
    source: OnceLock<(EarlierPacks, Option<Arc<[WriterId]>>)>,
    is_linked: OnceCell<()>,
}

impl Earlier {
    pub fn inherit(&self, other: &Self) {
        other.source.get().into_iter().for_each(|it| _ = self.source.set(it.clone()));
    }
}

impl Scratch {
    /// Has it link to the records that its task wrote under `roots`, which is first polled by a write.
    /// A recomputation must write what its original did, so it links `only` to the writers that came before that.
    pub fn follow(&self, roots: EarlierPacks, only: Option<Arc<[WriterId]>>) {
        self.0.earlier.source.get_or_init(|| (roots, only));
    }

    /// The writers of the packs that it is to link to, and of which no holder has a sound copy.
    pub async fn earlier_writers_with_losses(&self) -> Result<BTreeSet<WriterId>> {
        let this = self.clone();
        let find = async move {
            let (node, packs) = (&this.0.node, this.earlier_packs().await?);
            let sound = node.with_sound_copies(packs.clone()).await?;
            let sound = BTreeSet::from_iter(sound.iter().map(|it| it.location.pack));
            let lost = packs.iter().map(|it| it.location.pack).filter(|it| !sound.contains(it));
            Ok(lost.map(|it| it.writer()).collect())
        };
        self.0.node.reader.on_runtime(|_| find).await
    }

    pub(super) async fn link_to_earlier(&self) -> Result<()> {
        let Earlier { source, is_linked } = &self.0.earlier;
        if source.get().is_none() || self.terms().task.is_none() {
            return Ok(());
        }
        let link = || {
            let this = self.clone();
            let link = async move { this.link_to_packs(this.earlier_packs().await?).await };
            Box::pin(self.0.node.reader.on_runtime(|_| link))
        };
        is_linked.get_or_try_init(link).await.copied()
    }

    async fn earlier_packs(&self) -> Result<Vec<PackSummary>> {
        let Some(((roots, only), task)) = self.0.earlier.source.get().zip(self.terms().task) else {
            return Ok(Vec::new());
        };
        let mut packs = self.0.node.packs_of_task(&roots.clone().await?, task).await?;
        packs.retain(|it| {
            only.as_ref().is_none_or(|only| only.contains(&it.location.pack.writer()))
        });
        Ok(packs)
    }

    /// Holds the records of `packs`, and from now on links to them instead of storing them again.
    pub(super) async fn link_to_packs(&self, packs: Vec<PackSummary>) -> Result<()> {
        let (node, epoch) = (&self.0.node, self.0.node.cluster.epoch());
        let mut found = node.readable_records(packs).await?;
        let parts = found.iter().map(|(it, records)| (it.pack, PackPart::Records(records.clone())));
        let missing = node.cluster.catalog.hold_parts(None, parts.collect()).await?.missing;
        found.retain(|(it, _)| !missing.contains(&it.pack));

        let mut state = self.0.state.lock();
        state.packer.reuse_all(&Vec::from_iter(found.iter().map(|(it, _)| it)));
        state.found.earlier.extend(found.into_iter().map(|(it, all)| (it.pack, (all, epoch))));
        Ok(())
    }
}

impl StoreNode {
    /// The packs that `task` wrote, among `roots` and those that its own refer to.
    async fn packs_of_task(&self, roots: &[PackId], task: TaskTag) -> Result<Vec<PackSummary>> {
        let (mut seen, mut packs) = (BTreeSet::from_iter(roots.iter().copied()), Vec::new());
        let mut layer = Vec::from_iter(seen.iter().copied());
        while !layer.is_empty() {
            let found = self.cluster.catalog.inspect(&std::mem::take(&mut layer)).await?;
            for summary in found.into_iter().filter(|it| it.task == Some(task)) {
                layer.extend(summary.refs.iter().filter(|&&pack| seen.insert(pack)));
                packs.push(summary);
            }
        }
        packs.sort_by_key(|it| it.location.pack);
        Ok(packs)
    }

    async fn with_sound_copies(&self, mut packs: Vec<PackSummary>) -> Result<Vec<PackSummary>> {
        let ids = Vec::from_iter(packs.iter().map(|it| self.cluster.learn_location(&it.location)));
        let copies = self.count_copies(&ids).await?;
        packs.retain(|it| copies.get(&it.location.pack).is_some_and(|it| !it.sound.is_empty()));
        Ok(packs)
    }

    /// Leaves out the packs that no holder vouches for, so that they are written again.
    async fn readable_records(
        &self,
        packs: Vec<PackSummary>,
    ) -> Result<Vec<(Fingerprints, RecordSet)>> {
        let packs = self.with_sound_copies(packs).await?;
        let read = |summary: PackSummary| async move {
            let manifest = self.listed_manifest(&summary).await?;
            let numbers = manifest.numbered_slots().map(|(number, _)| number);
            Some((manifest.fingerprints(), numbers.collect()))
        };
        let read = stream::iter(packs).map(read).buffered(MANIFESTS_AT_ONCE);
        Ok(read.collect::<Vec<_>>().await.into_iter().flatten().collect())
    }
}
