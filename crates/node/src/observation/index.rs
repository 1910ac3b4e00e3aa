//! Keeps the index of records in the key-value store, and gathers its reads and writes into batches.

use std::{collections::HashMap, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use kiln_kv::{Key, Kv, KvEntry, Lookup};
use kiln_observation::{Digest, RecordIndex, RecordIndexEntry};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, oneshot},
    time::sleep,
};

use super::{Observations, limiter::CheckLimiter};
use crate::budget::MemoryCharge;

const MAX_BATCH_KEYS: usize = 4096;
/// Once a batch has been given this much, its other keys count as missing.
const MAX_BATCH_BYTES: usize = 32 << 20;
const MAX_UNMETERED_BYTES: usize = 64 << 10;
/// A write costs several messages however small it is, so a busy user's are this far apart.
const WRITE_EVERY: Duration = Duration::from_millis(25);

type IndexRequest = (Key, oneshot::Sender<Vec<Bytes>>);

/// Reads the index. The keys that are asked for while one read is under way share the next.
pub(super) struct IndexReader {
    requests: mpsc::UnboundedSender<IndexRequest>,
    limiter: Arc<CheckLimiter>,
}

#[async_trait::async_trait]
impl RecordIndex for IndexReader {
    type Reservation = Option<OwnedSemaphorePermit>;

    async fn reserve(&self, size_bytes: usize) -> Self::Reservation {
        self.limiter.open(size_bytes).await
    }

    async fn get(&self, key: Digest) -> Vec<Bytes> {
        let (reply, values) = oneshot::channel();
        _ = self.requests.send((Key(key), reply));
        let values = values.await.unwrap_or_default();
        // The caller verifies the values next, and many siblings may have been given the same large
        // ones. So large values wait for the user's limiter.
        match values.iter().map(Bytes::len).sum() {
            ..=MAX_UNMETERED_BYTES => {}
            size_bytes => drop(self.reserve(size_bytes).await),
        }
        values
    }
}

/// Runs `work` with a reader of its own, once the user may have another batch under way.
pub(super) async fn with_index<F: Future>(
    Observations { kv, users, .. }: &Observations,
    user: &str,
    work: impl FnOnce(IndexReader) -> F,
) -> F::Output {
    let limiter = users.limiter(user);
    let _batch = limiter.batches.acquire().await;
    let (sender, mut requests) = mpsc::unbounded_channel();
    let serve = async {
        let mut batch = Vec::new();
        while requests.recv_many(&mut batch, MAX_BATCH_KEYS).await > 0 {
            answer(kv, user, mem::take(&mut batch)).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        output = work(IndexReader { requests: sender, limiter: limiter.clone() }) => output,
        never = serve => never,
    }
}

async fn answer(kv: &Kv, user: &str, batch: Vec<IndexRequest>) {
    // Keys are deduplicated, because siblings with the same identity all ask for the same
    // selectors.
    let mut waiting = HashMap::<_, Vec<_>>::new();
    batch.into_iter().for_each(|(key, reply)| waiting.entry(key).or_default().push(reply));
    let mut left_bytes = MAX_BATCH_BYTES;
    while !waiting.is_empty() && left_bytes > 0 {
        let keys = Vec::from_iter(waiting.keys().copied());
        for (key, lookup) in keys.iter().zip(kv.get(user, &keys, left_bytes).await) {
            let values = match lookup {
                Lookup::Found(values) => values,
                Lookup::Missing => Vec::new(),
                Lookup::Deferred => continue,
            };
            left_bytes = left_bytes.saturating_sub(values.iter().map(Bytes::len).sum());
            for reply in waiting.remove(key).unwrap_or_default() {
                _ = reply.send(values.clone());
            }
        }
    }
}

/// Writes to the index. A user has a queue here for as long as their writes are under way.
pub(super) struct IndexWriter {
    kv: Kv,
    queues: Mutex<HashMap<Arc<str>, WriteQueue>>,
}

#[derive(Default)]
struct WriteQueue {
    entries: Vec<KvEntry>,
    charges: Vec<MemoryCharge>,
}

impl IndexWriter {
    pub(super) fn new(kv: Kv) -> Arc<Self> {
        Arc::new(Self { kv, queues: Mutex::default() })
    }

    /// `charge` pays for `entries` until they have been written.
    pub(super) fn put(
        self: &Arc<Self>,
        user: &Arc<str>,
        entries: Vec<RecordIndexEntry>,
        charge: MemoryCharge,
    ) {
        let mut queues = self.queues.lock();
        let queue = queues.entry(user.clone()).or_insert_with(|| {
            tokio::spawn(self.clone().write_all(user.clone()));
            WriteQueue::default()
        });
        let entry = |RecordIndexEntry { key, id, value }| KvEntry { key: Key(key), id, value };
        queue.entries.extend(entries.into_iter().map(entry));
        queue.charges.push(charge);
    }

    async fn write_all(self: Arc<Self>, user: Arc<str>) {
        while let Some(WriteQueue { entries, charges }) = self.next_batch(&user) {
            tokio::join!(self.kv.put_batched(&user, entries), sleep(WRITE_EVERY));
            drop(charges);
        }
    }

    fn next_batch(&self, user: &Arc<str>) -> Option<WriteQueue> {
        let mut queues = self.queues.lock();
        let batch = queues.remove(user).filter(|queue| !queue.entries.is_empty())?;
        queues.insert(user.clone(), WriteQueue::default());
        Some(batch)
    }
}
