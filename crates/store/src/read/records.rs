//! Gets verified records from the nearest place, and fetches each once however many want it.

use std::{
    collections::{BTreeMap, HashMap},
    mem::take,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, channel::oneshot, future::Shared};
use kiln_format::{FormatError, Hash, Link, RecordKind};
use kiln_types::PackId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    StoreError,
    cluster::{Cluster, Gone, Preference, Wanted},
    disk::Disk,
    wire::{MAX_FETCH_RECORDS, Manner},
};

/// Small enough that a chunk moves quickly down a chain of peers.
const BATCH_BYTES: u64 = 512 << 10;

/// Small reads have turns of their own, so that they do not queue behind read-ahead.
const SMALL_BATCHES_AT_ONCE: usize = 64;

/// A batch that has taken this long is waiting on a fault, and must not hold up others.
const TURN: Duration = Duration::from_secs(2);

type Arrival = oneshot::Sender<Result<Bytes, Gone>>;
pub(crate) type Flight = Shared<oneshot::Receiver<Result<Bytes, Gone>>>;

/// Records that this node's attempts have written, and that are on no disk yet.
pub(crate) trait Unsaved: Send + Sync {
    fn record(&self, pack: PackId, hash: &Hash) -> Option<Bytes>;
}

pub(crate) struct Records {
    pub cluster: Arc<Cluster>,
    pub fetched_bytes: AtomicU64,
    /// A client has neither.
    local: Option<(Arc<Disk>, Arc<dyn Unsaved>)>,
    flights: Mutex<Flights>,
    small_turns: Semaphore,
    large_turns: Semaphore,
}

#[derive(Default)]
struct Flights {
    under_way: HashMap<(PackId, RecordKind, Hash), Flight>,
    /// Those of them that are in no batch yet.
    boarding: HashMap<(PackId, RecordKind), Vec<(Link, Arrival)>>,
}

impl Records {
    pub fn new(cluster: Arc<Cluster>, local: Option<(Arc<Disk>, Arc<dyn Unsaved>)>) -> Arc<Self> {
        let large_count = usize::from(cluster.tuning.large_fetches_at_once.max(1));
        let (fetched_bytes, flights) = Default::default();
        Arc::new(Self {
            cluster,
            fetched_bytes,
            local,
            flights,
            small_turns: Semaphore::new(SMALL_BATCHES_AT_ONCE),
            large_turns: Semaphore::new(large_count),
        })
    }

    pub fn has_disk(&self) -> bool {
        self.local.is_some()
    }

    pub async fn get(self: &Arc<Self>, links: &[Link]) -> Result<Vec<Bytes>, Gone> {
        let (mut records, mut missing) = (Vec::with_capacity(links.len()), Vec::new());
        for (index, link) in links.iter().enumerate() {
            let record = self.get_local(link).await.map(|it| admit(link, it)).transpose()?;
            missing.extend(record.is_none().then_some(index));
            records.push(record.unwrap_or_default());
        }
        let flights = self.launch(missing.iter().map(|&index| &links[index]));
        for (index, flight) in missing.into_iter().zip(flights) {
            let stopping = || Gone::Failed(StoreError::unavailable("this process is stopping"));
            records[index] = admit(&links[index], flight.await.map_err(|_| stopping())??)?;
        }
        Ok(records)
    }

    /// Whether a record seems to be on this node.
    pub fn has(&self, Link { pack, part, .. }: &Link) -> bool {
        self.local.as_ref().is_some_and(|(disk, unsaved)| {
            disk.has(*pack, &part.hash) || unsaved.record(*pack, &part.hash).is_some()
        })
    }

    /// Starts to bring chunks into the cache.
    pub fn warm(self: &Arc<Self>, links: impl Iterator<Item = Link>) -> Vec<Flight> {
        let Some((disk, _)) = &self.local else { return Vec::new() };
        let missing: Vec<_> = links.filter(|link| !disk.has(link.pack, &link.part.hash)).collect();
        self.launch(missing.iter())
    }

    /// The fetch of a chunk, if one is under way.
    pub fn flight(&self, pack: PackId, hash: Hash) -> Option<Flight> {
        self.flights.lock().under_way.get(&(pack, RecordKind::Chunk, hash)).cloned()
    }

    async fn get_local(&self, link: &Link) -> Option<Bytes> {
        let (disk, unsaved) = self.local.as_ref()?;
        match unsaved.record(link.pack, &link.part.hash) {
            Some(record) => Some(record),
            None => disk.record(link.pack, link.record_kind(), &link.part.hash).await,
        }
    }

