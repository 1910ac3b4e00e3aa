//! Reads and writes keys on their hosts.
//!
//! A write goes to all of a shard's hosts, and returns once two have it. A key is missing once all the
//! hosts but one lack it. So no single host that is slow, down or empty causes a miss. A read asks one
//! host first, unless it is small and reads keep finding nothing. It asks the last host only in place
//! of one that is slow or fails.
//!
//! Each call goes to several hosts, so small reads and small writes that overlap share their calls.
//! A node that is no host has one of them do all this for it (`relayed`).

mod quorum;
mod relayed;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use kiln_net::{Batcher, Call, NetError, Network};
use kiln_types::ShardId;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use self::quorum::{KeyReplies, QuorumRead, read_quorum};
use crate::{
    Directory, Key, KvEntry, Lookup, MAX_BYTES_PER_KEY,
    set::{OnConflict, SetValue, Use, ValueSet},
    wire::{BATCH_BYTES, GetSets, MergeSets, next_batch},
};

/// How long a host has to answer before all the others are asked.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// A miss costs a task's whole run, so hosts that are only busy or just starting are waited for.
const ANSWER_WITHIN: Duration = Duration::from_secs(4);
const PROBE_PAUSE: Duration = Duration::from_millis(500);
/// A lookup of more keys never begins with several hosts, since each would send all that it found.
const FEW_KEYS: usize = 16;
/// A lookup of more than [`FEW_KEYS`] is batched with others only if it is expected to find nothing, and has
/// no more keys than this. A cold build's parents make hundreds of such lookups at once.
const BATCHED_MISSES: usize = 128;
/// A larger write is not batched with others.
const SMALL_WRITE_BYTES: usize = 16 << 10;
/// The longest that a small lookup waits for others to share its calls is this for each shard, within
/// these limits. A batch calls every shard's hosts.
const BATCH_LOOKUPS_PER_SHARD: Duration = Duration::from_millis(1);
const BATCH_LOOKUPS_AT_LEAST: Duration = Duration::from_millis(4);
const BATCH_LOOKUPS_AT_MOST: Duration = Duration::from_millis(10);
/// The longest that a small write does.
const BATCH_WRITES_FOR: Duration = Duration::from_millis(10);
const CONFIRMED_COPIES: usize = 2;
/// What a persistent write waits before each further try.
const RETRY_PAUSES: [Duration; 4] = [
    Duration::from_millis(250),
    Duration::from_secs(1),
    Duration::from_secs(2),
    Duration::from_secs(4),
];
/// Bounds the writes that nobody waits for: further copies, and what reads write back.
const BACKGROUND_BYTES: usize = 64 << 20;

/// A node's client of the key-value store. Its calls must be made within a Tokio runtime.
#[derive(Clone)]
pub struct Kv(Arc<KvInner>);

struct KvInner {
    network: Network,
    directory: Arc<dyn Directory>,
    relay: relayed::RelayChoice,
    /// Whether the latest lookup found none of its keys.
    expects_misses: AtomicBool,
    /// The shards of which too few hosts answer. Lookups there wait only briefly.
    silent: Mutex<BTreeSet<ShardId>>,
    background: Arc<Semaphore>,
    /// Indexed by shard.
    shards: Vec<ShardClient>,
}

struct ShardClient {
    /// Picks the host to ask first. It moves so that one which was slow or failed comes last.
    turn: AtomicUsize,
    lookups: Arc<Batcher<Vec<Key>, Vec<KeyReplies>>>,
    writes: Arc<Batcher<Vec<(Key, ValueSet)>, bool>>,
}

impl Kv {
    /// A client that finds hosts through `directory`.
    pub fn new(network: Network, directory: Arc<dyn Directory>) -> Self {
        let background = Arc::new(Semaphore::new(BACKGROUND_BYTES));
        let gap = BATCH_LOOKUPS_PER_SHARD * directory.shard_count().into();
        let shards = ShardId::all(directory.shard_count()).map(|_| ShardClient {
            turn: AtomicUsize::new(usize::from(rand::random::<u16>())),
            lookups: Batcher::new(gap.clamp(BATCH_LOOKUPS_AT_LEAST, BATCH_LOOKUPS_AT_MOST)),
            writes: Batcher::new(BATCH_WRITES_FOR),
        });
        Self(Arc::new(KvInner {
            network,
            directory,
            relay: relayed::RelayChoice::default(),
            expects_misses: AtomicBool::new(false),
            silent: Mutex::default(),
            background,
            shards: shards.collect(),
        }))
    }

    /// Stores `entries`, and charges them to `user`. Returns true once two hosts have each entry,
    /// or false if that failed.
    pub async fn put(&self, user: &str, entries: Vec<KvEntry>) -> bool {
        let by_shard = self.by_shard(sets_of(user, entries));
        let writes = by_shard.into_iter().map(|(shard, sets)| self.put_in(shard, sets));
        !join_all(writes).await.contains(&false)
    }

