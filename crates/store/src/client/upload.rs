//! An upload's dealings with the cluster: the packs that it reuses and ships, and its holds on them.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared, try_join_all},
};
use kiln_catalog::{Command, Location, Pin, Query};
use kiln_format::{Chunk, Link, Manifest, Pack};
use kiln_types::{Home, PackId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    COPIES,
    layout::{Layout, Scattered},
    source::{Batch, Mark, Step},
};
use crate::{
    StoreError,
    cluster::{Cluster, Goal, Held, Shipment},
    error::Result,
    wire::{Commit, Flaw, Keep, UploadKey},
};

/// An upload that nobody pins or uses is kept for this long.
const PINNED_MS: u64 = 24 * 3_600_000;

const ROSTER_REFRESH: Duration = Duration::from_secs(3);
const MIN_POLL: Duration = Duration::from_millis(2);
const MAX_POLL: Duration = Duration::from_millis(250);
const DESCRIBES_AT_ONCE: usize = 256;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const COMMIT_TIMEOUT_PER_PACK: Duration = Duration::from_millis(5);
const MIN_COMMIT_TRIES: usize = 3;
const MIN_RENEWAL: Duration = Duration::from_millis(300);

/// A batch, and the manifests of stored packs that may have its chunks.
pub(super) type Matched = (Batch<Chunk>, Vec<Arc<Manifest>>);

type Reuse = BoxFuture<'static, Result<Option<Arc<Manifest>>>>;

pub(super) struct Upload {
    cluster: Arc<Cluster>,
    key: UploadKey,
    pub seed: PackId,
    layout: Mutex<Arc<Layout>>,
    scattered: Mutex<Scattered>,
    /// Stored packs that are being asked about. Batches that overlap one share the answer.
    asking: Mutex<BTreeMap<PackId, WeakShared<Reuse>>>,
    /// Every pack that the object may refer to, with how many receipts this upload has for it.
    used: Mutex<BTreeMap<PackId, usize>>,
    /// Those of them that no holder is yet known to have reported. They are held too: a quick
    /// holder may report one, and start its hold, long before the rest have it.
    unreported: Mutex<BTreeSet<PackId>>,
}

impl Upload {
    pub async fn start(cluster: Arc<Cluster>) -> Result<Arc<Self>> {
        let key = UploadKey::random();
        let seed = key.seed();
        let layout = Mutex::new(Arc::new(Layout::new(seed, cluster.catalog.roster().await?)));
        let (scattered, asking, used, unreported) = Default::default();
        Ok(Arc::new(Self { cluster, key, seed, layout, scattered, asking, used, unreported }))
    }

    /// The catalog knows only a few chunks of each pack. One hit is enough to learn the rest.
    pub async fn find_stored(self: Arc<Self>, batch: Batch<Chunk>) -> Result<Matched> {
        self.hold_stored(&batch).await?;
        let hook = |step: &Step<Chunk>| {
            if let Step::Chunk(chunk) = step { Some(chunk.hook()) } else { None }
        };
        let query = Query::Hooked(batch.iter().filter_map(hook).collect());
        let packs = self.cluster.search(query).await?.into_iter();
        let asks: Vec<_> = packs.map(|pack| self.ask_once(pack)).collect();
        Ok((batch, try_join_all(asks).await?.into_iter().flatten().collect()))
    }

    /// Holds the objects that the batch includes whole.
    async fn hold_stored(&self, batch: &Batch<Chunk>) -> Result<()> {
        let mut handles = BTreeMap::new();
        for step in batch {
            if let Step::Mark(Mark::Stored { object, .. }) = step
                && let Home::Pack { pack, holders } = &object.home
            {
                self.cluster.learn(*pack, holders.iter().copied());
                handles.insert(*pack, object.handle);
            }
        }
        let held = self.cluster.catalog.hold(handles.keys().copied().collect()).await?;
        for batch in held.missing.chunks(DESCRIBES_AT_ONCE) {
            let find = async |pack: &PackId| match self.cluster.describe(*pack, 1).await {
                None => {
                    handles.get(pack).map_or(Ok(()), |&handle| Err(StoreError::Lost { handle }))
                }
                Some(_) => Ok(()),
            };
            try_join_all(batch.iter().map(find)).await?;
        }
        self.unreported.lock().extend(held.missing);
        self.used.lock().extend(handles.keys().map(|&pack| (pack, 0)));
        Ok(())
    }

    fn ask_once(self: &Arc<Self>, pack: PackId) -> Shared<Reuse> {
        let mut asking = self.asking.lock();
        asking.retain(|_, ask| ask.upgrade().is_some());
        asking.get(&pack).and_then(WeakShared::upgrade).unwrap_or_else(|| {
            let ask = self.clone().reuse(pack).boxed().shared();
            asking.extend(ask.downgrade().map(|weak| (pack, weak)));
            ask
        })
    }

    /// A pack is reused only if it is held, and enough holders say now that they have it.
    async fn reuse(self: Arc<Self>, pack: PackId) -> Result<Option<Arc<Manifest>>> {
        let layout = self.layout.lock().clone();
        let described = self.cluster.describe(pack, COPIES.into()).await;
        let Some((manifest, _)) = described.filter(|(_, it)| layout.is_durable(it)) else {
            return Ok(None);
        };
        // Held last, or retries in a full cluster would keep their own half-stored packs alive.
        if !self.cluster.catalog.hold(vec![pack]).await?.missing.is_empty() {
            return Ok(None);
        }
        self.used.lock().entry(pack).or_default();
        Ok(Some(Arc::new(manifest)))
    }

