//! Deletes surplus copies of the packs of each shard that this node leads, such as those that
//! repair made while a holder was down.
//!
//! A copy is deleted only after all the remaining copies have been read from their disks, and only
//! if the catalog still lists those when it removes this one.

use futures::{StreamExt, future::join_all, stream};
use kiln_catalog::{Holder, LiveNodes, MisreplicatedPack};
use kiln_objects::{Result, cluster::rank};
use kiln_types::{NodeRef, ShardId};
use tokio::time::sleep;

use crate::{
    StoreNode,
    wire::{Release, Replicate},
};

/// The limit for each shard. It is low, since nothing waits for trimming and builds need the disks.
const TRIMS_AT_ONCE: usize = 2;

impl StoreNode {
    pub(super) async fn trim_forever(&self, shard: ShardId) {
        let mut problem = self.cluster.network.problems().after(self.cluster.tuning.hold());
        loop {
            sleep(self.cluster.tuning.hold()).await;
            problem.track("looking for surplus copies", &self.trim(shard).await);
        }
    }

    async fn trim(&self, shard: ShardId) -> Result<()> {
        let keepers = self.cluster.catalog.keepers().await?;
        let rule = kiln_types::Durability::of(keepers.iter().map(Into::into));
        let live_nodes = LiveNodes::under(&rule, &keepers);
        let surpluses = self.cluster.catalog.surpluses(shard, &live_nodes).await?;
        let plans = surpluses.iter().filter_map(|surplus| plan(surplus, &live_nodes));
        let due = stream::iter(Vec::from_iter(plans)).take_until(sleep(self.cluster.tuning.hold()));
        due.for_each_concurrent(TRIMS_AT_ONCE, |(from, it)| self.drop_copy(from, it)).await;
        Ok(())
    }

    async fn drop_copy(&self, holder: NodeRef, request: Release) {
        let check = Replicate { pack: request.pack, source: None };
        let checks = request.remaining.iter().map(|it| self.cluster.call(it.address, &check));
        if join_all(checks).await.iter().all(|reply| matches!(reply, Ok(Ok(())))) {
            _ = self.cluster.call(holder.address, &request).await;
        }
    }
}

/// Chooses the copy to delete. Repair picks nodes by rank, so going by rank removes repair's copy
/// if possible, and spares those that hints name and that an upload laid out in stripes.
fn plan(surplus: &MisreplicatedPack, live_nodes: &LiveNodes) -> Option<(NodeRef, Release)> {
    let pack = surplus.location.pack;
    let mut counted = surplus.location.holders.clone();
    counted.retain(|holder| live_nodes.counts(holder));
    counted.sort_by_cached_key(|holder| rank(pack, holder.node.id));
    counted.iter().find_map(|holder| {
        let rest: Vec<Holder> = counted.iter().copied().filter(|it| it != holder).collect();
        let remaining = rest.iter().map(|it| it.node).collect();
        let is_enough = live_nodes.is_durable(&rest, surplus.copies.max(2));
        is_enough.then_some((holder.node, Release { pack, remaining }))
    })
}
