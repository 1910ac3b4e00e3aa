//! What a node's store is given when it opens.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use kiln_net::Network;
use kiln_types::{NodeInfo, ShardId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Shards;

/// Which node this is, and what it may use.
#[derive(Clone, Debug)]
pub struct Config {
    /// The store's own folder.
    pub dir: PathBuf,
    /// The most that packs and cache take together. The cache gives way to packs.
    pub budget_bytes: u64,
    /// How many holders make an object durable: two, except in a cluster of one node.
    pub copies: u8,
    /// This run of this node.
    pub me: NodeInfo,
    /// Timings and the like.
    pub tuning: Tuning,
}

/// The rest of the node.
pub struct Wiring {
    /// Reaches other nodes.
    pub network: Network,
    /// Reaches the shards' leaders.
    pub shards: Arc<dyn Shards>,
    /// The bulk runtime.
    pub runtime: tokio::runtime::Handle,
    /// A few live nodes to replicate to.
    pub partners: watch::Receiver<Vec<NodeInfo>>,
    /// The shards that this node leads. It repairs their packs, and shard 0's leader collects.
    pub leading: watch::Receiver<BTreeSet<ShardId>>,
}

/// Settings that have good defaults. All of a cluster's nodes should have the same.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How long a read or a write waits for holders or the catalog before it fails.
    pub patience_ms: u64,
    /// The collector's period, and so the least that a hold lasts. It must be longer than a submit
    /// or a result can take to commit. An unused object goes after two or three periods.
    pub hold_ms: u64,
    /// How long a pack is short of copies before another is made. A quick restart copies nothing.
    pub repair_delay_ms: u64,
    /// The pause between one scrub of a node's packs and the next.
    pub scrub_pause_ms: u64,
    /// How many readers of a hot chunk a holder points to each earlier reader, on average: 1 makes
    /// a chain and 2 a binary tree. With 0, holders serve everyone themselves.
    pub spread_fan_out: f32,
    /// How many fetches of about 512 KiB a node has under way. Too few leave its link idle. Too
    /// many all arrive late, and hold up the peers that wait for them.
    pub large_fetches_at_once: u16,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            patience_ms: 60_000,
            hold_ms: 120_000,
            repair_delay_ms: 10_000,
            scrub_pause_ms: 3_600_000,
            spread_fan_out: 1.25,
            large_fetches_at_once: 16,
        }
    }
}

impl Tuning {
    pub(crate) fn patience(&self) -> Duration {
        Duration::from_millis(self.patience_ms)
    }

    pub(crate) fn hold(&self) -> Duration {
        Duration::from_millis(self.hold_ms.max(100))
    }

    pub(crate) fn repair_delay(&self) -> Duration {
        Duration::from_millis(self.repair_delay_ms.max(100))
    }

    /// How long news of packs gathers before it goes to the catalog. It must arrive well before
    /// repair would miss a copy, or a hold need renewing.
    pub(crate) fn report_delay(&self) -> Duration {
        (self.repair_delay() / 4).min(self.hold() / 10)
    }
}
