//! A shortcut for short reads from large blobs, such as headers inside a snapshot.
//!
//! Fetching whole records for such a read takes two calls, and transfers five times the bytes that
//! it needs. With range proofs, all the reads that wait for one holder share one call, and only the
//! blocks that they touch are sent. After any failure the reader falls back on whole records, so
//! nothing here retries.
//!
//! Verified ranges are cached in memory, and with their proofs in the disk cache, which survives a
//! restart.

use std::{
    collections::{HashMap, VecDeque},
    net::SocketAddr,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{
    FutureExt,
    channel::oneshot,
    future::{Shared, join_all},
};
use kiln_format::{Hash, Link, RangeProof};
use kiln_net::express::{Class, PerClass};
use parking_lot::Mutex;

use super::Records;
use crate::{
    OwnDisk,
    wire::{
        FetchRangeProofs, MAX_PROVED_RANGE_BYTES, MAX_RANGE_PROOFS, Proxied, ProxyItem,
        RangeRequest,
    },
};

/// Once this many ranges under one level-1 node have been read, further reads fetch its whole
/// chunks.
const MAX_PER_NODE: usize = 4;
const CACHED_BYTES: u64 = 32 << 20;
/// About what it takes to remember a range proof, however short.
const ENTRY_BYTES: u64 = 512;

/// A range that is being fetched. Its sender is dropped if no valid proof arrives in time.
type InFlightRange = Shared<oneshot::Receiver<Bytes>>;
type ProofRequest = (Link, Range<u64>, oneshot::Sender<Bytes>);

enum ProofSource {
    Disk(Arc<dyn OwnDisk>),
    Peer(ProofPeer),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ProofPeer {
    Holder(SocketAddr),
    Proxy(SocketAddr),
}

pub(super) struct RangeProofs {
    records: Arc<Records>,
    cache: Mutex<ProofCache>,
    /// What waits for the next call to each peer.
    queues: PerClass<Mutex<HashMap<ProofPeer, VecDeque<ProofRequest>>>>,
}

/// Finished and in-flight ranges, by level-1 node. Those of the oldest node are evicted first.
#[derive(Default)]
struct ProofCache {
    by_node: HashMap<Hash, Vec<KnownRange>>,
    order: VecDeque<Hash>,
    size_bytes: u64,
}

struct KnownRange {
    range: Range<u64>,
    class: Class,
    flight: InFlightRange,
}

impl KnownRange {
    /// Whether a reader of `class` can have `range` from this, without waiting for a lower class.
    fn serves(&self, range: &Range<u64>, class: Class) -> bool {
        self.range.start <= range.start
            && range.end <= self.range.end
            && (self.class >= class || self.flight.peek().is_some())
    }
}

impl RangeProofs {
    pub fn new(records: Arc<Records>) -> Arc<Self> {
        Arc::new(Self { records, cache: Mutex::default(), queues: PerClass::default() })
    }

    pub fn suits(&self, range: &Range<u64>) -> bool {
        self.records.has_disk()
            && !range.is_empty()
            && range.end - range.start <= MAX_PROVED_RANGE_BYTES
    }

    /// Returns the bytes in `range` of a level-1 node, or `None` if the reader should fetch whole
    /// records instead.
    pub async fn get(self: &Arc<Self>, node: Link, range: Range<u64>) -> Option<Bytes> {
        let (start, flight) = self.join_or_fetch(node, &range)?;
        let within = (range.start - start) as usize..(range.end - start) as usize;
        flight.await.ok().filter(|bytes| within.end <= bytes.len()).map(|bytes| bytes.slice(within))
    }

    fn join_or_fetch(
        self: &Arc<Self>,
        node: Link,
        range: &Range<u64>,
    ) -> Option<(u64, InFlightRange)> {
        let mut cache = self.cache.lock();
        let known = cache.by_node.get(&node.part.hash).map_or(&[][..], Vec::as_slice);
        let class = Class::current();
        if let Some(covering) = known.iter().find(|it| it.serves(range, class)) {
            return Some((covering.range.start, covering.flight.clone()));
        }
        if known.len() >= MAX_PER_NODE {
            return None;
        }
        let source = match self.records.disk().filter(|it| it.is_cached(&disk_key(&node, range))) {
            Some(disk) => ProofSource::Disk(disk.clone()),
            None => {
                let holder =
                    ProofPeer::Holder(self.records.cluster.holder_for_range_proofs(node.pack)?);
                ProofSource::Peer(self.records.cluster.proxy().map_or(holder, ProofPeer::Proxy))
            }
        };
        let (sender, flight) = oneshot::channel();
        let flight = flight.shared();
        cache.insert(
            node.part.hash,
            KnownRange { range: range.clone(), class, flight: flight.clone() },
        );
        drop(cache);
        let request = (node, range.clone(), sender);
        match source {
            ProofSource::Disk(disk) => {
                _ = self.records.cluster.runtime().spawn(load(disk, request))
            }
            ProofSource::Peer(peer) => self.enqueue(peer, request),
        }
        Some((range.start, flight))
    }

    /// Whatever the proxy does not give is asked of a holder.
    async fn ask_proxy(self: Arc<Self>, proxy: SocketAddr, requests: Vec<ProofRequest>) {
        let cluster = &self.records.cluster;
        let ask = |(node, range, _): &ProofRequest| {
            cluster.ask_proxy(
                proxy,
                node.pack,
                ProxyItem::RangeProof(node.part.hash, range.clone()),
            )
        };
        let answers = join_all(Vec::from_iter(requests.iter().map(ask))).await;
        let (mut answered, mut range_proofs) = (Vec::new(), Vec::new());
        for (request, answer) in requests.into_iter().zip(answers) {
            if let Some(Proxied::RangeProof(proof)) = answer {
                answered.push(request);
                range_proofs.push(Some(proof));
            } else if let Some(holder) = cluster.holder_for_range_proofs(request.0.pack) {
                self.enqueue(ProofPeer::Holder(holder), request);
            }
        }
        self.deliver(proxy, answered, range_proofs).await;
    }

    fn enqueue(self: &Arc<Self>, peer: ProofPeer, request: ProofRequest) {
        let start = || {
            self.records.cluster.runtime().spawn(self.clone().drain(peer));
            VecDeque::new()
        };
        self.queues.current().lock().entry(peer).or_insert_with(start).push_back(request);
    }

    /// A holder gets one call at a time, so the slower it is, the fewer and larger its calls are.
    /// Calls to a proxy overlap, since each may be waiting for a different holder.
    async fn drain(self: Arc<Self>, peer: ProofPeer) {
        tokio::task::yield_now().await;
        while let Some(requests) = self.take_requests(peer) {
            let holder = match peer {
                ProofPeer::Holder(holder) => holder,
                ProofPeer::Proxy(proxy) => {
                    tokio::spawn(self.clone().ask_proxy(proxy, requests));
                    continue;
                }
            };
            let request = |(node, range, _): &ProofRequest| RangeRequest {
                pack: node.pack,
                node: node.part.hash,
                range: range.clone(),
            };
            let call = FetchRangeProofs(requests.iter().map(request).collect());
            match self.records.cluster.try_shortcut(holder, &call).await {
                Some(range_proofs) => self.deliver(holder, requests, range_proofs).await,
                None => return drop(self.queues.current().lock().remove(&peer)),
            }
        }
    }

    fn take_requests(&self, peer: ProofPeer) -> Option<Vec<ProofRequest>> {
        let mut queues = self.queues.current().lock();
        let queue = queues.get_mut(&peer)?;
        let requests: Vec<_> = queue.drain(..queue.len().min(MAX_RANGE_PROOFS)).collect();
        if requests.is_empty() {
            queues.remove(&peer);
            return None;
        }
        Some(requests)
    }

    async fn deliver(
        &self,
        holder: SocketAddr,
        requests: Vec<ProofRequest>,
        range_proofs: Vec<Option<RangeProof>>,
    ) {
        let mut verified = Vec::new();
        for ((node, range, sender), proof) in requests.into_iter().zip(range_proofs) {
            let Some(proof) = proof else { continue };
            let Ok(bytes) = proof.open(&node, range.clone()) else {
                self.records.cluster.suspect(holder);
                continue;
            };
            self.records.fetched_bytes.fetch_add(bytes.len() as u64, Relaxed);
            _ = sender.send(bytes);
            let encoded = postcard::to_stdvec(&proof).map(Bytes::from);
            verified.extend(encoded.map(|it| (disk_key(&node, &range), it)));
        }
        if let Some(disk) = self.records.disk() {
            disk.write_to_cache(verified).await;
        }
    }
}

async fn load(disk: Arc<dyn OwnDisk>, (node, range, sender): ProofRequest) {
    let key = disk_key(&node, &range);
    let open =
        |it: Bytes| postcard::from_bytes::<RangeProof>(&it).ok()?.open(&node, range.clone()).ok();
    if let Some(bytes) = disk.cached(&key, &open).await {
        _ = sender.send(bytes);
    }
}

fn disk_key(node: &Link, range: &Range<u64>) -> Hash {
    let bounds = [range.start, range.end].map(u64::to_le_bytes);
    blake3::keyed_hash(&node.part.hash, bounds.as_flattened()).into()
}

impl ProofCache {
    fn insert(&mut self, node: Hash, known: KnownRange) {
        let cost_bytes = |range: &Range<u64>| ENTRY_BYTES + range.end - range.start;
        self.size_bytes += cost_bytes(&known.range);
        let is_new = !self.by_node.contains_key(&node);
        if is_new {
            self.order.push_back(node);
        }
        self.by_node.entry(node).or_default().push(known);
        while self.size_bytes > CACHED_BYTES
            && let Some(oldest) = self.order.pop_front()
        {
            let evicted = self.by_node.remove(&oldest).unwrap_or_default();
            self.size_bytes -= evicted.iter().map(|it| cost_bytes(&it.range)).sum::<u64>();
        }
    }
}
