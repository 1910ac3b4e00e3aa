//! Tracks the packs that one upload reuses and ships, keeps them held, and commits the object.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, Shared, WeakShared, try_join_all},
};
use kiln_catalog::{Location, PackPart, Query};
use kiln_format::{Chunk, Fingerprints, Hash, Link, Pack, UploadKey};
use kiln_types::{Home, NodeRef, PackId, RecordSet};
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};

use super::{
    COPIES,
    layout::{Scattered, SmallUploads, UploadLayout},
    source::{Boundary, UploadBatch, UploadStep},
    verify_links,
};
use crate::{
    StoreError,
    cluster::{Cluster, CopyGoal, HoldOutcome, Shipment},
    error::Result,
    wire::{CommitUpload, GetFingerprints, PinLabel, WritePack},
};

/// An upload that nobody pins or uses is kept for this long.
const PINNED_MS: u64 = 24 * 3_600_000;

const ROSTER_REFRESH: Duration = Duration::from_secs(3);
const MIN_POLL: Duration = Duration::from_millis(2);
const MAX_POLL: Duration = Duration::from_millis(250);
const DESCRIBES_AT_ONCE: usize = 256;
/// If a stored copy is not found to be whole within this time, the upload makes its own.
const STORED_COPY_WAIT: Duration = Duration::from_secs(1);
const MIN_RENEWAL: Duration = Duration::from_millis(300);

/// A batch, and the fingerprints of stored packs that may have its chunks.
pub(super) type Matched = (UploadBatch<Chunk>, Vec<Arc<Fingerprints>>);

type Reuse = BoxFuture<'static, Result<Option<Arc<Fingerprints>>>>;

pub(super) struct Upload {
    cluster: Arc<Cluster>,
    pub key: UploadKey,
    seed: PackId,
    /// It is set before any pack is reused or shipped.
    layout: OnceCell<Mutex<Arc<UploadLayout>>>,
    scattered: Mutex<Scattered>,
    small_uploads: Arc<SmallUploads>,
    /// Stored packs that are being asked about. Batches that overlap one share the answer.
    asking: Mutex<BTreeMap<PackId, WeakShared<Reuse>>>,
    /// Every pack that the object may refer to, with the nodes that gave this upload a receipt for it.
    used: Mutex<BTreeMap<PackId, Vec<NodeRef>>>,
    /// Those of them that this upload wrote, each with one of its records.
    own: Mutex<BTreeMap<PackId, Option<Hash>>>,
    /// The records of other writers' packs that the object links to so far.
    reused: Mutex<BTreeMap<PackId, RecordSet>>,
    /// Records of stored packs that have been pruned or may be soon, so that the object must not
    /// link to them.
    unlinkable: Mutex<BTreeMap<PackId, RecordSet>>,
    /// The used packs that are not known to be in the catalog yet. They are held too, because a
    /// fast holder may report one, and so start its hold, long before the other holders have it.
    unreported: Mutex<BTreeSet<PackId>>,
}

impl Upload {
    /// Call [`Self::find_stored`] or [`Self::learn_roster`] first.
    pub fn new(cluster: Arc<Cluster>, small_uploads: Arc<SmallUploads>) -> Arc<Self> {
        let key = UploadKey(rand::random());
        let seed = key.seed();
        Arc::new(Self {
            cluster,
            key,
            seed,
            layout: OnceCell::new(),
            scattered: Mutex::default(),
            small_uploads,
            asking: Mutex::default(),
            used: Mutex::default(),
            own: Mutex::default(),
            reused: Mutex::default(),
            unlinkable: Mutex::default(),
            unreported: Mutex::default(),
        })
    }

    pub async fn learn_roster(&self) -> Result<&Mutex<Arc<UploadLayout>>> {
        self.layout.get_or_try_init(|| self.fetch_layout().map_ok(Mutex::new)).await
    }

    async fn fetch_layout(&self) -> Result<Arc<UploadLayout>> {
        Ok(UploadLayout::new(self.seed, &self.cluster.catalog.roster().await?).into())
    }

    fn layout(&self) -> Arc<UploadLayout> {
        self.layout.get().expect("the roster has been learnt").lock().clone()
    }