    async fn put_in(&self, shard: ShardId, sets: Vec<(Key, ValueSet)>) -> bool {
        if size_bytes(&sets) > SMALL_WRITE_BYTES {
            return self.merge(sets, OnConflict::Replace).await;
        }
        let this = self.clone();
        let write_all = move |writes: Vec<Vec<_>>| async move {
            let (count, sets) = (writes.len(), writes.into_iter().flatten().collect());
            vec![this.merge(sets, OnConflict::Replace).await; count]
        };
        self.0.shards[usize::from(shard.0)].writes.call(sets, write_all).await == Some(true)
    }

    /// Like [`Self::put`], but retries for up to half a minute. Hosts are slowest during a large
    /// build, which is when most is written, and each lost value costs the next build a task.
    pub async fn put_with_retries(&self, user: &str, entries: Vec<KvEntry>) {
        let mut pauses = RETRY_PAUSES.into_iter();
        while !self.put(user, entries.clone()).await {
            let Some(pause) = pauses.next() else {
                let count = entries.len();
                return tracing::warn!(
                    count,
                    "too few hosts answer; some results will not be reused"
                );
            };
            sleep(pause).await;
        }
    }

    /// [`Self::get`], from the hosts themselves.
    pub(crate) async fn get_directly(
        &self,
        user: &str,
        keys: &[Key],
        max_bytes: usize,
    ) -> Vec<Lookup> {
        let by_shard = self.by_shard(keys.iter().copied().zip(0..));
        let shard_bytes = (max_bytes / by_shard.len().max(1)).min(BATCH_BYTES);
        let searches = by_shard.into_iter().map(|(shard, wanted)| async move {
            let (keys, indexes): (Vec<_>, Vec<usize>) = wanted.into_iter().unzip();
            indexes.into_iter().zip(self.get_in(shard, &keys, shard_bytes).await)
        });
        let (mut lookups, mut found_bytes) = (vec![Lookup::Deferred; keys.len()], 0);
        let (read, mut write_back) = (Use::now(user), Vec::new());
        for (index, mut key_replies) in join_all(searches).await.into_iter().flatten() {
            if key_replies.is_found() && found_bytes <= max_bytes {
                found_bytes += key_replies.set.size_bytes();
                if key_replies.set.renew(read) || key_replies.is_missing_on_a_host {
                    write_back.push((keys[index], key_replies.set.clone()));
                }
                lookups[index] =
                    Lookup::Found(key_replies.set.0.into_iter().map(|it| it.bytes).collect());
            } else if !key_replies.is_found() && !key_replies.is_deferred {
                lookups[index] = Lookup::Missing;
            }
        }
        if !write_back.is_empty() {
            let (this, size_bytes) = (self.clone(), size_bytes(&write_back));
            self.in_background(size_bytes, async move {
                this.merge(write_back, OnConflict::KeepExisting).await;
            });
        }
        lookups
    }

    async fn get_in(&self, shard: ShardId, keys: &[Key], max_bytes: usize) -> Vec<KeyReplies> {
        let expects_misses = self.0.expects_misses.load(Relaxed);
        if keys.len() <= if expects_misses { BATCHED_MISSES } else { FEW_KEYS } {
            let this = self.clone();
            let ask_for_all = move |lookups: Vec<Vec<Key>>| async move {
                let max_bytes = if lookups.len() == 1 { max_bytes } else { BATCH_BYTES };
                let mut replies =
                    this.ask_shard(shard, &lookups.concat(), max_bytes).await.into_iter();
                lookups.iter().map(|keys| replies.by_ref().take(keys.len()).collect()).collect()
            };
            let batcher = &self.0.shards[usize::from(shard.0)].lookups;
            let replies = batcher.call(keys.to_vec(), ask_for_all).await.unwrap_or_default();
            // Other lookups' values may have filled the answer.
            if replies.iter().any(|it| !it.is_deferred) {
                return replies;
            }
        }
        self.ask_shard(shard, keys, max_bytes).await
    }

    async fn ask_shard(&self, shard: ShardId, keys: &[Key], max_bytes: usize) -> Vec<KeyReplies> {
        let hosts = self.0.directory.hosts(shard).await;
        let turn = &self.0.shards[usize::from(shard.0)].turn;
        let mut read = QuorumRead::new(&self.0.network, &hosts, turn, keys, max_bytes);
        let (first_count, limit) = match self.0.silent.lock().contains(&shard) {
            true => (hosts.len(), HEDGE_AFTER),
            false if keys.len() <= FEW_KEYS && self.0.expects_misses.load(Relaxed) => {
                (read_quorum(hosts.len()), ANSWER_WITHIN)
            }
            false => (1, ANSWER_WITHIN),
        };
        let is_answered = timeout(limit, read.run(first_count)).await == Ok(true);
        if !is_answered && !hosts.is_empty() && self.0.silent.lock().insert(shard) {
            tokio::spawn(self.clone().await_hosts(shard, keys[0]));
        }
        self.0.expects_misses.store(!read.replies.iter().any(KeyReplies::is_found), Relaxed);
        read.replies
    }

