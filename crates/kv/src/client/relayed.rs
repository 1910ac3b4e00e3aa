//! Has one host, the *relay*, make a node's small reads and writes for it.
//!
//! A few keys belong to dozens of hosts, and a miss must ask most of those. Through the relay that takes
//! one call on one connection, however many shards there are. `host/relay.rs` is the other side. The relay
//! is only a shortcut: a node that gets no timely answer asks the hosts, and next time another relay.
//!
//! A host has connections to the others anyway. But one leader's lookups seldom overlap, while those of
//! all leaders and nodes do. So a host uses the relay too, for a stream of lookups that each span shards.

use std::{
    collections::VecDeque,
    future::pending,
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use kiln_net::Call;
use kiln_types::ShardId;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{ANSWER_WITHIN, FEW_KEYS, HEDGE_AFTER, Kv, call_host, sets_of, size_bytes};
use crate::{
    Key, KvEntry, Lookup,
    wire::{BATCH_KEYS, HostUnavailable, RELAYED_BYTES, RelayKeys, RelaySets},
};

/// Asking the hosts takes dozens of new connections, which would only add to whatever has made the relay slow.
const BYPASS_AFTER: Duration = Duration::from_secs(1);
/// For how long a node reads from the hosts themselves, once it has had a reason to.
const READS_DIRECTLY_FOR: Duration = Duration::from_secs(10);
/// For how long a node goes by its last look at whether it is a host.
const KNOWS_ROLE_FOR: Duration = Duration::from_secs(10);
/// A host's lookups are a stream if this many of them come within `STREAM_WITHIN`.
const STREAM_LOOKUPS: usize = 8;
const STREAM_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct RelayChoice {
    /// It starts the same on every node, and moves on when that host fails.
    turn: AtomicUsize,
    reads_directly_until: Mutex<Option<Instant>>,
    is_host_until: Mutex<Option<Instant>>,
    /// When this host made its latest small lookups that span shards.
    scattered_lookups: Mutex<VecDeque<Instant>>,
}

impl RelayChoice {
    fn read_directly_for_a_while(&self) {
        *self.reads_directly_until.lock() = Some(Instant::now() + READS_DIRECTLY_FOR);
    }

    /// Notes a small lookup that spans shards, and says whether it is part of a stream.
    fn is_in_stream(&self) -> bool {
        let (mut lookups, now) = (self.scattered_lookups.lock(), Instant::now());
        lookups.push_back(now);
        lookups.len() > STREAM_LOOKUPS
            && lookups.pop_front().is_some_and(|it| now - it < STREAM_WITHIN)
    }
}

impl Kv {
    /// Looks up each key, which counts as a use of its values by `user`.
    ///
    /// The answer holds at most `max_bytes` and one more key's values. The keys beyond that are
    /// [`Lookup::Deferred`], but never all of them.
    pub async fn get(&self, user: &str, keys: &[Key], max_bytes: usize) -> Vec<Lookup> {
        let directly = || Box::pin(self.get_directly(user, keys, max_bytes));
        let Some(patience) = self.patience_with_relay(keys) else { return directly().await };
        let turn = self.0.relay.turn.load(Relaxed);
        let mut relayed = pin!(self.get_by_relay(turn, user, keys, max_bytes));
        match timeout(patience, &mut relayed).await {
            Ok(Some(lookups)) => return lookups,
            Ok(None) => return directly().await,
            Err(_) => {}
        }
        let relayed = async {
            let Some(lookups) = relayed.await else { return pending().await };
            lookups
        };
        tokio::select! {
            biased;
            lookups = relayed => lookups,
            lookups = directly() => {
                self.0.relay.turn.store(turn + 1, Relaxed);
                self.0.relay.read_directly_for_a_while();
                lookups
            }
        }
    }

    /// How long to wait for the relay alone, or `None` if it is not to be asked.
    fn patience_with_relay(&self, keys: &[Key]) -> Option<Duration> {
        let is_shunned =
            self.0.relay.reads_directly_until.lock().is_some_and(|it| Instant::now() < it);
        if is_shunned || !(1..=BATCH_KEYS).contains(&keys.len()) {
            return None;
        }
        if !self.is_host() {
            return Some(BYPASS_AFTER);
        }
        let shard_of = |key: &Key| key.shard(self.0.directory.shard_count());
        let is_scattered =
            keys.len() <= FEW_KEYS && keys.iter().any(|it| shard_of(it) != shard_of(&keys[0]));
        (is_scattered && self.0.relay.is_in_stream()).then_some(HEDGE_AFTER)
    }

    fn is_host(&self) -> bool {
        let (mut until, now) = (self.0.relay.is_host_until.lock(), Instant::now());
        if until.is_none_or(|it| it <= now) {
            *until = (!self.0.directory.hosted_here().is_empty()).then_some(now + KNOWS_ROLE_FOR);
        }
        until.is_some()
    }

    async fn get_by_relay(
        &self,
        turn: usize,
        user: &str,
        keys: &[Key],
        max_bytes: usize,
    ) -> Option<Vec<Lookup>> {
        let call = RelayKeys { user: user.into(), keys: keys.to_vec(), max_bytes };
        let lookups = self.call_relay(turn, &call).await.filter(|it| it.len() == keys.len())?;
        // A rebuild finds much, and all that would pass through one node.
        if max_bytes > RELAYED_BYTES && lookups.contains(&Lookup::Deferred) {
            self.0.relay.read_directly_for_a_while();
            return None;
        }
        Some(lookups)
    }

    /// Like [`Self::put_with_retries`], for the small writes that every node makes all the time.
    /// They go through the relay, which may add up to a fifth of a second.
    pub async fn put_batched(&self, user: &str, entries: Vec<KvEntry>) {
        let call = RelaySets(sets_of(user, entries.clone()));
        let turn = self.0.relay.turn.load(Relaxed);
        if size_bytes(&call.0) > RELAYED_BYTES || self.call_relay(turn, &call).await.is_none() {
            self.put_with_retries(user, entries).await;
        }
    }

    async fn call_relay<T, C>(&self, turn: usize, call: &C) -> Option<T>
    where
        C: Call<Reply = Result<T, HostUnavailable>>,
    {
        // Shard 0's hosts have the most other work.
        let last_shard = ShardId(self.0.directory.shard_count().saturating_sub(1));
        let hosts = self.0.directory.hosts(last_shard).await;
        let relay = hosts[turn.checked_rem(hosts.len())?];
        let reply = timeout(ANSWER_WITHIN, call_host(&self.0.network, relay, call)).await;
        let answer = reply.ok().and_then(Result::ok).and_then(Result::ok);
        if answer.is_none() {
            self.0.relay.turn.store(turn + 1, Relaxed);
        }
        answer
    }
}
