//! Gets verified records from the nearest place that has them. Concurrent readers of one record
//! share a single fetch.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    mem::take,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use ahash::HashMap;
use bytes::Bytes;
use futures::{
    FutureExt,
    channel::oneshot,
    future::{Shared, join_all},
};
use kiln_format::{FormatError, Hash, Link, RecentMap, RecordKind};
use kiln_net::express::{Class, PerClass};
use kiln_types::{ObjectKind, PackId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{
    blob::MIN_BLOB_BYTES_FOR_PROOFS, hot::HotChunks, prefetch_counts::PrefetchCounts,
    unread::UnreadChunks,
};
use crate::{
    OwnDisk, StoreError,
    cluster::{Cluster, FetchFailure, Preference, WantedRecords},
    wire::{FetchMode, MAX_FETCH_RECORDS, Proxied, ProxyItem},
};

/// The size of one fetch. It is small enough that a chunk moves quickly down a chain of peers.
const BATCH_BYTES: u64 = 512 << 10;

/// Small fetches have a concurrency limit of their own, so that they do not queue behind
/// read-ahead.
const SMALL_BATCHES_AT_ONCE: usize = 128;

/// How many unrequested Merkle nodes are kept. Each takes about 1 KB.
const KEPT_NODES_BELOW: usize = 1024;

/// A batch that has taken this long is probably waiting on a fault, so it stops counting toward the
/// concurrency limit.
const SLOW_BATCH: Duration = Duration::from_secs(2);

/// What the records of one batch have in common.
type Route = (PackId, RecordKind, Class);
type RecordSender = oneshot::Sender<Result<Bytes, FetchFailure>>;
/// A fetch that any number of readers can wait for.
pub type InFlight = Shared<oneshot::Receiver<Result<Bytes, FetchFailure>>>;

/// Records that this node's attempts have written, and that are on no disk yet.
pub trait UnsavedRecords: Send + Sync {
    /// The record, if it is one of those.
    fn record(&self, pack: PackId, hash: &Hash) -> Option<Bytes>;
}

/// One process's source of verified records.
pub struct Records {
    /// Where it fetches those that it lacks.
    pub cluster: Arc<Cluster>,
    /// How much it has fetched.
    pub fetched_bytes: AtomicU64,
    /// How much of that was fetched ahead, and then read.
    pub prefetch_counts: PrefetchCounts,
    /// Merkle nodes that a holder sent along with their parents, and that no reader has asked for
    /// yet.
    below: Mutex<RecentMap<(PackId, Hash), Bytes>>,
    /// The node's disk, and its attempts' unsaved writes. A client has neither.
    local: Option<(Arc<dyn OwnDisk>, Arc<dyn UnsavedRecords>)>,
    hot: HotChunks,
    unread: Arc<UnreadChunks>,
    flights: Mutex<InFlightFetches>,
    small_permits: PerClass<Semaphore>,
    large_permits: PerClass<Semaphore>,
}

#[derive(Default)]
struct InFlightFetches {
    /// The most urgent fetch of each record. An express reader never waits for an ordinary one.
    under_way: HashMap<(PackId, RecordKind, Hash), (Class, InFlight)>,
    /// The fetches in `under_way` that are not in a batch yet.
    unsent: HashMap<Route, Vec<(Link, RecordSender)>>,
}

/// Why a record is wanted.
#[derive(Clone, Copy)]
enum Purpose {
    Read,
    Prefetch,
}

impl Records {
    /// `local` is a node's disk and its attempts' unsaved writes.
    pub fn new(
        cluster: Arc<Cluster>,
        local: Option<(Arc<dyn OwnDisk>, Arc<dyn UnsavedRecords>)>,
    ) -> Arc<Self> {
        let large_count = usize::from(cluster.tuning.large_fetches_at_once.max(1));

        Arc::new(Self {
            cluster,
            fetched_bytes: AtomicU64::new(0),
            prefetch_counts: PrefetchCounts::default(),
            below: Mutex::new(RecentMap::new(KEPT_NODES_BELOW)),
            local,
            hot: HotChunks::default(),
            unread: Arc::default(),
            flights: Mutex::default(),
            small_permits: PerClass::new(|| Semaphore::new(SMALL_BATCHES_AT_ONCE)),
            large_permits: PerClass::new(|| Semaphore::new(large_count)),
        })
    }

    /// Whether this process is a node.
    pub fn has_disk(&self) -> bool {
        self.local.is_some()
    }

    /// That node's disk.
    pub fn disk(&self) -> Option<&Arc<dyn OwnDisk>> {
        self.local.as_ref().map(|(disk, _)| disk)
    }

    /// Returns the records that `links` lead to, in the same order. The functions from here to
    /// `fetch` are the steps of that, in order.
    pub async fn get(self: &Arc<Self>, links: &[Link]) -> Result<Vec<Bytes>, FetchFailure> {
        let (mut records, mut missing) = (Vec::with_capacity(links.len()), Vec::new());
        for batch in links.chunk_by(|a, b| (a.pack, a.record_kind()) == (b.pack, b.record_kind())) {
            for batch in batch.chunks(MAX_FETCH_RECORDS) {
                for (link, record) in batch.iter().zip(self.get_local(batch).await) {
                    match record {
                        Some(_) => self.prefetch_counts.note_read(link, || true),
                        None => missing.push(records.len()),
                    }
                    records.push(record.map(|it| admit(link, it)).transpose()?.unwrap_or_default());
                }
            }
        }
        let flights = self.start_fetches(missing.iter().map(|&index| &links[index]), Purpose::Read);
        for (index, flight) in missing.into_iter().zip(flights) {
            let stopping =
                || FetchFailure::Failed(StoreError::unavailable("this process is stopping"));
            records[index] = admit(&links[index], flight.await.map_err(|_| stopping())??)?;
        }
        Ok(records)
    }

    /// Those of `links` that are on this node. They must be of one pack and one kind.
    async fn get_local(&self, links: &[Link]) -> Vec<Option<Bytes>> {
        let mut records = Vec::from_iter(links.iter().map(|link| self.get_in_memory(link)));
        let absent = links.iter().zip(&records).filter(|(_, record)| record.is_none());
        let hashes = Vec::from_iter(absent.map(|(link, _)| link.part.hash));
        let Some(disk) = self.disk().filter(|_| !hashes.is_empty()) else { return records };
        let (pack, kind) = (links[0].pack, links[0].record_kind());
        let read = hashes.iter().zip(disk.records(pack, kind, &hashes).await);
        for (place, (hash, record)) in records.iter_mut().filter(|it| it.is_none()).zip(read) {
            if let (Some(chunk), RecordKind::Chunk) = (&record, kind) {
                self.hot.note_read(hash, chunk);
            }
            *place = record;
        }
        records
    }

    fn get_in_memory(&self, link @ Link { pack, part, .. }: &Link) -> Option<Bytes> {
        let kept = match link.record_kind() {
            RecordKind::Node => self.below.lock().remove(&(*pack, part.hash)),
            RecordKind::Chunk => self.hot.get(&part.hash).or_else(|| self.unread.take(&part.hash)),
        };
        kept.or_else(|| self.local.as_ref()?.1.record(*pack, &part.hash))
    }

    /// Joins the fetch of each record, or queues a new one.
    ///
    /// Prefetches and the reads that race with them are counted here, under one lock. So either the
    /// prefetch is counted before its read, or the read starts the fetch and there is no prefetch.
    fn start_fetches<'a>(
        self: &Arc<Self>,
        links: impl Iterator<Item = &'a Link>,
        purpose: Purpose,
    ) -> Vec<InFlight> {
        let InFlightFetches { under_way, unsent } = &mut *self.flights.lock();
        let class = Class::current();
        let mut enqueue = |link: &Link| {
            let ((sender, flight), route) =
                (oneshot::channel(), (link.pack, link.record_kind(), class));
            let open = || {
                self.cluster.runtime().spawn(self.clone().send_queued(route));
                Vec::new()
            };
            unsent.entry(route).or_insert_with(open).push((*link, sender));
            flight.shared()
        };
        let join_or_enqueue = |link: &Link| {
            // A fetch may have ended since the caller looked. It caches its chunks before it leaves `under_way`.
            let is_here_or_coming = || {
                under_way.contains_key(&key(link))
                    || self.hot.has(&link.part.hash)
                    || self.disk().is_some_and(|disk| disk.has(link.pack, &link.part.hash))
            };
            match purpose {
                Purpose::Read => self.prefetch_counts.note_read(link, is_here_or_coming),
                Purpose::Prefetch if is_here_or_coming() => {}
                Purpose::Prefetch => self.prefetch_counts.note_fetch(link),
            }
            match under_way.entry(key(link)) {
                Entry::Occupied(fetch) if fetch.get().0 >= class => fetch.get().1.clone(),
                entry => entry.insert_entry((class, enqueue(link))).get().1.clone(),
            }
        };
        links.map(join_or_enqueue).collect()
    }

    /// Sends all the fetches that are queued for one pack, in as few calls as possible.
    async fn send_queued(self: Arc<Self>, route: Route) {
        if route.1 == RecordKind::Node {
            // Readers that waited for the same parent are about to ask for its other children.
            tokio::task::yield_now().await;
        }
        let queued = self.flights.lock().unsent.remove(&route).unwrap_or_default();
        let (mut batch, mut size_bytes) = (Vec::new(), 0);
        for (link, sender) in queued {
            if size_bytes >= BATCH_BYTES || batch.len() == MAX_FETCH_RECORDS {
                tokio::spawn(self.clone().run_batch(take(&mut batch), take(&mut size_bytes)));
            }
            size_bytes += if route.1 == RecordKind::Chunk { link.part.len_bytes } else { 0 };
            batch.push((link, sender));
        }
        self.run_batch(batch, size_bytes).await;
    }

    /// Fetches one batch within the concurrency limit, and caches its chunks.
    async fn run_batch(self: Arc<Self>, batch: Vec<(Link, RecordSender)>, size_bytes: u64) {
        let is_large = size_bytes >= BATCH_BYTES / 2;
        let links: Vec<_> = batch.iter().map(|(link, _)| *link).collect();
        let permit = if is_large { &self.large_permits } else { &self.small_permits }
            .current()
            .acquire()
            .await;
        let mut fetch = std::pin::pin!(self.fetch(batch));
        let fetched = tokio::time::timeout(SLOW_BATCH, &mut fetch).await;
        let chunks = match fetched {
            Ok(chunks) => chunks,
            Err(_) => {
                drop(permit);
                fetch.await
            }
        };
        if let Some(disk) = self.disk() {
            self.unread.keep(&chunks, |hash| self.prefetch_counts.is_unread(hash));
            disk.write_to_cache(chunks).await;
        }
        let mut flights = self.flights.lock();
        links.iter().for_each(|it| _ = flights.under_way.remove(&key(it)));
    }

    /// Hands each record to those who wait for it, and returns the chunks that were fetched.
    async fn fetch(&self, batch: Vec<(Link, RecordSender)>) -> Vec<(Hash, Bytes)> {
        let (mut hashes, mut waiting, mut chunks) = (Vec::new(), BTreeMap::new(), Vec::new());
        let Some(&(first, _)) = batch.first() else { return chunks };
        let (pack, kind) = (first.pack, first.record_kind());
        // An earlier fetch may have finished since the reader looked.
        let local = self.get_local(&Vec::from_iter(batch.iter().map(|it| it.0))).await;
        for ((link, sender), record) in batch.into_iter().zip(local) {
            if let Some(record) = record {
                _ = sender.send(Ok(record));
            } else {
                hashes.push(link.part.hash);
                waiting.insert(link.part.hash, sender);
            }
        }
        let is_top = first.shape.level.is_none_or(|level| level > 1);
        let is_large =
            first.shape.level.is_some() || first.part.len_bytes >= MIN_BLOB_BYTES_FOR_PROOFS;
        let is_top_of_large_blob = is_top && is_large && first.shape.kind == ObjectKind::Blob;
        if let Some(proxy) = self.cluster.proxy().filter(|_| is_top_of_large_blob) {
            let ask = |&hash| self.node_by_proxy(proxy, pack, hash);
            let records = join_all(Vec::from_iter(hashes.iter().map(ask))).await;
            for (hash, record) in records.into_iter().flatten() {
                waiting.remove(&hash).map(|sender| sender.send(Ok(record)));
            }
            hashes.retain(|hash| waiting.contains_key(hash));
        }
        let sharer = self.cluster.address.filter(|_| kind == RecordKind::Chunk);
        let mode = sharer.map_or(FetchMode::Direct, FetchMode::Sharing);
        let preference = if is_top { Preference::Nearest } else { Preference::Ranked };
        let wanted = WantedRecords { pack, kind, hashes, mode, preference };
        let deliver = |hash, record: Bytes| {
            self.fetched_bytes.fetch_add(record.len() as u64, Relaxed);
            chunks.extend(sharer.map(|_| (hash, record.clone())));
            match waiting.remove(&hash) {
                Some(sender) => _ = sender.send(Ok(record)),
                // A copy, since a slice would keep the whole reply in memory.
                None => _ = self.below.lock().insert((pack, hash), Bytes::copy_from_slice(&record)),
            }
        };
        if let Err(failure) = self.cluster.fetch(wanted, deliver).await {
            waiting.into_values().for_each(|sender| _ = sender.send(Err(failure.clone())));
        }
        chunks
    }

    /// Promise 3, true bytes: the node is verified here.
    async fn node_by_proxy(
        &self,
        proxy: SocketAddr,
        pack: PackId,
        hash: Hash,
    ) -> Option<(Hash, Bytes)> {
        let answer = self.cluster.ask_proxy(proxy, pack, ProxyItem::Node(hash)).await?;
        let Proxied::Node { record, directions } = answer else { return None };
        if !RecordKind::Node.verifies(&hash, &record) {
            self.cluster.suspect(proxy);
            return None;
        }
        self.cluster.learn_directions(directions);
        self.fetched_bytes.fetch_add(record.len() as u64, Relaxed);
        Some((hash, record))
    }

    /// Whether a record seems to be on this node.
    pub fn has(&self, Link { pack, part, .. }: &Link) -> bool {
        self.local.as_ref().is_some_and(|(disk, unsaved)| {
            disk.has(*pack, &part.hash)
                || self.hot.has(&part.hash)
                || unsaved.record(*pack, &part.hash).is_some()
        })
    }

    /// The most that the cache may hold at the moment.
    pub fn cache_limit_bytes(&self) -> u64 {
        self.disk().map_or(0, |disk| disk.cache_limit_bytes())
    }

    /// Starts to prefetch chunks into the cache.
    pub fn warm(self: &Arc<Self>, links: impl Iterator<Item = Link>) -> Vec<InFlight> {
        let missing: Vec<_> = links.filter(|link| self.has_disk() && !self.has(link)).collect();
        self.start_fetches(missing.iter(), Purpose::Prefetch)
    }

    /// The fetch of a chunk, if one is under way.
    pub fn flight(&self, pack: PackId, hash: Hash) -> Option<InFlight> {
        self.flights.lock().under_way.get(&(pack, RecordKind::Chunk, hash)).map(|it| it.1.clone())
    }
}

fn key(link: &Link) -> (PackId, RecordKind, Hash) {
    (link.pack, link.record_kind(), link.part.hash)
}

/// Checks a chunk's length against its link. This happens as each record arrives, or a blob that
/// understates its chunks' lengths could fill memory first.
fn admit(link: &Link, record: Bytes) -> Result<Bytes, FormatError> {
    let fits = link.record_kind() == RecordKind::Node || record.len() as u64 == link.part.len_bytes;
    fits.then_some(record).ok_or(FormatError::Malformed("a chunk is not the length it should be"))
}