    /// Takes `shard` off the silent list once enough of its hosts answer, however slowly. Lookups
    /// cannot tell that themselves, since hosts that are merely busy would fail their short wait too.
    async fn await_hosts(self, shard: ShardId, key: Key) {
        let call = GetSets { keys: vec![key], max_bytes: 0 };
        loop {
            let hosts = self.0.directory.hosts(shard).await;
            let calls: FuturesUnordered<_> =
                hosts.iter().map(|&host| call_host(&self.0.network, host, &call)).collect();
            let answers = calls.filter(|reply| ready(matches!(reply, Ok(Ok(_)))));
            let quorum = read_quorum(hosts.len());
            if answers.take_until(sleep(ANSWER_WITHIN)).take(quorum).count().await == quorum {
                break;
            }
            sleep(PROBE_PAUSE).await;
        }
        self.0.silent.lock().remove(&shard);
    }

    /// Says whether enough hosts took all the sets.
    pub(crate) async fn merge(&self, sets: Vec<(Key, ValueSet)>, on_conflict: OnConflict) -> bool {
        let writes = self.by_shard(sets).into_iter().map(|(shard, sets)| async move {
            let (hosts, mut sets) = (self.0.directory.hosts(shard).await, sets.into_iter());
            let mut fewest_copies = CONFIRMED_COPIES;
            while sets.len() > 0 && fewest_copies > 0 {
                let sets = next_batch(&mut sets, BATCH_BYTES, |(_, set)| set.size_bytes());
                let copies = self.write(&hosts, MergeSets { sets, on_conflict }).await;
                fewest_copies = fewest_copies.min(copies);
            }
            fewest_copies >= hosts.len().clamp(1, CONFIRMED_COPIES)
        });
        !join_all(writes).await.contains(&false)
    }

    /// How many hosts have confirmed that they took the sets.
    async fn write(&self, hosts: &[SocketAddr], call: MergeSets) -> usize {
        let (size_bytes, call) = (size_bytes(&call.sets), Arc::new(call));
        let write = |&host: &SocketAddr| {
            let (network, call) = (self.0.network.clone(), call.clone());
            async move { timeout(ANSWER_WITHIN, call_host(&network, host, &*call)).await }
        };
        let (mut replies, mut copies) =
            (hosts.iter().map(write).collect::<FuturesUnordered<_>>(), 0);
        while copies < CONFIRMED_COPIES
            && let Some(reply) = replies.next().await
        {
            copies += usize::from(matches!(reply, Ok(Ok(Ok(())))));
        }
        if !replies.is_empty() {
            self.in_background(size_bytes * replies.len(), replies.for_each(async |_| {}));
        }
        copies
    }

    /// Drops `work` if too much is under way already.
    fn in_background(&self, size_bytes: usize, work: impl Future<Output = ()> + Send + 'static) {
        let size_bytes = size_bytes.min(BACKGROUND_BYTES) as u32;
        if let Ok(room) = self.0.background.clone().try_acquire_many_owned(size_bytes) {
            tokio::spawn(async move {
                work.await;
                drop(room);
            });
        }
    }

    fn by_shard<T>(
        &self,
        items: impl IntoIterator<Item = (Key, T)>,
    ) -> BTreeMap<ShardId, Vec<(Key, T)>> {
        let (mut sorted, shard_count) =
            (BTreeMap::<_, Vec<_>>::new(), self.0.directory.shard_count());
        for (key, item) in items {
            sorted.entry(key.shard(shard_count)).or_default().push((key, item));
        }
        sorted
    }
}

fn sets_of(user: &str, entries: Vec<KvEntry>) -> Vec<(Key, ValueSet)> {
    let written = Use::now(user);
    let fitting = entries.into_iter().filter(|it| it.value.len() <= MAX_BYTES_PER_KEY);
    let sets = fitting.map(|KvEntry { key, id, value }| {
        (key, ValueSet(vec![SetValue { id, bytes: value, uses: vec![written] }]))
    });
    sets.collect()
}

pub(crate) fn size_bytes(sets: &[(Key, ValueSet)]) -> usize {
    sets.iter().map(|(_, set)| set.size_bytes()).sum()
}

/// A pooled connection may have died with an earlier run of the host, so that is tried once more.
async fn call_host<C: Call>(
    network: &Network,
    host: SocketAddr,
    call: &C,
) -> Result<C::Reply, NetError> {
    match network.call(host, call).await {
        Err(NetError::Closed) => network.call(host, call).await,
        outcome => outcome,
    }
}