    fn launch<'a>(self: &Arc<Self>, links: impl Iterator<Item = &'a Link>) -> Vec<Flight> {
        let Flights { under_way, boarding } = &mut *self.flights.lock();
        let mut board = |link: &Link| {
            let ((arrival, flight), route) = (oneshot::channel(), (link.pack, link.record_kind()));
            let open = || {
                self.cluster.runtime.spawn(self.clone().depart(route));
                Vec::new()
            };
            boarding.entry(route).or_insert_with(open).push((*link, arrival));
            flight.shared()
        };
        links
            .map(|link| under_way.entry(key(link)).or_insert_with(|| board(link)).clone())
            .collect()
    }

    /// Fetches all that readers have asked for from one pack by now, in as few calls as will do.
    async fn depart(self: Arc<Self>, route: (PackId, RecordKind)) {
        if route.1 == RecordKind::Node {
            // Readers that waited for the same parent are about to ask for its other children.
            tokio::task::yield_now().await;
        }
        let boarded = self.flights.lock().boarding.remove(&route).unwrap_or_default();
        let (mut batch, mut size_bytes) = (Vec::new(), 0);
        for (link, arrival) in boarded {
            if size_bytes >= BATCH_BYTES || batch.len() == MAX_FETCH_RECORDS {
                tokio::spawn(self.clone().fly(take(&mut batch), take(&mut size_bytes)));
            }
            size_bytes += if route.1 == RecordKind::Chunk { link.part.len_bytes } else { 0 };
            batch.push((link, arrival));
        }
        self.fly(batch, size_bytes).await;
    }

    async fn fly(self: Arc<Self>, batch: Vec<(Link, Arrival)>, size_bytes: u64) {
        let is_large = size_bytes >= BATCH_BYTES / 2;
        let links: Vec<_> = batch.iter().map(|(link, _)| *link).collect();
        let turn = if is_large { &self.large_turns } else { &self.small_turns }.acquire().await;
        let mut fetch = std::pin::pin!(self.fetch(batch));
        let fetched = tokio::time::timeout(TURN, &mut fetch).await;
        let chunks = match fetched {
            Ok(chunks) => chunks,
            Err(_) => {
                drop(turn);
                fetch.await
            }
        };
        if let Some((disk, _)) = self.local.clone().filter(|_| !chunks.is_empty()) {
            // A small write only reaches the page cache, and costs less than waking a thread for it.
            match is_large {
                true => _ = tokio::task::spawn_blocking(move || disk.cache(&chunks)).await,
                false => disk.cache(&chunks),
            }
        }
        let mut flights = self.flights.lock();
        links.iter().for_each(|it| _ = flights.under_way.remove(&key(it)));
    }

    /// Hands each record to those who wait for it, and returns the chunks that were fetched.
    async fn fetch(&self, batch: Vec<(Link, Arrival)>) -> Vec<(Hash, Bytes)> {
        let (mut hashes, mut waiting, mut chunks) = (Vec::new(), BTreeMap::new(), Vec::new());
        let Some(&(first, _)) = batch.first() else { return chunks };
        let (pack, kind) = (first.pack, first.record_kind());
        for (link, arrival) in batch {
            // An earlier flight may have landed since the reader looked.
            if let Some(record) = self.get_local(&link).await {
                _ = arrival.send(Ok(record));
            } else {
                hashes.push(link.part.hash);
                waiting.insert(link.part.hash, arrival);
            }
        }
        let sharer = self.cluster.address.filter(|_| kind == RecordKind::Chunk);
        let manner = sharer.map_or(Manner::Direct, Manner::Sharing);
        let is_top = first.shape.level.is_none_or(|level| level > 1);
        let preference = if is_top { Preference::Nearest } else { Preference::Ranked };
        let wanted = Wanted { pack, kind, hashes, manner, preference };
        let deliver = |hash, record: Bytes| {
            self.fetched_bytes.fetch_add(record.len() as u64, Relaxed);
            chunks.extend(sharer.map(|_| (hash, record.clone())));
            waiting.remove(&hash).map(|arrival| arrival.send(Ok(record)));
        };
        if let Err(gone) = self.cluster.fetch(wanted, deliver).await {
            waiting.into_values().for_each(|arrival| _ = arrival.send(Err(gone.clone())));
        }
        chunks
    }
}

fn key(link: &Link) -> (PackId, RecordKind, Hash) {
    (link.pack, link.record_kind(), link.part.hash)
}

/// Checked as each record comes, or a blob that understates its chunks would fill memory first.
fn admit(link: &Link, record: Bytes) -> Result<Bytes, FormatError> {
    let fits = link.record_kind() == RecordKind::Node || record.len() as u64 == link.part.len_bytes;
    fits.then_some(record).ok_or(FormatError::Malformed("a chunk is not the length it should be"))
}
