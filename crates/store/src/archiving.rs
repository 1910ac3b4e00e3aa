//! Keeps the objects of reusable results after their jobs have expired, without listing them in the
//! catalog.
//!
//! The catalog lives in its replicas' memory, and has no room for a week of results. So the
//! collector marks the packs that are reachable from reusable results. When it later collects one,
//! it records the pack's holders in the key-value store, and they move the pack to their archives
//! instead of deleting it. A reuse hit asks them to restore the pack, which then joins the catalog
//! again like any newly reported pack.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use kiln_catalog::{Location, PackSummary};
use kiln_disk::{ArchiveUser, PackCopy};
use kiln_kv::{Key, KvEntry, Lookup};
use kiln_objects::cluster::ranked;
use kiln_types::{FIRST_OPERATOR, NodeId, NodeInfo, PackId};
use parking_lot::Mutex;
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{error::Elapsed, timeout},
};

use super::StoreNode;
use crate::wire::{Archive, Retire, Unarchive};

pub(super) const UNARCHIVES_AT_ONCE: usize = 8;
/// Packs that take longer to restore cause a reuse miss. Their restoration continues, for the
/// benefit of the next lookup.
const UNARCHIVE_WITHIN: Duration = Duration::from_secs(15);
const LOCATIONS_BYTES: usize = 1 << 20;
/// At this size the table is cleared. Its packs are then deleted and not archived, which only
/// causes reuse misses.
const MAX_CANDIDATES: usize = 200_000;

/// A draining node hands over this many archived packs, and then records where they are.
const HAND_OVER_STEP: usize = 256;
/// It gives up on the rest if its disk takes longer than this to give one.
const READ_WITHIN: Duration = Duration::from_secs(15);

/// The packs that have been taken out of the archive, and not reported since.
#[derive(Default)]
pub(super) struct RestoredPacks(pub Mutex<HashSet<PackId>>);

/// The copying of this node's archive to others, once a drain has asked for it.
#[derive(Default)]
pub(super) struct HandOver(Mutex<Option<JoinSet<Option<()>>>>);

impl HandOver {
    pub(super) fn reset(&self) {
        *self.0.lock() = None;
    }
}

/// The packs here that go to the archive if the catalog says that they have been collected.
#[derive(Default)]
pub(super) struct ArchiveCandidates(Mutex<HashMap<PackId, ArchiveUser>>);

impl ArchiveCandidates {
    fn add(&self, pack: PackId, user: ArchiveUser) {
        let mut packs = self.0.lock();
        if packs.len() >= MAX_CANDIDATES {
            packs.clear();
        }
        packs.insert(pack, user);
    }
}

fn location_key(pack: PackId) -> Key {
    Key(blake3::derive_key("kiln 2027-01 archived pack", &pack.0))
}

impl StoreNode {
    /// Runs on the collector. Records the holders of those of `collected` that are to be archived.
    pub(super) async fn note_archived(&self, collected: &[PackSummary]) {
        let Some(kv) = &self.kv else { return };
        let mut by_user = BTreeMap::<_, Vec<_>>::new();
        for PackSummary { location: Location { pack, holders }, reused_by, .. } in collected {
            let Some(user) = reused_by else { continue };
            let holders = Vec::from_iter(holders.iter().map(|holder| holder.node.id));
            let value = postcard::to_stdvec(&holders).expect("plain data always encodes").into();
            by_user.entry(user).or_default().push(KvEntry {
                key: location_key(*pack),
                id: 0,
                value,
            });
        }
        for (user, entries) in by_user {
            kv.put(user, entries).await;
        }
    }

    /// Runs on a holder that is told of collected packs. It removes nothing yet: it reports each
    /// pack, and acts on the catalog's reply.
    pub(super) fn on_retire(&self, Retire(packs): Retire) {
        for (pack, reused_by) in packs {
            if let Some(user) = reused_by {
                self.archive_candidates.add(pack, ArchiveUser::of(&user));
            }
            self.report_copy(pack);
        }
        // Writes may be waiting for their room.
        self.inventory.report_now();
    }

    /// Runs on a holder. Deletes or archives a copy that the catalog says has been collected.
    pub(super) fn dispose_of(&self, copy: Arc<PackCopy>) {
        let user = self.archive_candidates.0.lock().remove(&copy.manifest.id);
        self.inventory.retire(copy, user);
    }

    /// Runs on a holder. Makes its copies of `packs` sound, by restoring them from the archive or
    /// by checking those from before a restart. The work continues if the caller hangs up.
    pub(super) async fn on_unarchive(self: Arc<Self>, Unarchive(packs): Unarchive) {
        let restore = async move {
            let all = stream::iter(packs.clone()).map(|pack| self.clone().unarchive(pack));
            all.buffer_unordered(UNARCHIVES_AT_ONCE).count().await;
            // The caller may copy these packs at once. Until the catalog has heard that they are
            // restored, it would have such copies deleted.
            self.on_vouch(packs).await;
        };
        _ = tokio::spawn(restore).await;
    }

