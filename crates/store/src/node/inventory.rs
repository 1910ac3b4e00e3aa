//! Keeps this node's copies sound, and the catalog told of them.
//!
//! Every holder reports its own copies, under its incarnation. So after a restart none of them
//! counts until the first scrub has read it and reported it again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use kiln_catalog::{Added, Command};
use kiln_format::{Manifest, Pack, RecordKind};
use kiln_types::PackId;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::Node;
use crate::{
    StoreError,
    cluster::{Gone, Preference, Wanted, facts},
    disk::{Condition, Event},
    error::Result,
    wire::{KeepError, Manner},
};

/// Scrubs after the first are held to this, to leave the disk to builds.
const SCRUB_BYTES_PER_S: f64 = 50e6;
const MENDS_AT_ONCE: usize = 4;
const GATHER_RECORDS: usize = 32;

/// Work for one task, with at most one item for a pack.
struct Worklist<T> {
    items: Mutex<BTreeMap<PackId, T>>,
    added: Notify,
    /// Cuts the delay short.
    hurried: Notify,
}

impl<T> Default for Worklist<T> {
    fn default() -> Self {
        Self { items: Mutex::default(), added: Notify::new(), hurried: Notify::new() }
    }
}

impl<T> Worklist<T> {
    async fn take_after(&self, delay: Duration) -> BTreeMap<PackId, T> {
        self.added.notified().await;
        _ = timeout(delay, self.hurried.notified()).await;
        std::mem::take(&mut *self.items.lock())
    }
}

#[derive(Default)]
pub(super) struct Inventory {
    unreported: Worklist<Added>,
    damaged: Worklist<()>,
    scrub_wanted: Notify,
    /// Held while telling the catalog of copies, so that no report crosses a release.
    pub telling: tokio::sync::Mutex<()>,
}

impl Inventory {
    /// Adds to the next batch for the catalog.
    pub fn report_soon(&self, mut added: Added) {
        let mut unreported = self.unreported.items.lock();
        if let Some(Added { holders, names, .. }) = unreported.remove(&added.facts.id) {
            added.holders.retain(|holder| !holders.contains(holder));
            added.holders.extend(holders);
            added.names.retain(|name| !names.contains(name));
            added.names.extend(names);
        }
        unreported.insert(added.facts.id, added);
        self.unreported.added.notify_one();
    }

    /// Sends the next batch without waiting for more to gather.
    pub fn hurry(&self) {
        self.unreported.hurried.notify_one();
    }

    pub fn scrub_soon(&self) {
        self.scrub_wanted.notify_one();
    }

    fn mend_soon(&self, pack: PackId) {
        self.damaged.items.lock().insert(pack, ());
        self.damaged.added.notify_one();
    }
}

impl Node {
    pub(super) async fn keep_inventory(
        self: Arc<Self>,
        mut events: mpsc::UnboundedReceiver<Event>,
    ) {
        let listen = async {
            while let Some(event) = events.recv().await {
                match event {
                    Event::Kept(pack) => self.report_copy(pack),
                    Event::Disturbed => self.inventory.scrub_soon(),
                    Event::Damaged(pack) => {
                        self.inventory.mend_soon(pack);
                        // Damage seldom comes alone.
                        self.inventory.scrub_soon();
                    }
                }
            }
        };
        tokio::join!(listen, self.report_forever(), self.scrub_forever(), self.mend_forever());
    }

    /// Even a copy that does not count is reported, to learn whether the pack has been collected.
    pub(super) fn report_copy(&self, pack: PackId) {
        let Some(copy) = self.disk.copy(pack) else { return };
        let holders = vec![self.me.node];
        self.inventory.report_soon(Added {
            facts: facts(&copy.manifest),
            holders,
            names: Vec::new(),
        });
    }

    async fn report_forever(&self) {
        loop {
            let batch =
                self.inventory.unreported.take_after(self.cluster.tuning.report_delay()).await;
            let _telling = self.inventory.telling.lock().await;
            self.withdraw_if_failed(batch.keys().copied().collect()).await;
            let vouch = |mut added: Added| {
                let is_sound = self.disk.has_sound(added.facts.id);
                added.holders.retain(|&holder| is_sound || holder != self.me.node);
                added
            };
            match self.cluster.catalog.add(batch.values().cloned().map(vouch).collect()).await {
                Ok(collected) if collected.is_empty() => {}
                Ok(collected) => {
                    let disk = self.disk.clone();
                    _ = spawn_blocking(move || {
                        collected.into_iter().for_each(|it| disk.remove(it))
                    })
                    .await;
                }
                Err(_) => batch.into_values().for_each(|added| self.inventory.report_soon(added)),
            }
        }
    }

