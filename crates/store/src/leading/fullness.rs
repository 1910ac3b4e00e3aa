//! Finds out whether the cluster's disks are nearly full.
//!
//! If they are, finished jobs' arguments and the results of inner tasks are evicted early. Those are
//! kept for reuse, and a task whose result is gone simply runs again. A job's own result is never
//! evicted, nor is anything pinned.

use std::{net::SocketAddr, time::Duration};

use futures::future::join_all;
use kiln_objects::{GetStats, Result, cluster::ranked};
use kiln_types::PackId;
use tokio::time::{sleep, timeout};

use crate::{Store, StoreNode};

/// Disks count as nearly full above this share. The rest is a margin for what is written before the
/// next collection.
const NEARLY_FULL_SHARE: f64 = 0.8;
/// However much is written in a period, nothing is evicted from disks that are emptier than this.
const LEAST_FULL_SHARE: f64 = 0.5;
/// A burst of writes counts for this much less in each later period.
const BURST_DECAY: f64 = 0.9;

/// Packs are spread evenly enough that a sample of this many nodes represents the cluster.
const SAMPLED_NODES: usize = 32;
const STATS_TIMEOUT: Duration = Duration::from_secs(3);
/// Between collections the disks are measured this often in each period, but with no longer pause than this.
const MEASURES_PER_PERIOD: u32 = 16;
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// The room that collections must leave for the writes between them. Quotas count what can be evicted
/// as free, so a burst that outruns this margin makes everyone's writes wait for another scan.
#[derive(Default)]
pub(super) struct Margin {
    last_used_share: Option<f64>,
    /// The most of the disks that has lately been filled in one period.
    burst_share: f64,
}

impl Margin {
    /// Call this once a period, with the share of the disks that packs take.
    pub fn is_used_up(&mut self, used_share: f64) -> bool {
        let growth = self.last_used_share.replace(used_share).map_or(0.0, |last| used_share - last);
        self.burst_share = growth.max(self.burst_share * BURST_DECAY);
        used_share > (1.0 - self.burst_share).clamp(LEAST_FULL_SHARE, NEARLY_FULL_SHARE)
    }
}

impl Store {
    /// Whether packs take more than this share of the cluster's disks.
    pub async fn is_fuller_than(&self, share: f64) -> Result<bool> {
        Ok(self.node.used_share().await? > share)
    }
}

impl StoreNode {
    pub(super) async fn is_nearly_full(&self) -> Result<bool> {
        Ok(self.used_share().await? > NEARLY_FULL_SHARE)
    }

    /// Returns once the disks are nearly full, though not before a first pause.
    pub(super) async fn until_nearly_full(&self) -> Result<()> {
        let pause = LONGEST_PAUSE.min(self.cluster.tuning.hold() / MEASURES_PER_PERIOD);
        let sample = self.sample_keepers().await?;
        loop {
            sleep(pause).await;
            if self.used_share_of(&sample).await > NEARLY_FULL_SHARE {
                return Ok(());
            }
        }
    }

    pub(super) async fn used_share(&self) -> Result<f64> {
        Ok(self.used_share_of(&self.sample_keepers().await?).await)
    }

    async fn sample_keepers(&self) -> Result<Vec<SocketAddr>> {
        let up = self.cluster.catalog.keepers().await?;
        let sample = ranked(PackId(rand::random()), &up).into_iter().take(SAMPLED_NODES);
        Ok(sample.map(|it| it.node.address).collect())
    }

    async fn used_share_of(&self, sample: &[SocketAddr]) -> f64 {
        let asks =
            sample.iter().map(|&it| timeout(STATS_TIMEOUT, self.cluster.call(it, &GetStats)));
        let (mut used_bytes, mut room_bytes) = (0.0, 0.0);
        for stats in join_all(asks).await.into_iter().flatten().flatten() {
            used_bytes += stats.durable_bytes as f64;
            room_bytes += stats.room_bytes as f64;
        }
        used_bytes / f64::max(used_bytes + room_bytes, 1.0)
    }
}

#[test]
fn eviction_leaves_room_for_a_burst_like_the_last() {
    let verdicts = |shares: &[f64]| {
        let mut margin = Margin::default();
        Vec::from_iter(shares.iter().map(|&it| margin.is_used_up(it)))
    };
    assert_eq!(verdicts(&[0.6, 0.7, 0.79, 0.81]), [false, false, false, true]);
    assert_eq!(verdicts(&[0.05, 0.5, 0.65, 0.4]), [false, false, true, false]);
    assert_eq!(verdicts(&[&[0.05, 0.5][..], &[0.7; 10]].concat()).last(), Some(&false));
}