    /// Finds stored packs that may have the batch's chunks. The catalog indexes only a few chunks
    /// of each pack, its hooks, but one match is enough to fetch the fingerprints of the rest.
    pub async fn find_stored(self: Arc<Self>, batch: UploadBatch<Chunk>) -> Result<Matched> {
        let hooked = |step: &UploadStep<Chunk>| match step {
            UploadStep::Chunk(chunk) => Some((chunk.hook(), chunk.hash())),
            UploadStep::Boundary(_) => None,
        };
        let hashes = BTreeMap::from_iter(batch.iter().filter_map(hooked));
        let finding = self.cluster.catalog.hooked(hashes.keys().copied().collect());
        let (_, (), found) =
            tokio::try_join!(self.learn_roster(), self.hold_stored(&batch), finding)?;
        let ask = |(hook, location): &(u64, Location)| {
            Some(self.ask_once(self.cluster.learn_location(location), *hashes.get(hook)?))
        };
        let asks = Vec::from_iter(found.iter().filter_map(ask));
        Ok((batch, try_join_all(asks).await?.into_iter().flatten().collect()))
    }

    /// Holds the objects that the batch includes whole.
    async fn hold_stored(&self, batch: &UploadBatch<Chunk>) -> Result<()> {
        let mut handles = BTreeMap::new();
        for step in batch {
            if let UploadStep::Boundary(Boundary::Stored { object, .. }) = step
                && let Home::Pack { pack, holders } = &object.home
            {
                self.cluster.learn(*pack, holders.iter().copied());
                handles.insert(*pack, object.handle);
            }
        }
        let held = self.cluster.catalog.hold(handles.keys().copied().collect()).await?;
        for batch in held.missing.chunks(DESCRIBES_AT_ONCE) {
            let find = async |pack: &PackId| {
                let Some(&handle) = handles.get(pack) else { return Ok(()) };
                let found = self.cluster.fingerprints(*pack, handle.hash, 1).await;
                found.map(drop).ok_or(StoreError::Lost { handle })
            };
            try_join_all(batch.iter().map(find)).await?;
        }
        self.unreported.lock().extend(held.missing);
        self.used.lock().extend(handles.keys().map(|&pack| (pack, Vec::new())));
        Ok(())
    }

    fn ask_once(self: &Arc<Self>, pack: PackId, known_record: Hash) -> Shared<Reuse> {
        let mut asking = self.asking.lock();
        asking.retain(|_, ask| ask.upgrade().is_some());
        asking.get(&pack).and_then(WeakShared::upgrade).unwrap_or_else(|| {
            let ask = self.clone().reuse(pack, known_record).boxed().shared();
            asking.extend(ask.downgrade().map(|weak| (pack, weak)));
            ask
        })
    }

    /// A pack is reused only if it is held, and enough holders say now that they have it.
    async fn reuse(
        self: Arc<Self>,
        pack: PackId,
        known_record: Hash,
    ) -> Result<Option<Arc<Fingerprints>>> {
        let layout = self.layout();
        let (catalog, packs) = (&self.cluster.catalog, [pack]);
        let describe = self.cluster.fingerprints(pack, known_record, COPIES.into());
        let (described, listed) = futures::join!(describe, self.find_unlinkable(&packs));
        let Some((fingerprints, holders)) = described else { return Ok(None) };
        if !layout.is_durable(&holders) {
            return Ok(None);
        }
        // The hold comes last. Otherwise retries in a full cluster would keep their own half-stored
        // packs from being collected.
        if !catalog.hold(vec![pack]).await?.missing.is_empty() {
            return Ok(None);
        }
        self.used.lock().entry(pack).or_default();
        listed.map(|()| Some(Arc::new(fingerprints)))
    }

    /// Notes which records of these stored packs could be pruned before the holds are next renewed.
    async fn find_unlinkable(&self, packs: &[PackId]) -> Result<()> {
        let found = self.cluster.catalog.inspect(packs).await?;
        let unlinkable = found.iter().map(|it| (it.location.pack, it.dropped_or_condemned()));
        self.unlinkable.lock().extend(unlinkable.filter(|(_, records)| !records.is_empty()));
        Ok(())
    }

