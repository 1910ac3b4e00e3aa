//! A shard's leader has surplus copies deleted, such as those made while a holder was away.
//!
//! A copy goes only after all that are to stay have been read from their disks, and only if the
//! catalog still lists them when it takes this one off.

use std::sync::Arc;

use futures::{StreamExt, future::join_all, stream};
use kiln_catalog::{Census, Command, Holder, Reply, Shortfall};
use kiln_types::{NodeRef, ShardId};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    cluster::rank,
    error::Result,
    node::Node,
    wire::{Adopt, Release},
};

/// For each shard. Nothing waits for trimming, so it leaves the disks to builds.
const TRIMS_AT_ONCE: usize = 2;

impl Node {
    pub(super) async fn trim_forever(&self, shard: ShardId) {
        loop {
            sleep(self.cluster.tuning.hold()).await;
            if let Err(error) = self.trim(shard).await {
                tracing::debug!(%shard, %error, "could not look for surplus copies");
            }
        }
    }

    async fn trim(&self, shard: ShardId) -> Result<()> {
        let census = Census::of(&self.cluster.catalog.nodes_up().await?);
        let surpluses = self.cluster.catalog.surpluses(shard, &census).await?;
        let plans = surpluses.iter().filter_map(|surplus| plan(surplus, &census));
        let due = stream::iter(Vec::from_iter(plans)).take_until(sleep(self.cluster.tuning.hold()));
        due.for_each_concurrent(TRIMS_AT_ONCE, |(from, it)| self.drop_copy(from, it)).await;
        Ok(())
    }

    async fn drop_copy(&self, holder: NodeRef, request: Release) {
        let check = Adopt(request.pack);
        let checks = request.keepers.iter().map(|it| self.cluster.call(it.address, &check));
        if join_all(checks).await.iter().all(|reply| matches!(reply, Ok(Ok(())))) {
            _ = self.cluster.call(holder.address, &request).await;
        }
    }

    pub(in crate::node) async fn on_release(self: Arc<Self>, Release { pack, keepers }: Release) {
        // A task of its own, which goes on to the end even if the caller hangs up.
        let release = async move {
            let (catalog, _telling) = (&self.cluster.catalog, self.inventory.telling.lock().await);
            let command = Command::Release { pack, holder: self.me.node.id, keepers };
            if catalog.write(catalog.shard_of(&pack.0), command).await
                == Ok(Reply::Packs(vec![pack]))
            {
                let disk = self.disk.clone();
                _ = spawn_blocking(move || disk.remove(pack)).await;
            } else {
                // An earlier try may have been committed without an answer.
                self.report_copy(pack);
            }
        };
        _ = tokio::spawn(release).await;
    }
}

/// Whose copy should go. Repair chooses nodes by rank, so this takes back repair's copy if it can,
/// and leaves those that hints name and that an upload laid in stripes.
fn plan(surplus: &Shortfall, census: &Census) -> Option<(NodeRef, Release)> {
    let pack = surplus.location.pack;
    let mut counted = surplus.location.holders.clone();
    counted.retain(|holder| census.counts(holder));
    counted.sort_by_cached_key(|holder| rank(pack, holder.node.id));
    counted.iter().find_map(|holder| {
        let rest: Vec<Holder> = counted.iter().copied().filter(|it| it != holder).collect();
        let keepers = rest.iter().map(|it| it.node).collect();
        let is_enough = census.is_durable(&rest, surplus.copies.max(2));
        is_enough.then_some((holder.node, Release { pack, keepers }))
    })
}
