//! Finds the packs that have fewer copies than they should.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::repeat,
    sync::Arc,
};

use futures::future::try_join_all;
use kiln_catalog::{LiveNodes, Location, MisreplicatedPack, PackSummary, ShortCounts};
use kiln_protocol::{LiveObjectsPage, LostJobs};
use kiln_types::{Home, NodeId, NodeInfo, NodeRef, Object, PackId};
use parking_lot::Mutex;

use super::StoreClient;
use crate::{StoreError, error::Result};

/// A pack with fewer copies than it should have.
#[derive(Clone, Debug)]
pub struct ShortPack {
    /// Which pack.
    pub pack: PackId,
    /// How many of its copies can be read now, those on draining nodes included.
    pub readable_copies: usize,
    /// Whether two of its copies count, on two machines if there are that many.
    pub has_spare_copy: bool,
    /// Its holders whose copies do not count: they are down, draining or damaged, or have restarted
    /// and not checked the copy yet. If this is empty, the pack is new or has been abandoned.
    pub lapsed: BTreeSet<NodeId>,
}

/// The packs that have no holder left, and those that refer to them however indirectly.
#[derive(Default)]
pub struct AbandonedPacks {
    lost: BTreeSet<PackId>,
    suspect: BTreeSet<PackId>,
}

impl AbandonedPacks {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.lost.is_empty()
    }
}

impl StoreClient {
    /// Reads the whole catalog, which only an operator may.
    pub async fn abandoned_packs(&self) -> Result<AbandonedPacks> {
        let (catalog, lost) = (&self.cluster().catalog, Mutex::new(BTreeSet::new()));
        let referrers = Mutex::new(BTreeMap::<_, Vec<_>>::new());
        let take = |page: Vec<PackSummary>| {
            for PackSummary { location: Location { pack, holders }, refs, .. } in page {
                lost.lock().extend(holders.is_empty().then_some(pack));
                refs.into_iter().for_each(|it| referrers.lock().entry(it).or_default().push(pack));
            }
        };
        try_join_all(catalog.shards().map(|shard| catalog.scan(shard, take))).await?;
        let (mut lost, mut referrers) = (lost.into_inner(), referrers.into_inner());
        // A shard that has been forced may know nothing of a pack whose holders were lost with it.
        let forcings = catalog.forcings().await?;
        if !forcings.is_empty() {
            let pinned = self.pins().await?.into_iter().flat_map(|pin| pin.packs);
            let mut unlisted = BTreeSet::from_iter(referrers.keys().copied().chain(pinned));
            unlisted.retain(|pack| forcings.contains_key(&catalog.shard_of(&pack.0)));
            let (finished, _) = self.unlisted_roots(|is_live, _| !is_live).await?;
            lost.extend(self.unlisted_among(unlisted).await?.into_iter().chain(finished));
        }
        let (mut suspect, mut unvisited) = (BTreeSet::new(), Vec::from_iter(lost.clone()));
        while let Some(pack) = unvisited.pop() {
            suspect.insert(pack);
            unvisited.extend(referrers.remove(&pack).into_iter().flatten());
        }
        Ok(AbandonedPacks { lost, suspect })
    }

    /// Whether a part of this copy of `object` was in one of the `abandoned` packs.
    pub async fn is_harmed(&self, object: &Object, abandoned: &AbandonedPacks) -> Result<bool> {
        let root = match self.root(object).await {
            Err(StoreError::Lost { .. }) => return Ok(true),
            root => root?,
        };
        let is_lost = |pack| abandoned.lost.contains(&pack);
        Ok(abandoned.suspect.contains(&root.pack)
            && !self.packs_needed(&[root], is_lost).await?.is_empty())
    }