    /// Returns the pack's size.
    pub async fn ship(self: Arc<Self>, pack: Pack, offset_bytes: u64) -> Result<u64> {
        let (layout, id, len_bytes) =
            (self.layout.lock().clone(), pack.manifest.id, pack.data.len());
        self.unreported.lock().insert(id);
        self.used.lock().insert(id, 0);
        let targets = layout.targets(&pack, offset_bytes, &mut self.scattered.lock());
        let goal = Goal { least: layout.least, is_patient: true };
        let request = Keep { pack, key: Some(self.key) };
        let holders = Shipment::new(&self.cluster, None, request, goal).run(targets).await?;
        self.used.lock().insert(id, holders.len());
        Ok(len_bytes as u64)
    }

    /// Follows the roster and renews the holds, until that fails.
    pub async fn stay_current(self: Arc<Self>) -> StoreError {
        tokio::select! {
            Err(error) = self.renew_holds() => error,
            Err(error) = self.follow_roster() => error,
        }
    }

    async fn follow_roster(&self) -> Result<Infallible> {
        loop {
            sleep(ROSTER_REFRESH).await;
            let roster = self.cluster.catalog.roster().await?;
            *self.layout.lock() = Arc::new(Layout::new(self.seed, roster));
        }
    }

    async fn renew_holds(&self) -> Result<Infallible> {
        let mut pause = MIN_RENEWAL;
        loop {
            sleep(pause).await;
            pause = self.hold().await?.map_or(pause, |valid| MIN_RENEWAL.max(valid / 3));
        }
    }

    /// Returns how long the holds last, if the catalog has said.
    async fn hold(&self) -> Result<Option<Duration>> {
        let all = Vec::from_iter(self.used.lock().keys().copied());
        let Held { missing, valid } = self.cluster.catalog.hold(all.clone()).await?;
        let (missing, mut unreported) = (BTreeSet::from_iter(missing), self.unreported.lock());
        all.iter().filter(|pack| !missing.contains(pack)).for_each(|it| _ = unreported.remove(it));
        missing.is_subset(&unreported).then_some(valid).ok_or_else(collected)
    }

    /// Waits until every pack has enough copies that count now. The last have only just been
    /// reported, and the holder of an early one may have lost its disk since it gave its receipt.
    ///
    /// For half a second it also waits to see every holder listed, which placement goes by.
    async fn await_copies(&self, deadline: Instant) -> Result<()> {
        let (mut doubtful, mut pause) = (self.used.lock().clone(), MIN_POLL);
        loop {
            let packs = Vec::from_iter(doubtful.keys().copied());
            let found = self.cluster.catalog.inspect(&packs).await?;
            let layout = self.layout.lock().clone();
            for Location { pack, holders } in found.into_iter().map(|it| it.location) {
                let sound = holders.iter().filter(|it| it.sound).map(|it| it.node);
                let is_listed = doubtful.get(&pack).is_none_or(|&count| holders.len() >= count);
                if layout.is_durable(&Vec::from_iter(sound)) && (is_listed || pause == MAX_POLL) {
                    doubtful.remove(&pack);
                }
            }
            if doubtful.is_empty() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(StoreError::unavailable(
                    "nodes that held part of the upload have gone",
                ));
            }
            sleep(pause).await;
            pause = (pause * 3 / 2).min(MAX_POLL);
        }
    }

    /// Has a node check the object and make it findable, and pins it.
    pub async fn commit(&self, root: Link) -> Result<()> {
        let (handle, catalog) = (root.handle(), &self.cluster.catalog);
        let deadline = Instant::now() + self.cluster.tuning.patience();
        self.await_copies(deadline).await?;
        let pin = Pin { handle, left_ms: Some(PINNED_MS), packs: Vec::new() };
        let pin = catalog.write(catalog.shard_of(&handle.hash), Command::Pin { pin, user: None });
        futures::try_join!(pin, self.ask_to_name(Commit { handle, pack: root.pack }, deadline))?;
        // However long the pin took, a hold taken after it leaves no gap.
        catalog.hold(vec![root.pack]).await?.missing.is_empty().then_some(()).ok_or_else(collected)
    }

    /// Any node will do. One that takes too long may be cut off from the catalog.
    async fn ask_to_name(&self, request: Commit, deadline: Instant) -> Result<()> {
        let mut limit = COMMIT_TIMEOUT + COMMIT_TIMEOUT_PER_PACK * self.used.lock().len() as u32;
        let mut tries = 0;
        loop {
            let node = self
                .layout
                .lock()
                .any_node(tries)
                .ok_or_else(|| StoreError::unavailable("no node is up"))?;
            let reason = match timeout(limit, self.cluster.network.call(node, &request)).await {
                Ok(Ok(Ok(()))) => return Ok(()),
                Ok(Ok(Err(flaw @ (Flaw::FalseLink(_) | Flaw::TooLarge)))) => {
                    return Err(StoreError::Invalid(format!("the upload was refused: {flaw}")));
                }
                Ok(Ok(Err(flaw))) => flaw.to_string(),
                Ok(Err(error)) => error.to_string(),
                Err(_) => {
                    limit *= 2;
                    "no node could check the upload in time".into()
                }
            };
            tries += 1;
            if Instant::now() >= deadline && tries >= MIN_COMMIT_TRIES {
                return Err(StoreError::Unavailable(reason));
            }
            sleep(MAX_POLL).await;
        }
    }
}

fn collected() -> StoreError {
    StoreError::unavailable("the upload stalled for so long that part of it was collected")
}
