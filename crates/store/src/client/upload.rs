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
use kiln_catalog::{Added, Command, Location, Pin, Query};
use kiln_format::{Chunk, Link, Manifest, Pack};
use kiln_types::{Home, PackId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    COPIES,
    layout::{Layout, Scattered},
    source::{Batch, Mark, Step},
};
use crate::{
    StoreError,
    cluster::{Cluster, Goal, Held, Shipment, facts},
    error::Result,
};

/// An upload that nobody pins or uses is kept for this long.
const PINNED_MS: u64 = 24 * 3_600_000;

const ROSTER_REFRESH: Duration = Duration::from_secs(3);
const COPIES_POLL: Duration = Duration::from_millis(250);
const MIN_RENEWAL: Duration = Duration::from_millis(300);

/// A batch, and the manifests of stored packs that may have its chunks.
pub(super) type Matched = (Batch<Chunk>, Vec<Arc<Manifest>>);

type Reuse = BoxFuture<'static, Result<Option<Arc<Manifest>>>>;

pub(super) struct Upload {
    cluster: Arc<Cluster>,
    pub seed: PackId,
    layout: Mutex<Arc<Layout>>,
    scattered: Mutex<Scattered>,
    /// Stored packs that are being asked about. Batches that overlap one share the answer.
    asking: Mutex<BTreeMap<PackId, WeakShared<Reuse>>>,
    /// Every pack that the object may refer to. All are in the catalog.
    used: Mutex<BTreeSet<PackId>>,
    reused: Mutex<BTreeSet<PackId>>,
    /// A quick holder may report one of these, and start its hold, long before the rest have it.
    shipping: Mutex<BTreeSet<PackId>>,
}

impl Upload {
    pub async fn start(cluster: Arc<Cluster>) -> Result<Arc<Self>> {
        let mut seed = PackId([0; 16]);
        rand::fill(&mut seed.0[..12]);
        let layout = Mutex::new(Arc::new(Layout::new(seed, cluster.catalog.roster().await?)));
        let (scattered, asking, used, reused, shipping) = Default::default();
        Ok(Arc::new(Self { cluster, seed, layout, scattered, asking, used, reused, shipping }))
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
        let unfound = self.cluster.hold_hinted(handles.keys().copied().collect()).await?;
        if let Some(&handle) = unfound.first().and_then(|pack| handles.get(pack)) {
            return Err(StoreError::Lost { handle });
        }
        self.used.lock().extend(handles.keys());
        self.reused.lock().extend(handles.keys());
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
        self.used.lock().insert(pack);
        self.reused.lock().insert(pack);
        Ok(Some(Arc::new(manifest)))
    }

    /// Returns the pack's size.
    pub async fn ship(self: Arc<Self>, pack: Pack, offset_bytes: u64) -> Result<u64> {
        let (layout, facts, len_bytes) =
            (self.layout.lock().clone(), facts(&pack.manifest), pack.data.len());
        let (id, goal) = (facts.id, Goal { least: layout.least, is_patient: true });
        self.shipping.lock().insert(id);
        let targets = layout.targets(&pack, offset_bytes, &mut self.scattered.lock());
        let holders = Shipment::new(&self.cluster, None, pack, goal).run(targets).await?;
        if !self
            .cluster
            .catalog
            .add(vec![Added { facts, holders, names: Vec::new() }])
            .await?
            .is_empty()
        {
            return Err(collected());
        }
        self.used.lock().insert(id);
        self.shipping.lock().remove(&id);
        Ok(len_bytes as u64)
    }

    /// Follows the roster and renews the holds, until that fails.
    pub async fn stay_current(&self) -> StoreError {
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
        let shipping = self.shipping.lock().clone();
        let all = self.used.lock().union(&shipping).copied().collect();
        let Held { missing, valid } = self.cluster.catalog.hold(all).await?;
        missing.iter().all(|pack| shipping.contains(pack)).then_some(valid).ok_or_else(collected)
    }

    /// Waits until every pack has enough copies that count now. The holder of an early one may have
    /// lost its disk since it gave its receipt.
    pub async fn await_copies(&self) -> Result<()> {
        let catalog = &self.cluster.catalog;
        let deadline = Instant::now() + self.cluster.tuning.patience();
        let mut doubtful: Vec<_> = self.used.lock().iter().copied().collect();
        loop {
            let (found, roster) = futures::try_join!(catalog.inspect(&doubtful), catalog.roster())?;
            let layout = Layout::new(self.seed, roster);
            let is_short = |location: &Location| {
                let sound = location.holders.iter().filter(|holder| holder.sound);
                !layout.is_durable(&Vec::from_iter(sound.map(|holder| holder.node)))
            };
            let short = found.into_iter().map(|scanned| scanned.location).filter(is_short);
            doubtful = short.map(|location| location.pack).collect();
            if doubtful.is_empty() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(StoreError::unavailable(
                    "nodes that held part of the upload have gone",
                ));
            }
            sleep(COPIES_POLL).await;
        }
    }

    /// Pins the object and makes it findable, now that all of it is durable.
    pub async fn commit(&self, root: Link) -> Result<()> {
        let (handle, catalog) = (root.handle(), &self.cluster.catalog);
        let pin = Pin { handle, left_ms: Some(PINNED_MS), packs: Vec::new() };
        let reused = self.reused.lock().iter().copied().collect();
        let (earlier, ..) = futures::try_join!(
            self.cluster.search(Query::Named(handle)),
            self.hold(),
            catalog.write(catalog.shard_of(&handle.hash), Command::Pin { pin, user: None }),
            catalog.raise(reused, COPIES),
        )?;
        if !catalog.name(vec![(handle, root.pack)]).await?.is_empty() {
            return Err(collected());
        }
        // An earlier copy may be partly lost, and this one is known to be whole.
        for pack in earlier.into_iter().filter(|&pack| pack != root.pack) {
            catalog.write(catalog.shard_of(&pack.0), Command::Supersede { handle, pack }).await?;
        }
        Ok(())
    }
}

fn collected() -> StoreError {
    StoreError::unavailable("the upload stalled for so long that part of it was collected")
}
