//! Reads and writes keys on their hosts.
//!
//! A write goes to all of a shard's hosts, and returns once two have it. A read asks one host, and
//! then the others for the keys that it did not have. So no single host that is slow, down or empty
//! causes a miss. While reads keep finding nothing, a small read asks all the hosts at once, which
//! saves a round trip.
//!
//! Each call goes to several hosts, so small reads and small writes that overlap share their calls.
//! A node that is no host has one of them do all this for it (`relayed`).

mod relayed;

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

use crate::{
    Directory, Key, KvEntry, Lookup, MAX_BYTES_PER_KEY,
    set::{OnConflict, SetValue, Use, ValueSet},
    wire::{BATCH_BYTES, GetSets, MergeSets, next_batch},
};

/// How long the first host has to answer before the others are asked.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// A miss costs a task's whole run, so hosts that are only busy or just starting are waited for.
const ANSWER_WITHIN: Duration = Duration::from_secs(4);
const PROBE_PAUSE: Duration = Duration::from_millis(500);
/// A lookup of more keys never asks every host at once, since each would send all that it found.
const FEW_KEYS: usize = 16;
/// A larger write is not batched with others, and nor is a lookup of more than [`FEW_KEYS`].
const SMALL_WRITE_BYTES: usize = 16 << 10;
/// The longest that a small lookup or write waits for others to share its calls.
const BATCH_LOOKUPS_FOR: Duration = Duration::from_millis(4);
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
    /// Picks the host to ask first. It moves on when that host is slow or fails.
    turn: AtomicUsize,
    relay: relayed::RelayChoice,
    /// Whether the latest lookup found none of its keys.
    expects_misses: AtomicBool,
    /// The shards of which too few hosts answer. Lookups there wait only briefly.
    silent: Mutex<BTreeSet<ShardId>>,
    background: Arc<Semaphore>,
    /// Indexed by shard.
    batchers: Vec<ShardBatchers>,
}

struct ShardBatchers {
    lookups: Arc<Batcher<Vec<Key>, Vec<KeyReplies>>>,
    writes: Arc<Batcher<Vec<(Key, ValueSet)>, bool>>,
}

/// What the hosts have said of one key so far.
#[derive(Clone, Default)]
struct KeyReplies {
    set: ValueSet,
    /// Some host has answered that it does not have the key.
    is_missing_on_a_host: bool,
    /// Some host had no room for it in its answer.
    is_deferred: bool,
}

impl KeyReplies {
    fn is_found(&self) -> bool {
        !self.set.0.is_empty()
    }
}

