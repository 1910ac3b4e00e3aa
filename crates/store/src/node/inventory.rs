//! Scrubs and heals this node's copies of packs, and reports them to the catalog.
//!
//! Every holder reports its own copies, under its current incarnation. So after a restart, a copy
//! does not count until the first scrub has read it and reported it again.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use kiln_catalog::{Command, PackReport};
use kiln_format::{Pack, PackManifest, RecordKind};
use kiln_types::PackId;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::StoreNode;
use crate::{
    StoreError,
    cluster::{FetchFailure, Preference, WantedRecords, facts},
    disk::{Condition, DiskEvent},
    error::Result,
    wire::{FetchMode, WritePackError},
};

/// The rate limit of every scrub but the first, which leaves the disk's bandwidth to builds.
const SCRUB_BYTES_PER_S: f64 = 50e6;
/// The first scrub checks several packs at once, because until it ends each reused result must wait
/// for its own packs to be checked.
const FIRST_CHECKS_AT_ONCE: usize = 4;
const HEALS_AT_ONCE: usize = 4;
const RECORDS_PER_FETCH: usize = 32;

/// A queue for one background task, with at most one item for each pack.
struct Worklist<T> {
    items: Mutex<BTreeMap<PackId, T>>,
    added: Notify,
    /// Ends the batching delay early.
    flushed: Notify,
}

impl<T> Default for Worklist<T> {
    fn default() -> Self {
        Self { items: Mutex::default(), added: Notify::new(), flushed: Notify::new() }
    }
}

impl<T> Worklist<T> {
    async fn take_after(&self, delay: Duration) -> BTreeMap<PackId, T> {
        self.added.notified().await;
        _ = timeout(delay, self.flushed.notified()).await;
        mem::take(&mut *self.items.lock())
    }
}

#[derive(Default)]
pub(super) struct Inventory {
    unreported: Worklist<PackReport>,
    damaged: Worklist<()>,
    /// Packs that the catalog may have pruned.
    unpruned: Worklist<()>,
    scrub_wanted: Notify,
    /// Held while this node reports or releases copies, so that the catalog sees those in order.
    pub report_lock: tokio::sync::Mutex<()>,
}

impl Inventory {
    /// Adds a report to the next batch for the catalog, merging it with any other for the same
    /// pack.
    pub fn report_soon(&self, mut report: PackReport) {
        let mut unreported = self.unreported.items.lock();
        if let Some(PackReport { facts, holders, names }) = unreported.remove(&report.facts.id) {
            report.facts.writer = report.facts.writer.or(facts.writer);
            report.facts.is_upload |= facts.is_upload;
            report.holders.retain(|holder| !holders.contains(holder));
            report.holders.extend(holders);
            report.names.extend(names);
            report.names.sort();
            report.names.dedup();
        }
        unreported.insert(report.facts.id, report);
        self.unreported.added.notify_one();
    }

    /// Sends the next batch without waiting for more to gather.
    pub fn report_now(&self) {
        self.unreported.flushed.notify_one();
    }

    pub fn scrub_soon(&self) {
        self.scrub_wanted.notify_one();
    }

    pub fn prune_soon(&self, packs: Vec<PackId>) {
        self.unpruned.items.lock().extend(packs.into_iter().map(|pack| (pack, ())));
        self.unpruned.added.notify_one();
    }

    fn heal_soon(&self, pack: PackId) {
        self.damaged.items.lock().insert(pack, ());
        self.damaged.added.notify_one();
    }
}

impl StoreNode {
    pub(super) async fn run_inventory(
        self: Arc<Self>,
        mut events: mpsc::UnboundedReceiver<DiskEvent>,
    ) {
        let listen = async {
            while let Some(event) = events.recv().await {
                match event {
                    DiskEvent::Written(pack) => self.report_copy(pack),
                    DiskEvent::SegmentChanged => self.inventory.scrub_soon(),
                    DiskEvent::Damaged(pack) => {
                        self.inventory.heal_soon(pack);
                        // One damaged pack suggests that there are others.
                        self.inventory.scrub_soon();
                    }
                }
            }
        };
        tokio::join!(
            listen,
            self.report_forever(),
            self.scrub_forever(),
            self.heal_forever(),
            self.prune_forever()
        );
    }

