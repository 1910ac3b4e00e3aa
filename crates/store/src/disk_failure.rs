//! Handles the failure of this node's disk. The node withdraws all its copies from the catalog, so
//! that repair makes others. They can still be read, and they count again if the disk recovers.

use std::sync::Arc;

use tokio::{task::spawn_blocking, time::sleep};

use super::StoreNode;

impl StoreNode {
    pub(super) async fn watch_disk(self: Arc<Self>) {
        let (health, tuning) = (&self.disk.health, self.cluster.tuning);
        let report_all = || self.report_copies_now(self.disk.pack_ids());
        loop {
            health.until_failed().await;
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
}
