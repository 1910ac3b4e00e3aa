//! Finds out whether the cluster's disks are nearly full.
//!
//! If they are, finished jobs' arguments and the results of inner tasks are evicted early. Those are
//! kept for reuse, and a task whose result is gone simply runs again. A job's own result is never
//! evicted, nor is anything pinned.

use std::time::Duration;

use futures::future::join_all;
use kiln_objects::{GetStats, Result, cluster::ranked};
use kiln_types::PackId;
use tokio::time::timeout;

use crate::{Store, StoreNode};

/// Disks count as nearly full above this share. The rest is a margin for what is written before the
/// next collection.
const NEARLY_FULL_SHARE: f64 = 0.8;

/// Packs are spread evenly enough that a sample of this many nodes represents the cluster.
const SAMPLED_NODES: usize = 32;
const STATS_TIMEOUT: Duration = Duration::from_secs(3);

impl Store {
    /// Whether packs take more than this share of the cluster's disks.
    pub async fn is_fuller_than(&self, share: f64) -> Result<bool> {
        self.node.is_fuller_than(share).await
    }
}

impl StoreNode {
    pub(super) async fn is_nearly_full(&self) -> Result<bool> {
        self.is_fuller_than(NEARLY_FULL_SHARE).await
    }

    async fn is_fuller_than(&self, share: f64) -> Result<bool> {
        let up = self.cluster.catalog.keepers().await?;
        let sample = ranked(PackId(rand::random()), &up).into_iter().take(SAMPLED_NODES);
        let asks =
            sample.map(|it| timeout(STATS_TIMEOUT, self.cluster.call(it.node.address, &GetStats)));
        let (mut used_bytes, mut room_bytes) = (0.0, 0.0);
        for stats in join_all(asks).await.into_iter().flatten().flatten() {
            used_bytes += stats.durable_bytes as f64;
            room_bytes += stats.room_bytes as f64;
        }
        Ok(used_bytes > share * (used_bytes + room_bytes))
    }
}