    /// The records that have been found since the last call, and that the object should not link to.
    pub fn take_unlinkable(&self) -> BTreeMap<PackId, RecordSet> {
        std::mem::take(&mut self.unlinkable.lock())
    }

    /// Has these records of stored packs held from the next renewal on.
    pub fn note_reused(&self, records: BTreeMap<PackId, RecordSet>) {
        let mut reused = self.reused.lock();
        for (pack, records) in records {
            let known = reused.entry(pack).or_default();
            *known = known.union(&records);
        }
    }

    /// What the object may need of a pack that it uses.
    fn part_of(&self, pack: PackId) -> PackPart {
        match self.own.lock().contains_key(&pack) {
            true => PackPart::All,
            false => PackPart::Records(self.reused.lock().get(&pack).cloned().unwrap_or_default()),
        }
    }

    /// Stores a pack on its holders, and returns its size.
    pub async fn ship(self: Arc<Self>, pack: Pack, offset_bytes: u64) -> Result<u64> {
        let (layout, id, len_bytes) = (self.layout(), pack.manifest.id, pack.data.len());
        self.own.lock().insert(id, pack.manifest.slots.first().map(|it| it.hash));
        self.unreported.lock().insert(id);
        self.used.lock().insert(id, Vec::new());
        let targets = match self.small_uploads.group_for(&pack, offset_bytes, &layout) {
            Some(group) => layout.targets_in_group(id, group),
            None => {
                layout.targets((id, len_bytes as u64), offset_bytes, &mut self.scattered.lock())
            }
        };
        let goal = CopyGoal {
            least: layout.least,
            durability: layout.durability.clone(),
            wanted: COPIES,
            waits_for_slow_nodes: true,
        };
        let request = WritePack { pack, key: Some(self.key) };
        let holders = Shipment::new(&self.cluster, None, request, goal).run(targets).await?;
        self.used.lock().insert(id, holders);
        Ok(len_bytes as u64)
    }

    /// Keeps the roster up to date and renews the holds. Returns only when one of those fails.
    pub async fn stay_current(self: Arc<Self>) -> StoreError {
        tokio::select! {
            Err(error) = self.renew_holds() => error,
            Err(error) = self.follow_roster() => error,
        }
    }

    async fn follow_roster(&self) -> Result<Infallible> {
        let current = self.learn_roster().await?;
        loop {
            sleep(ROSTER_REFRESH).await;
            let layout = self.fetch_layout().await?;
            *current.lock() = layout;
        }
    }

    async fn renew_holds(&self) -> Result<Infallible> {
        let mut pause = MIN_RENEWAL;
        loop {
            sleep(pause).await;
            pause = self.hold().await?.map_or(pause, |valid| MIN_RENEWAL.max(valid / 3));
            let mut stored = Vec::from_iter(self.used.lock().keys().copied());
            stored.retain(|pack| !self.own.lock().contains_key(pack));
            self.find_unlinkable(&stored).await?;
        }
    }

    /// Renews the holds on all used packs. Returns how long they last, if the catalog has said.
    pub async fn hold(&self) -> Result<Option<Duration>> {
        let all = Vec::from_iter(self.used.lock().keys().copied());
        let parts = all.iter().map(|&pack| (pack, self.part_of(pack))).collect();
        let HoldOutcome { missing, valid, .. } =
            self.cluster.catalog.hold_parts(None, parts).await?;
        let (missing, mut unreported) = (BTreeSet::from_iter(missing), self.unreported.lock());
        all.iter().filter(|pack| !missing.contains(pack)).for_each(|it| _ = unreported.remove(it));
        missing.is_subset(&unreported).then_some(valid).ok_or(StoreError::UploadStalled)
    }