impl Kv {
    /// A client that finds hosts through `directory`.
    pub fn new(network: Network, directory: Arc<dyn Directory>) -> Self {
        let turn = AtomicUsize::new(usize::from(rand::random::<u16>()));
        let background = Arc::new(Semaphore::new(BACKGROUND_BYTES));
        let batchers = ShardId::all(directory.shard_count()).map(|_| ShardBatchers {
            lookups: Batcher::new(BATCH_LOOKUPS_FOR),
            writes: Batcher::new(BATCH_WRITES_FOR),
        });
        Self(Arc::new(KvInner {
            network,
            directory,
            turn,
            relay: relayed::RelayChoice::default(),
            expects_misses: AtomicBool::new(false),
            silent: Mutex::default(),
            background,
            batchers: batchers.collect(),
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
        self.0.batchers[usize::from(shard.0)].writes.call(sets, write_all).await == Some(true)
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
        if keys.len() <= FEW_KEYS {
            let this = self.clone();
            let ask_for_all = move |lookups: Vec<Vec<Key>>| async move {
                let max_bytes = if lookups.len() == 1 { max_bytes } else { BATCH_BYTES };
                let mut replies =
                    this.ask_shard(shard, &lookups.concat(), max_bytes).await.into_iter();
                lookups.iter().map(|keys| replies.by_ref().take(keys.len()).collect()).collect()
            };
            let batcher = &self.0.batchers[usize::from(shard.0)].lookups;
            let replies = batcher.call(keys.to_vec(), ask_for_all).await.unwrap_or_default();
            // Other lookups' values may have filled the answer.
            if replies.iter().any(|it| !it.is_deferred) {
                return replies;
            }
        }
        self.ask_shard(shard, keys, max_bytes).await
    }

    async fn ask_shard(&self, shard: ShardId, keys: &[Key], max_bytes: usize) -> Vec<KeyReplies> {
        let mut all_replies = vec![KeyReplies::default(); keys.len()];
        let mut hosts = self.0.directory.hosts(shard).await;
        let mut quorum = read_quorum(hosts.len());
        let turn = self.0.turn.load(Relaxed);
        let Some(first) = turn.checked_rem(hosts.len()) else { return all_replies };
        if keys.len() > FEW_KEYS || !self.0.expects_misses.load(Relaxed) {
            if self
                .ask(&hosts[first..=first], 1, HEDGE_AFTER, keys, max_bytes, &mut all_replies)
                .await
            {
                hosts.remove(first);
                quorum -= 1;
            } else {
                self.0.turn.store(turn + 1, Relaxed);
            }
        }
        let (is_silent, quorum) = (self.0.silent.lock().contains(&shard), quorum.max(1));
        let limit = if is_silent { HEDGE_AFTER } else { ANSWER_WITHIN };
        let is_answered = self.ask(&hosts, quorum, limit, keys, max_bytes, &mut all_replies).await;
        if !is_answered && hosts.len() >= quorum && self.0.silent.lock().insert(shard) {
            tokio::spawn(self.clone().await_hosts(shard, keys[0]));
        }
        self.0.expects_misses.store(!all_replies.iter().any(KeyReplies::is_found), Relaxed);
        all_replies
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

    /// Asks `hosts` for the keys that are neither found nor deferred yet. Says whether, within
    /// `limit`, all of those were found or `quorum` hosts answered.
    async fn ask(
        &self,
        hosts: &[SocketAddr],
        mut quorum: usize,
        limit: Duration,
        keys: &[Key],
        max_bytes: usize,
        all_replies: &mut [KeyReplies],
    ) -> bool {
        let open = keys.iter().zip(all_replies).filter(|(_, it)| !it.is_found() && !it.is_deferred);
        let (keys, mut open): (Vec<Key>, Vec<_>) = open.unzip();
        let call = GetSets { keys, max_bytes };
        let calls: FuturesUnordered<_> =
            hosts.iter().map(|&host| call_host(&self.0.network, host, &call)).collect();
        let mut replies = std::pin::pin!(calls.take_until(sleep(limit)));
        while quorum > 0 && !open.iter().all(|it| it.is_found()) {
            let Some(reply) = replies.next().await else { return false };
            let Ok(Ok(sets)) = reply else { continue };
            // A host that answers for no key at all must not defer them all for ever.
            if sets.is_empty() {
                continue;
            }
            let mut sets = sets.into_iter();
            for key_replies in &mut open {
                match sets.next() {
                    None => key_replies.is_deferred = true,
                    Some(set) if set.0.is_empty() => key_replies.is_missing_on_a_host = true,
                    Some(set) => key_replies.set.merge(set, OnConflict::KeepExisting),
                }
            }
            quorum -= 1;
        }
        true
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

/// How many hosts a read must hear from, so that it sees every confirmed write.
fn read_quorum(host_count: usize) -> usize {
    (host_count + 1).saturating_sub(CONFIRMED_COPIES).max(1)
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

#[cfg(test)]
mod tests {
    use kiln_net::{Role, Router, testing::Hub};

    use super::*;

    struct Hosts(Vec<SocketAddr>);

    #[async_trait::async_trait]
    impl Directory for Hosts {
        fn shard_count(&self) -> u16 {
            1
        }

        async fn hosts(&self, _: ShardId) -> Vec<SocketAddr> {
            self.0.clone()
        }

        fn hosted_here(&self) -> Vec<ShardId> {
            Vec::new()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hosts_that_were_silent_are_waited_for_again_once_they_are_only_slow() {
        let (hub, delay) = (Hub::new(), Arc::new(Mutex::new(Duration::from_secs(60))));
        let serve = |name| {
            let (host, delay, mut router) =
                (hub.endpoint(name, Role::Node), delay.clone(), Router::new());
            router.on_call(move |_, _: GetSets| {
                let answered = sleep(*delay.lock());
                let value = SetValue { id: 0, bytes: "value".into(), uses: vec![Use::now("ada")] };
                futures::FutureExt::map(answered, |()| Ok(vec![ValueSet(vec![value])]))
            });
            host.serve(router);
            host.address()
        };
        let hosts = Arc::new(Hosts(["n0", "n1", "n2"].map(serve).into()));
        let kv = Kv::new(hub.endpoint("client", Role::Node).network(), hosts);
        assert_eq!(kv.get("ada", &[Key([0; 32])], 0).await, [Lookup::Missing]);
        *delay.lock() = Duration::from_secs(1);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(kv.get("ada", &[Key([0; 32])], 0).await, [Lookup::Found(vec!["value".into()])]);
    }
}
