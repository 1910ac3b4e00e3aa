//! Handles the failure of this node's disk. The node withdraws all its copies from the catalog, so
//! that repair makes others. They can still be read, and they count again if the disk recovers.

use std::sync::Arc;

use futures::{StreamExt, stream};
use kiln_catalog::Command;
use kiln_types::PackId;
use tokio::{task::spawn_blocking, time::sleep};

use super::StoreNode;

const WITHDRAWALS_AT_ONCE: usize = 32;

impl StoreNode {
    pub(super) async fn watch_disk(self: Arc<Self>) {
        let (health, tuning) = (&self.disk.health, self.cluster.tuning);
        let report_all = || self.disk.pack_ids().into_iter().for_each(|it| self.report_copy(it));
        loop {
            health.until_failed(tuning.patience() / 4).await;
            tracing::error!("the store's disk has failed or hangs, so its copies no longer count");
            report_all();
            while health.has_failed() {
                sleep(tuning.repair_delay()).await;
                let disk = self.disk.clone();
                _ = spawn_blocking(move || disk.probe()).await;
            }
            tracing::info!("the store's disk works again");
            report_all();
            self.inventory.scrub_soon();
        }
    }

    /// Only the task that reports copies may call this, so that no report overtakes a withdrawal.
    pub(super) async fn withdraw_if_failed(&self, packs: Vec<PackId>) {
        let (catalog, holder) = (&self.cluster.catalog, self.me.node);
        let withdraw = |pack: PackId| async move {
            let command = Command::Withdraw { pack, holder };
            if catalog.write(catalog.shard_of(&pack.0), command).await.is_err() {
                self.report_copy(pack);
            }
        };
        if self.disk.health.has_failed() {
            stream::iter(packs).for_each_concurrent(WITHDRAWALS_AT_ONCE, withdraw).await;
        }
    }
}
