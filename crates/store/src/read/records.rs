//! Gets verified records from the nearest place, and fetches each once however many want it.

use std::{
    collections::{BTreeMap, HashMap},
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
    cluster::{Cluster, Gone, Wanted},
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
    flights: Mutex<HashMap<(PackId, RecordKind, Hash), Flight>>,
    small_turns: Semaphore,
    large_turns: Semaphore,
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

    /// Starts to bring chunks into the cache.
    pub fn warm(self: &Arc<Self>, links: impl Iterator<Item = Link>) -> Vec<Flight> {
        let Some((disk, _)) = &self.local else { return Vec::new() };
        let missing: Vec<_> = links.filter(|link| !disk.has(link.pack, &link.part.hash)).collect();
        self.launch(missing.iter())
    }

    /// The fetch of a chunk, if one is under way.
    pub fn flight(&self, pack: PackId, hash: Hash) -> Option<Flight> {
        self.flights.lock().get(&(pack, RecordKind::Chunk, hash)).cloned()
    }

    async fn get_local(&self, link: &Link) -> Option<Bytes> {
        let (disk, unsaved) = self.local.as_ref()?;
        match unsaved.record(link.pack, &link.part.hash) {
            Some(record) => Some(record),
            None => disk.record(link.pack, link.record_kind(), &link.part.hash).await,
        }
    }

    fn launch<'a>(self: &Arc<Self>, links: impl Iterator<Item = &'a Link>) -> Vec<Flight> {
        let mut batches = Vec::<(u64, Vec<(Link, Arrival)>)>::new();
        let mut open_batches = HashMap::new();
        let mut board = |link: &Link| {
            let (arrival, flight) = oneshot::channel();
            let size_bytes =
                if link.record_kind() == RecordKind::Chunk { link.part.len_bytes } else { 0 };
            let index =
                open_batches.entry((link.pack, link.record_kind())).or_insert(batches.len());
            if batches
                .get(*index)
                .is_none_or(|(bytes, all)| *bytes >= BATCH_BYTES || all.len() == MAX_FETCH_RECORDS)
            {
                *index = batches.len();
                batches.push(Default::default());
            }
            batches[*index].0 += size_bytes;
            batches[*index].1.push((*link, arrival));
            flight.shared()
        };
        let join = |link: &Link| {
            let key = (link.pack, link.record_kind(), link.part.hash);
            self.flights.lock().entry(key).or_insert_with(|| board(link)).clone()
        };
        let flights = links.map(join).collect();
        for (size_bytes, batch) in batches {
            self.cluster.runtime.spawn(self.clone().fly(batch, size_bytes >= BATCH_BYTES / 2));
        }
        flights
    }

    async fn fly(self: Arc<Self>, batch: Vec<(Link, Arrival)>, is_large: bool) {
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
        links.iter().for_each(|it| _ = flights.remove(&(it.pack, it.record_kind(), it.part.hash)));
    }

    /// Hands each record to those who wait for it, and returns the chunks that were fetched.
    async fn fetch(&self, batch: Vec<(Link, Arrival)>) -> Vec<(Hash, Bytes)> {
        let (mut hashes, mut waiting, mut chunks) = (Vec::new(), BTreeMap::new(), Vec::new());
        let Some((pack, kind)) = batch.first().map(|(it, _)| (it.pack, it.record_kind())) else {
            return chunks;
        };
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
        let wanted =
            Wanted { pack, kind, hashes, manner: sharer.map_or(Manner::Direct, Manner::Sharing) };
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

/// Checked as each record comes, or a blob that understates its chunks would fill memory first.
fn admit(link: &Link, record: Bytes) -> Result<Bytes, FormatError> {
    let fits = link.record_kind() == RecordKind::Node || record.len() as u64 == link.part.len_bytes;
    fits.then_some(record).ok_or(FormatError::Malformed("a chunk is not the length it should be"))
}