    /// Waits until the catalog lists enough sound copies of every pack. The latest packs may not
    /// have been reported yet, and the holder of an early one may have lost its disk since it gave
    /// its receipt.
    ///
    /// For about half a second it also waits for every holder to be listed, because placement uses
    /// that list.
    pub async fn await_copies(&self, deadline: Instant) -> Result<()> {
        let (mut unconfirmed, mut pause) = (self.used.lock().clone(), MIN_POLL);
        loop {
            let packs = Vec::from_iter(unconfirmed.keys().copied());
            let found = self.cluster.catalog.inspect(&packs).await?;
            let layout = self.layout();
            let listed = BTreeSet::from_iter(found.iter().map(|it| it.location.pack));
            for Location { pack, holders } in found.into_iter().map(|it| it.location) {
                let sound =
                    Vec::from_iter(holders.iter().filter(|it| it.is_sound()).map(|it| it.node));
                let is_listed = unconfirmed.get(&pack).is_none_or(|it| holders.len() >= it.len());
                if layout.is_durable(&sound) && (is_listed || pause == MAX_POLL) {
                    unconfirmed.remove(&pack);
                }
            }
            if unconfirmed.is_empty() {
                return Ok(());
            }
            let unlisted = unconfirmed.iter().find(|(pack, _)| !listed.contains(pack));
            if let Some((&pack, holders)) = unlisted.filter(|_| pause == MAX_POLL)
                && self.has_left(pack, holders).await
            {
                return Err(StoreError::UploadStalled);
            }
            if Instant::now() >= deadline {
                // The catalog drops a pack whose holders are all still up only by collecting it.
                let was_collected = |(pack, holders): (&PackId, &Vec<NodeRef>)| {
                    !listed.contains(pack) && holders.iter().all(|&node| layout.is_up(node))
                };
                return Err(match unconfirmed.iter().any(was_collected) {
                    true => StoreError::UploadStalled,
                    false => {
                        StoreError::unavailable("nodes that held part of the upload have gone")
                    }
                });
            }
            sleep(pause).await;
            pause = (pause * 3 / 2).min(MAX_POLL);
        }
    }

    /// Whether each node that gave this upload a receipt for `pack` says that it no longer has it.
    /// That tells a pack that was collected from one that has not been reported yet.
    async fn has_left(&self, pack: PackId, holders: &[NodeRef]) -> bool {
        let Some(&Some(known_record)) = self.own.lock().get(&pack) else { return false };
        let request = GetFingerprints { pack, known_record };
        let asks = holders.iter().map(|it| self.cluster.call(it.address, &request));
        let Ok(Ok(answers)) = timeout(MAX_POLL, try_join_all(asks)).await else { return false };
        let layout = self.layout();
        !holders.is_empty()
            && answers.iter().all(Option::is_none)
            && holders.iter().all(|&node| layout.is_up(node))
    }

    /// Commits a copy of the object that the cluster has already, and returns its root. Returns
    /// `None` if there is none, or it will not do for any reason.
    pub async fn commit_stored(
        &self,
        root: Link,
        label: &PinLabel,
        patience: Duration,
    ) -> Result<Option<Link>> {
        let named = self.cluster.search(Query::Named(root.handle())).await?;
        let Some(root) = named.first().map(|&pack| Link { pack, ..root }) else { return Ok(None) };
        let committed = self.commit(root, label, patience.min(STORED_COPY_WAIT)).await;
        Ok(committed.ok().map(|()| root))
    }

    /// The node to ask on this try of a commit.
    pub fn any_node(&self, turn: usize) -> Option<SocketAddr> {
        self.layout().any_node(turn)
    }

    /// Has a node check the object, pin it and make it findable.
    pub async fn commit(&self, root: Link, label: &PinLabel, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        let catalog = &self.cluster.catalog;
        let version = catalog.version(catalog.shard_of(&root.handle().hash));
        // An error is met again below, and that of the copies says more.
        let ((), version) =
            tokio::try_join!(self.await_copies(deadline), version.map(|it| Ok(it.ok())))?;
        let request = |seen_version| CommitUpload {
            handle: root.handle(),
            pack: root.pack,
            pin: Some((PINNED_MS, seen_version)),
            label: label.clone(),
        };
        let (node_for, pack_count) = (|turn| self.any_node(turn), self.used.lock().len());
        let request = (root.handle(), version, request);
        let deadlines = verify_links::Deadlines { if_missing: deadline, otherwise: deadline };
        Ok(verify_links::call_to_pin(&self.cluster, node_for, request, pack_count, deadlines)
            .await?)
    }
}
