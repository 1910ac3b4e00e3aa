//! Handles the failure of this node's disk. The node withdraws all its copies from the catalog, so
//! that repair makes others. They can still be read, and they count again if the disk recovers.

use std::sync::Arc;

use tokio::{task::spawn_blocking, time::sleep};

use super::StoreNode;

impl StoreNode {
    pub(super) async fn watch_disk(self: Arc<Self>) {
        // Writers avoid a node whose writes fail, so only a probe can show that they work again.
        let retry_writes = async {
            loop {
                self.disk.health.until_writes_fail().await;
                self.probe_later().await;
            }
        };
        tokio::join!(self.withdraw_while_failed(), retry_writes);
    }

    async fn probe_later(&self) {
        sleep(self.cluster.tuning.repair_delay()).await;
        let disk = self.disk.clone();
        _ = spawn_blocking(move || disk.probe()).await;
    }

    async fn withdraw_while_failed(&self) {
        let health = &self.disk.health;
        let report_all = || self.report_copies_now(self.disk.pack_ids());
        loop {
            health.until_failed().await;
            tracing::error!("the store's disk has failed or hangs, so its copies no longer count");
            report_all();
            while health.has_failed() {
                self.probe_later().await;
            }
            tracing::info!("the store's disk works again");
            report_all();
            self.inventory.scrub_soon();
        }
    }
}