    async fn scrub_forever(&self) {
        let pause = Duration::from_millis(self.cluster.tuning.scrub_pause_ms);
        let mut seconds_per_byte = 0.0;
        loop {
            for pack in self.disk.pack_ids() {
                let read_bytes = self.check(pack).await;
                self.report_copy(pack);
                if seconds_per_byte > 0.0 {
                    sleep(Duration::from_secs_f64(read_bytes as f64 * seconds_per_byte)).await;
                }
            }
            seconds_per_byte = 1.0 / SCRUB_BYTES_PER_S;
            _ = timeout(pause, self.inventory.scrub_wanted.notified()).await;
            let disk = self.disk.clone();
            _ = spawn_blocking(move || disk.read_unread()).await;
        }
    }

    async fn check(&self, pack: PackId) -> u64 {
        let disk = self.disk.clone();
        spawn_blocking(move || disk.check(pack)).await.unwrap_or(0)
    }

    async fn mend_forever(self: &Arc<Self>) {
        let mut delay = Duration::ZERO;
        loop {
            let damaged = self.inventory.damaged.take_after(delay).await;
            let mends = stream::iter(damaged.into_keys()).map(|pack| self.mend(pack));
            let failures =
                mends.buffer_unordered(MENDS_AT_ONCE).filter(|it| std::future::ready(!it));
            let has_failed = failures.count().await > 0;
            delay = if has_failed { self.cluster.tuning.repair_delay() } else { Duration::ZERO };
        }
    }

    /// Returns whether nothing more need be done.
    async fn mend(self: &Arc<Self>, pack: PackId) -> bool {
        if self.disk.copy(pack).is_none_or(|copy| copy.condition() != Condition::Damaged) {
            return true;
        }
        let (catalog, holder) = (&self.cluster.catalog, self.me.node);
        _ = catalog.write(catalog.shard_of(&pack.0), Command::Withdraw { pack, holder }).await;
        let mended = self.clone().obtain(pack).await;
        match &mended {
            Ok(()) => tracing::info!(%pack, "mended a pack"),
            Err(_) => self.inventory.mend_soon(pack),
        }
        mended.is_ok()
    }

    /// Makes sure that this node has a sound copy, and that the catalog hears of it.
    pub(super) async fn obtain(self: Arc<Self>, pack: PackId) -> Result<(), KeepError> {
        self.check(pack).await;
        if !self.disk.has_sound(pack) {
            let gathered = self.clone().gather(pack).await;
            self.disk.keep(gathered.map_err(|error| KeepError::Failed(error.to_string()))?).await?;
        }
        self.report_copy(pack);
        Ok(())
    }

    /// Puts a pack together record by record, so two copies with different damage make a whole one.
    pub(super) async fn gather(self: Arc<Self>, pack: PackId) -> Result<Pack> {
        let missing = || StoreError::Unavailable(format!("no holder has all of pack {pack}"));
        let manifest = self.manifest(pack).await?.ok_or_else(missing)?;
        let mut data = vec![0; manifest.len_bytes as usize];
        let mut place = |hash, record: bytes::Bytes| {
            let slot = manifest.slot(&hash).filter(|slot| slot.range().len() == record.len());
            slot.inspect(|slot| data[slot.range()].copy_from_slice(&record));
        };
        for kind in [RecordKind::Chunk, RecordKind::Node] {
            let mut absent = Vec::new();
            for slot in manifest.slots.iter().filter(|slot| slot.kind() == kind) {
                match self.disk.record(pack, kind, &slot.hash).await {
                    Some(record) => place(slot.hash, record),
                    None => absent.push(slot.hash),
                }
            }
            for hashes in absent.chunks(GATHER_RECORDS) {
                let wanted = Wanted {
                    pack,
                    kind,
                    hashes: hashes.to_vec(),
                    manner: Manner::Direct,
                    preference: Preference::Ranked,
                };
                self.cluster.fetch(wanted, &mut place).await.map_err(|gone| match gone {
                    Gone::Lost => missing(),
                    Gone::Failed(error) => error,
                })?;
            }
        }
        let whole = Pack { manifest, data: data.into() };
        whole.verify().map(|()| whole).map_err(|_| missing())
    }

    async fn manifest(&self, pack: PackId) -> Result<Option<Manifest>> {
        if let Some(copy) = self.disk.copy(pack) {
            return Ok(Some(copy.manifest.clone()));
        }
        self.cluster.look_up(pack).await?;
        Ok(self.cluster.describe(pack, 1).await.map(|(manifest, _)| manifest))
    }
}
