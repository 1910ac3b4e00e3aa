//! A shortcut for small reads from large blobs, such as headers inside a snapshot.
//!
//! By records, such a read takes two calls and moves five times the bytes that it needs. Here all
//! that wait for one holder share one call, and only their own blocks move. Whatever goes wrong,
//! the reader falls back on records, so nothing here retries.

use std::{
    collections::{HashMap, VecDeque},
    net::SocketAddr,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{FutureExt, channel::oneshot, future::Shared};
use kiln_format::{Hash, Link};
use parking_lot::Mutex;

use super::Records;
use crate::wire::{FetchExcerpts, MAX_EXCERPT_BYTES, MAX_EXCERPTS, Passage};

/// A node that is read in more places than this is worth its whole chunks.
const MAX_PER_NODE: usize = 4;
const CACHED_BYTES: u64 = 32 << 20;
/// About what it takes to remember an excerpt, however short.
const ENTRY_BYTES: u64 = 512;

/// It is cancelled if the holder did not give true bytes in time.
type Flight = Shared<oneshot::Receiver<Bytes>>;
type Request = (Link, Range<u64>, oneshot::Sender<Bytes>);

pub(super) struct Excerpts {
    records: Arc<Records>,
    cache: Mutex<Cache>,
    /// What waits for each holder that has a call under way.
    queues: Mutex<HashMap<SocketAddr, VecDeque<Request>>>,
}

/// Excerpts that have come or are on their way, by level-1 node. The oldest node's go first.
#[derive(Default)]
struct Cache {
    by_node: HashMap<Hash, Vec<(Range<u64>, Flight)>>,
    order: VecDeque<Hash>,
    size_bytes: u64,
}

impl Excerpts {
    pub fn new(records: Arc<Records>) -> Arc<Self> {
        Arc::new(Self { records, cache: Mutex::default(), queues: Mutex::default() })
    }

    pub fn suits(&self, range: &Range<u64>) -> bool {
        self.records.has_disk() && !range.is_empty() && range.end - range.start <= MAX_EXCERPT_BYTES
    }

    /// The bytes in `range` of a level-1 node, unless they had better come by records.
    pub async fn get(self: &Arc<Self>, node: Link, range: Range<u64>) -> Option<Bytes> {
        let (start, flight) = self.join_or_launch(node, &range)?;
        let within = (range.start - start) as usize..(range.end - start) as usize;
        flight.await.ok().filter(|bytes| within.end <= bytes.len()).map(|bytes| bytes.slice(within))
    }

    fn join_or_launch(self: &Arc<Self>, node: Link, range: &Range<u64>) -> Option<(u64, Flight)> {
        let mut cache = self.cache.lock();
        let known = cache.by_node.get(&node.part.hash).map_or(&[][..], Vec::as_slice);
        let covers = |it: &&(Range<u64>, _)| it.0.start <= range.start && range.end <= it.0.end;
        if let Some((covering, flight)) = known.iter().find(covers) {
            return Some((covering.start, flight.clone()));
        }
        if known.len() >= MAX_PER_NODE {
            return None;
        }
        let holder = self.records.cluster.holder_for_excerpts(node.pack)?;
        let (arrival, flight) = oneshot::channel();
        let flight = flight.shared();
        cache.insert(node.part.hash, range.clone(), flight.clone());
        drop(cache);
        let mut queues = self.queues.lock();
        let start = || {
            self.records.cluster.runtime.spawn(self.clone().drain(holder));
            VecDeque::new()
        };
        queues.entry(holder).or_insert_with(start).push_back((node, range.clone(), arrival));
        Some((range.start, flight))
    }

    /// One call at a time, so the slower a holder is, the fewer and larger the calls that it gets.
    async fn drain(self: Arc<Self>, holder: SocketAddr) {
        tokio::task::yield_now().await;
        while let Some(requests) = self.take_requests(holder) {
            let passage = |(node, range, _): &Request| Passage {
                pack: node.pack,
                node: node.part.hash,
                range: range.clone(),
            };
            let call = FetchExcerpts(requests.iter().map(passage).collect());
            match self.records.cluster.fetch_excerpts(holder, &call).await {
                Some(excerpts) => self.deliver(holder, requests, excerpts),
                None => return drop(self.queues.lock().remove(&holder)),
            }
        }
    }

    fn take_requests(&self, holder: SocketAddr) -> Option<Vec<Request>> {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&holder)?;
        let requests: Vec<_> = queue.drain(..queue.len().min(MAX_EXCERPTS)).collect();
        if requests.is_empty() {
            queues.remove(&holder);
            return None;
        }
        Some(requests)
    }

    fn deliver(
        &self,
        holder: SocketAddr,
        requests: Vec<Request>,
        excerpts: Vec<Option<kiln_format::Excerpt>>,
    ) {
        for ((node, range, arrival), excerpt) in requests.into_iter().zip(excerpts) {
            match excerpt.map(|excerpt| excerpt.open(&node, range)) {
                Some(Ok(bytes)) => {
                    self.records.fetched_bytes.fetch_add(bytes.len() as u64, Relaxed);
                    _ = arrival.send(bytes);
                }
                Some(Err(_)) => self.records.cluster.suspect(holder),
                None => {}
            }
        }
    }
}

impl Cache {
    fn insert(&mut self, node: Hash, range: Range<u64>, flight: Flight) {
        let cost_bytes = |range: &Range<u64>| ENTRY_BYTES + range.end - range.start;
        self.size_bytes += cost_bytes(&range);
        let is_new = !self.by_node.contains_key(&node);
        self.order.extend(is_new.then_some(node));
        self.by_node.entry(node).or_default().push((range, flight));
        while self.size_bytes > CACHED_BYTES
            && let Some(oldest) = self.order.pop_front()
        {
            let evicted = self.by_node.remove(&oldest).unwrap_or_default();
            self.size_bytes -= evicted.iter().map(|(range, _)| cost_bytes(range)).sum::<u64>();
        }
    }
}
