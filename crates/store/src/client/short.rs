//! Finds the packs that have fewer copies than they should.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use kiln_catalog::{Census, Shortfall};
use kiln_types::{NodeId, PackId};

use super::Client;
use crate::error::Result;

/// A pack with fewer copies than it should have.
#[derive(Clone, Debug)]
pub struct ShortPack {
    /// Which pack.
    pub pack: PackId,
    /// How many of its copies can be read now, those on draining nodes included.
    pub readable_copies: usize,
    /// Its holders whose copies do not count: they are down, draining or damaged, or have restarted
    /// and not yet checked. With none, the pack is merely new.
    pub lapsed: BTreeSet<NodeId>,
}

impl Client {
    /// The packs that have fewer copies than they should. New ones may, for a few seconds.
    pub async fn short_packs(&self) -> Result<Vec<ShortPack>> {
        let catalog = &self.cluster().catalog;
        let (up, sources) = futures::try_join!(catalog.nodes_up(), catalog.sources())?;
        let (census, sources) = (Census::of(&up), Census::of(&sources));
        let short =
            try_join_all(catalog.shards().map(|it| catalog.shortfalls(it, &census))).await?;
        let describe = |Shortfall { location, .. }| {
            let holders = location.holders.iter();
            let mut lapsed: BTreeSet<_> = holders.clone().map(|it| it.node.id).collect();
            holders
                .clone()
                .filter(|it| census.counts(it))
                .for_each(|it| _ = lapsed.remove(&it.node.id));
            let readable_copies = holders.filter(|it| sources.counts(it)).count();
            ShortPack { pack: location.pack, readable_copies, lapsed }
        };
        Ok(short.into_iter().flatten().map(describe).collect())
    }

    /// How many [`Self::short_packs`] there are.
    pub async fn count_short_packs(&self) -> Result<usize> {
        Ok(self.short_packs().await?.len())
    }
}