    /// Queues a report of this node's copy. Even an unsound copy is reported, because the reply
    /// says whether the pack has been collected.
    pub(super) fn report_copy(&self, pack: PackId) {
        let Some(copy) = self.disk.copy(pack) else { return };
        let holders = vec![self.me.node];
        self.inventory.report_soon(PackReport {
            facts: facts(&copy.manifest),
            holders,
            names: Vec::new(),
        });
    }

    async fn report_forever(&self) {
        // A failure is shown at once, since each try has already been retried for `patience_ms`.
        let mut problem = self.cluster.network.problems().after(Duration::ZERO);
        loop {
            let batch =
                self.inventory.unreported.take_after(self.cluster.tuning.report_delay()).await;
            let _reporting = self.inventory.report_lock.lock().await;
            self.withdraw_if_failed(batch.keys().copied().collect()).await;
            let without_unsound_copy = |mut report: PackReport| {
                let is_sound = self.disk.has_sound(report.facts.id);
                report.holders.retain(|&holder| is_sound || holder != self.me.node);
                report
            };
            let report = self
                .cluster
                .catalog
                .add(batch.values().cloned().map(without_unsound_copy).collect())
                .await;
            problem.track("reporting new packs to the catalog", &report);
            match report {
                Ok(collected) if collected.is_empty() => {}
                Ok(collected) => self.dispose_of(collected).await,
                Err(_) => batch.into_values().for_each(|report| self.inventory.report_soon(report)),
            }
        }
    }

    async fn scrub_forever(&self) {
        let pause = Duration::from_millis(self.cluster.tuning.scrub_pause_ms);
        let (mut seconds_per_byte, mut at_once) = (0.0, FIRST_CHECKS_AT_ONCE);
        loop {
            let check = |pack| self.check(pack).map(move |read_bytes| (pack, read_bytes));
            let checks = stream::iter(self.disk.pack_ids()).map(check);
            let mut checks = checks.buffer_unordered(mem::replace(&mut at_once, 1)).boxed();
            while let Some((pack, read_bytes)) = checks.next().await {
                self.report_copy(pack);
                if seconds_per_byte > 0.0 {
                    sleep(Duration::from_secs_f64(read_bytes as f64 * seconds_per_byte)).await;
                }
            }
            self.inventory.prune_soon(self.disk.pack_ids());
            seconds_per_byte = 1.0 / SCRUB_BYTES_PER_S;
            _ = timeout(pause, self.inventory.scrub_wanted.notified()).await;
            let disk = self.disk.clone();
            _ = spawn_blocking(move || disk.retry_unscanned()).await;
        }
    }

    /// Rewrites the packs that the catalog has pruned. Any that fail are tried again after the next
    /// scrub.
    async fn prune_forever(&self) {
        let mut problem = self.cluster.network.problems().after(self.cluster.tuning.hold());
        loop {
            let packs = self.inventory.unpruned.take_after(Duration::ZERO).await;
            problem.track("pruning packs", &self.prune(&Vec::from_iter(packs.into_keys())).await);
        }
    }

    async fn check(&self, pack: PackId) -> u64 {
        let disk = self.disk.clone();
        spawn_blocking(move || disk.check(pack)).await.unwrap_or(0)
    }

