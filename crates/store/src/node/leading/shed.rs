//! Decides what of finished jobs goes early, when the cluster's disks are nearly full.
//!
//! Only their arguments and inner results do. Those are kept for reuse, and a task whose result has
//! gone is simply run again. What a join gives is never shed, nor is anything pinned.

use std::{collections::HashSet, time::Duration};

use futures::future::join_all;
use kiln_types::PackId;
use tokio::time::timeout;

use super::collect::Packs;
use crate::{GetStats, cluster::ranked, error::Result, node::Node};

/// The rest is slack for what is written before the next collection.
const CRAMPED_SHARE: f64 = 0.8;

/// Packs are spread evenly enough that this many nodes speak for all.
const SAMPLED_NODES: usize = 32;
const STATS_TIMEOUT: Duration = Duration::from_secs(3);

impl Node {
    /// If room is short, takes the half of `spare` that was least recently used out of it.
    pub(super) async fn shed(&self, spare: &mut HashSet<PackId>, packs: &Packs) -> Result<()> {
        let held = |pack: &PackId| Some((packs.get(pack)?.held_ms, *pack));
        let mut by_age: Vec<_> = spare.iter().filter_map(held).collect();
        if by_age.is_empty() || !self.is_cramped().await? {
            return Ok(());
        }
        by_age.sort_unstable();
        by_age.truncate(by_age.len().div_ceil(2));
        tracing::warn!(packs = by_age.len(), "disks are nearly full; dropping old inner results");
        by_age.iter().for_each(|(_, pack)| _ = spare.remove(pack));
        Ok(())
    }

    async fn is_cramped(&self) -> Result<bool> {
        let up = self.cluster.catalog.nodes_up().await?;
        let sample = ranked(PackId(rand::random()), &up).into_iter().take(SAMPLED_NODES);
        let asks =
            sample.map(|it| timeout(STATS_TIMEOUT, self.cluster.call(it.node.address, &GetStats)));
        let (mut used_bytes, mut room_bytes) = (0.0, 0.0);
        for stats in join_all(asks).await.into_iter().flatten().flatten() {
            used_bytes += stats.durable_bytes as f64;
            room_bytes += stats.room_bytes as f64;
        }
        Ok(used_bytes > CRAMPED_SHARE * (used_bytes + room_bytes))
    }
}