    async fn unarchive(self: Arc<Self>, pack: PackId) -> Option<()> {
        let (disk, _turn) = (self.disk.clone(), self.unarchiving.acquire().await);
        if disk.copy(pack).is_some() {
            let check = move || {
                if !disk.has_sound(pack) {
                    disk.check(pack);
                }
            };
            return spawn_blocking(check).await.ok();
        }
        self.check_open().ok()?;
        let (whole, user) = spawn_blocking(move || disk.read_archived(pack)).await.ok()??;
        // If the catalog refuses the pack all the same, it must return to the archive.
        self.archive_candidates.add(pack, user);
        self.restored.0.lock().insert(pack);
        let written = self.disk.write_pack(whole).await;
        written.inspect_err(|_| _ = self.restored.0.lock().remove(&pack)).ok()?;
        let disk = self.disk.clone();
        spawn_blocking(move || disk.remove_archived(pack)).await.ok()
    }

    /// Starts to copy this node's archive to others, and returns whether that has ended.
    pub(super) fn has_handed_over_archive(self: &Arc<Self>) -> bool {
        let mut hand_over = self.hand_over.0.lock();
        let task = hand_over.get_or_insert_with(|| {
            let (mut task, packs) = (JoinSet::new(), self.disk.archived_ids());
            if !packs.is_empty() {
                task.spawn_on(
                    self.clone().hand_over_archive(packs),
                    &self.cluster.ordinary_runtime,
                );
            }
            task
        });
        task.try_join_next();
        task.is_empty()
    }

    /// An archive is a cache, so this ends at a step that moves nothing, and holds no drain up.
    async fn hand_over_archive(self: Arc<Self>, packs: Vec<PackId>) -> Option<()> {
        let kv = self.kv.as_ref()?;
        for step in packs.chunks(HAND_OVER_STEP) {
            let mut up = self.cluster.catalog.keepers().await.ok()?;
            up.retain(|it| it.node.id != self.me.node.id);
            let sends = Vec::from_iter(step.iter().map(|&pack| self.hand_over_pack(pack, &up)));
            let sent = stream::iter(sends).buffer_unordered(UNARCHIVES_AT_ONCE);
            let entries =
                Vec::from_iter(sent.try_collect::<Vec<_>>().await.ok()?.into_iter().flatten());
            entries.first()?;
            kv.put_with_retries(FIRST_OPERATOR, entries).await;
        }
        Some(())
    }

    /// Returns the entry that says where the pack now is, if some node has taken it.
    async fn hand_over_pack(
        &self,
        pack: PackId,
        up: &[NodeInfo],
    ) -> Result<Option<KvEntry>, Elapsed> {
        let disk = self.disk.clone();
        let read = timeout(READ_WITHIN, spawn_blocking(move || disk.read_archived(pack))).await?;
        let Ok(Some((whole, user))) = read else { return Ok(None) };
        // The pack's other holder may be draining too, and should choose another node.
        let mut seed = pack;
        seed.0.iter_mut().zip(self.id_start).for_each(|(byte, own)| *byte ^= own);
        let targets =
            ranked(seed, up).into_iter().filter(|it| !self.cluster.is_suspect(it.node.address));
        let request = Archive(whole, user);
        for target in Vec::from_iter(targets.take(3)) {
            if self.cluster.call(target.node.address, &request).await.unwrap_or(false) {
                let value = postcard::to_stdvec(&vec![target.node.id]);
                let (key, value) =
                    (location_key(pack), value.expect("plain data always encodes").into());
                let id = u64::from(u32::from_le_bytes(self.id_start)) + 1;
                return Ok(Some(KvEntry { key, id, value }));
            }
        }
        Ok(None)
    }

    /// Takes a pack of a draining node's archive. Returns whether there was room.
    pub(super) async fn on_archive(self: Arc<Self>, Archive(pack, user): Archive) -> bool {
        let disk = self.disk.clone();
        self.check_open().is_ok()
            && spawn_blocking(move || disk.add_archived(&pack, user)).await.unwrap_or(false)
    }

    /// Asks every node in `up` that may have one of `packs` to make its copy sound.
    pub(super) async fn request_unarchive(&self, packs: &[PackId], up: &[NodeInfo]) {
        let up = HashMap::<_, _>::from_iter(up.iter().map(|info| (info.node.id, info.node)));
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for (&pack, mut holders) in packs.iter().zip(self.archive_holders(packs).await) {
            holders.extend(self.cluster.holders(pack).iter().map(|holder| holder.id));
            holders.sort();
            holders.dedup();
            for holder in holders.iter().filter_map(|id| up.get(id)) {
                self.cluster.learn(pack, [*holder]);
                by_holder.entry(holder.address).or_default().push(pack);
            }
        }
        let ask = async |(holder, packs)| {
            _ = timeout(UNARCHIVE_WITHIN, self.cluster.call(holder, &Unarchive(packs))).await;
        };
        join_all(Vec::from_iter(by_holder.into_iter().map(ask))).await;
    }

    async fn archive_holders(&self, packs: &[PackId]) -> Vec<Vec<NodeId>> {
        let Some(kv) = &self.kv else { return vec![Vec::new(); packs.len()] };
        let decode = |lookup| match lookup {
            Lookup::Found(values) => {
                let lists = values.iter().filter_map(|it| postcard::from_bytes::<Vec<_>>(it).ok());
                lists.flatten().collect()
            }
            Lookup::Missing | Lookup::Deferred => Vec::new(),
        };
        let mut holders = Vec::new();
        for batch in packs.chunks(1_000) {
            let keys = Vec::from_iter(batch.iter().copied().map(location_key));
            let lookups = kv.get(FIRST_OPERATOR, &keys, LOCATIONS_BYTES).await;
            holders.extend(lookups.into_iter().map(decode));
        }
        holders
    }
}