    async fn heal_forever(self: &Arc<Self>) {
        let mut delay = Duration::ZERO;
        let mut problem = self.cluster.network.problems().after(self.cluster.tuning.patience());
        loop {
            let damaged = self.inventory.damaged.take_after(delay).await;
            let heals = stream::iter(damaged.into_keys()).map(|pack| self.heal(pack));
            let failures =
                heals.buffer_unordered(HEALS_AT_ONCE).filter(|it| std::future::ready(!it));
            let has_failed = failures.count().await > 0;
            let outcome = if has_failed {
                Err("no other holder has them whole, or there is no room")
            } else {
                Ok(())
            };
            problem.track("healing damaged packs", &outcome);
            delay = if has_failed { self.cluster.tuning.repair_delay() } else { Duration::ZERO };
        }
    }

    /// Replaces a damaged copy with a sound one. Returns false if that must be tried again.
    async fn heal(self: &Arc<Self>, pack: PackId) -> bool {
        if self.disk.copy(pack).is_none_or(|copy| copy.condition() != Condition::Damaged) {
            return true;
        }
        let (catalog, holder) = (&self.cluster.catalog, self.me.node);
        _ = catalog.write(catalog.shard_of(&pack.0), Command::Withdraw { pack, holder }).await;
        let healed = self.clone().ensure_copy(pack).await;
        match &healed {
            Ok(()) => tracing::info!(%pack, "healed a pack"),
            Err(_) => self.inventory.heal_soon(pack),
        }
        healed.is_ok()
    }

    /// Makes sure that this node has a sound copy, and that the catalog hears of it.
    pub(super) async fn ensure_copy(self: Arc<Self>, pack: PackId) -> Result<(), WritePackError> {
        self.check(pack).await;
        if !self.disk.has_sound(pack) || self.is_overpruned(pack).await {
            let reassembled = self.clone().reassemble(pack).await;
            self.disk
                .write_pack(reassembled.map_err(|error| WritePackError::Failed(error.to_string()))?)
                .await?;
        }
        self.report_copy(pack);
        Ok(())
    }

    /// Rebuilds a pack record by record, from this disk and from other holders. So two copies that
    /// are damaged in different places still give a complete pack.
    pub(super) async fn reassemble(self: Arc<Self>, pack: PackId) -> Result<Pack> {
        let missing = || StoreError::Unavailable(format!("no holder has all of pack {pack}"));
        let manifest = self.manifest(pack).await?.ok_or_else(missing)?;
        let mut data = vec![0; manifest.len_bytes as usize];
        let mut place = |hash, record: bytes::Bytes| {
            let slot = manifest.slot(&hash).filter(|slot| slot.range().len() == record.len());
            if let Some(slot) = slot {
                data[slot.range()].copy_from_slice(&record);
            }
        };
        for kind in [RecordKind::Chunk, RecordKind::Node] {
            let mut absent = Vec::new();
            for slot in manifest.slots.iter().filter(|slot| slot.kind() == kind) {
                match self.disk.record(pack, kind, &slot.hash).await {
                    Some(record) => place(slot.hash, record),
                    None => absent.push(slot.hash),
                }
            }
            for hashes in absent.chunks(RECORDS_PER_FETCH) {
                let wanted = WantedRecords {
                    pack,
                    kind,
                    hashes: hashes.to_vec(),
                    mode: FetchMode::Direct,
                    preference: Preference::Ranked,
                };
                self.cluster.fetch(wanted, &mut place).await.map_err(|failure| match failure {
                    FetchFailure::Lost(_) => missing(),
                    FetchFailure::Failed(error) => error,
                })?;
            }
        }
        Pack::assemble(manifest, data.into()).map_err(|_| missing())
    }

    async fn manifest(&self, pack: PackId) -> Result<Option<PackManifest>> {
        if let Some(summary) = self.cluster.catalog.inspect(&[pack]).await?.first() {
            return Ok(self.listed_manifest(summary).await);
        }
        if let Some(copy) = self.disk.copy(pack) {
            return Ok(Some(copy.manifest.clone()));
        }
        Ok(self.cluster.manifest(pack).await)
    }
}
