//! The store's settings, which an operator can change under `[store]`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Settings that have good defaults. All of a cluster's nodes should have the same.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How long a read or a write waits for holders or the catalog before it fails.
    pub patience_ms: u64,
    /// How long a task's write waits for room, while every disk is full, before it fails. Space that
    /// is freed takes up to three `hold_ms` to come back.
    pub full_wait_ms: u64,
    /// The garbage collector's period, which is also the shortest time that a hold lasts. A submit
    /// or a result that takes longer than this to commit may be refused, and is then made again. An unused object is deleted after
    /// two or three periods.
    pub hold_ms: u64,
    /// Whether unused records are pruned from packs that are still in use. If not, a pack and every
    /// pack that it refers to are kept for as long as any of its records is in use.
    pub compact: bool,
    /// The memory for the collector's tables on shard 0's leader, which take about a kilobyte for each
    /// pack. The rest is swapped to that node's disk.
    pub collector_bytes: u64,
    /// How long a pack must be under-replicated before another copy is made, so that a quick
    /// restart causes no copying.
    pub repair_delay_ms: u64,
    /// The pause between one scrub of a node's packs and the next.
    pub scrub_pause_ms: u64,
    /// How many readers of a hot chunk a holder points to each earlier reader, on average: 1 makes
    /// a chain and 2 a binary tree. With 0, holders serve everyone themselves.
    pub spread_fan_out: f32,
    /// How many fetches of about 512 KiB a node has in flight. With too few, its network link is
    /// idle. With too many, they all arrive late, which also delays the peers that wait for the
    /// same chunks.
    pub large_fetches_at_once: u16,
    /// Whether a node compresses the chunks of the packs that it writes. Sources and object files then take
    /// about a third of the room. That costs 3 s of a processor a gigabyte, and 1 s to read it. Bytes that
    /// look random cost nothing. A node reads both forms, so this may be changed at any time.
    pub compress: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            patience_ms: 60_000,
            full_wait_ms: 600_000,
            hold_ms: 120_000,
            compact: true,
            collector_bytes: 256 << 20,
            repair_delay_ms: 10_000,
            scrub_pause_ms: 3_600_000,
            spread_fan_out: 1.25,
            large_fetches_at_once: 16,
            compress: true,
        }
    }
}

impl Tuning {
    /// [`Self::patience_ms`] as a duration.
    pub fn patience(&self) -> Duration {
        Duration::from_millis(self.patience_ms)
    }

    /// [`Self::full_wait_ms`] as a duration.
    pub fn full_wait(&self) -> Duration {
        Duration::from_millis(self.full_wait_ms)
    }

    /// [`Self::hold_ms`] as a duration of at least 100 ms.
    pub fn hold(&self) -> Duration {
        Duration::from_millis(self.hold_ms.max(100))
    }

    /// [`Self::repair_delay_ms`] as a duration of at least 100 ms.
    pub fn repair_delay(&self) -> Duration {
        Duration::from_millis(self.repair_delay_ms.max(100))
    }

    /// How long reports of new packs are batched before they go to the catalog. They must arrive
    /// well before repair would notice a missing copy, or a hold would need renewing.
    pub fn report_delay(&self) -> Duration {
        (self.repair_delay() / 4).min(self.hold() / 10)
    }
}