    /// The packs that have fewer copies than they should on `staying`. New ones may, for a few
    /// seconds. Copies on `leaving` can be read, but do not count. Only an operator may list them.
    pub async fn short_packs(
        &self,
        staying: &[NodeInfo],
        leaving: &[NodeInfo],
    ) -> Result<Vec<ShortPack>> {
        let (catalog, live_nodes) = (&self.cluster().catalog, LiveNodes::of(staying));
        let readable = LiveNodes::readable(staying.iter().chain(leaving));
        let short =
            try_join_all(catalog.shards().map(|it| catalog.under_replicated(it, &live_nodes)))
                .await?;
        let describe = |MisreplicatedPack { location: Location { pack, holders }, .. }| ShortPack {
            pack,
            readable_copies: holders.iter().filter(|it| readable.counts(it)).count(),
            has_spare_copy: live_nodes.is_durable(&holders, 2),
            lapsed: live_nodes.lapsed(&holders),
        };
        Ok(short.into_iter().flatten().map(describe).collect())
    }

    /// The packs that jobs need and that were stored on any of `nodes`, but that the catalog has not
    /// heard of. Holders report in batches, so they may have stopped first. This reads every job's
    /// references, and only an operator may.
    pub async fn unlisted_packs(&self, nodes: &[NodeId]) -> Result<BTreeSet<PackId>> {
        let was_there = |holder: &NodeRef| nodes.contains(&holder.id);
        let (packs, lost) = self
            .unlisted_roots(|_, holders| holders.is_empty() || holders.iter().any(was_there))
            .await?;
        lost.map_or(Ok(packs), |lost| Err(StoreError::Invalid(lost.to_string())))
    }

    /// The unlisted packs that jobs need, and any jobs that cannot be read. `is_wanted` is told whether a
    /// job is live, and the holders that it knows of.
    async fn unlisted_roots(
        &self,
        is_wanted: impl Fn(bool, &[NodeRef]) -> bool,
    ) -> Result<(BTreeSet<PackId>, Option<LostJobs>)> {
        let (catalog, packs) = (&self.cluster().catalog, Mutex::new(BTreeSet::new()));
        let lost = Mutex::new(None);
        let take = |page: LiveObjectsPage| {
            page.lost.into_iter().for_each(|jobs| *lost.lock() = Some(jobs));
            let owned = page.objects.into_iter().map(|(owner, objects)| (owner.is_live, objects));
            let groups = owned.chain([(false, page.shared)]);
            for (is_live, object) in groups.flat_map(|(is_live, all)| repeat(is_live).zip(all)) {
                if let Home::Pack { pack, holders } = object.home
                    && is_wanted(is_live, &holders)
                {
                    packs.lock().insert(pack);
                }
            }
        };
        try_join_all(catalog.shards().map(|shard| catalog.live_objects(shard, take))).await?;
        Ok((self.unlisted_among(packs.into_inner()).await?, lost.into_inner()))
    }

    async fn unlisted_among(&self, mut packs: BTreeSet<PackId>) -> Result<BTreeSet<PackId>> {
        for listed in self.cluster().catalog.inspect(&Vec::from_iter(packs.clone())).await? {
            packs.remove(&listed.location.pack);
        }
        Ok(packs)
    }

    /// How many [`Self::short_packs`] there are, which any user may ask.
    pub async fn count_short_packs(&self) -> Result<ShortCounts> {
        let (catalog, (live_nodes, readable)) =
            (&self.cluster().catalog, self.live_and_readable_nodes().await?);
        let counts = catalog.shards().map(|it| catalog.count_short(it, &live_nodes, &readable));
        let mut total = ShortCounts::default();
        try_join_all(counts).await?.into_iter().for_each(|counts| total += counts);
        Ok(total)
    }

    /// The nodes whose copies count, and those whose copies can be read.
    async fn live_and_readable_nodes(&self) -> Result<(Arc<LiveNodes>, Arc<LiveNodes>)> {
        let catalog = &self.cluster().catalog;
        let (up, sources) = futures::try_join!(catalog.keepers(), catalog.sources())?;
        Ok((LiveNodes::of(&up).into(), LiveNodes::readable(&sources).into()))
    }
}
