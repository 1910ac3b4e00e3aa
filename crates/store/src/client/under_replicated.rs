//! Finds the packs that have fewer copies than they should.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::try_join_all;
use kiln_catalog::{LiveNodes, Location, MisreplicatedPack, ShortCounts};
use kiln_types::{NodeId, PackId};

use super::StoreClient;
use crate::error::Result;

/// A pack with fewer copies than it should have.
#[derive(Clone, Debug)]
pub struct ShortPack {
    /// Which pack.
    pub pack: PackId,
    /// How many of its copies can be read now, those on draining nodes included.
    pub readable_copies: usize,
    /// Its holders whose copies do not count: they are down, draining or damaged, or have restarted
    /// and not checked the copy yet. If this is empty, the pack is merely new.
    pub lapsed: BTreeSet<NodeId>,
}

impl StoreClient {
    /// The packs that have fewer copies than they should. New ones may, for a few seconds. Only an
    /// operator may list them.
    pub async fn short_packs(&self) -> Result<Vec<ShortPack>> {
        let (catalog, (live_nodes, readable)) =
            (&self.cluster().catalog, self.live_and_readable_nodes().await?);
        let short =
            try_join_all(catalog.shards().map(|it| catalog.under_replicated(it, &live_nodes)))
                .await?;
        let describe = |MisreplicatedPack { location: Location { pack, holders }, .. }| ShortPack {
            pack,
            readable_copies: holders.iter().filter(|it| readable.counts(it)).count(),
            lapsed: live_nodes.lapsed(&holders),
        };
        Ok(short.into_iter().flatten().map(describe).collect())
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
        let (up, sources) = futures::try_join!(catalog.nodes_up(), catalog.sources())?;
        Ok((LiveNodes::of(&up).into(), LiveNodes::of(&sources).into()))
    }
}
