//! Acts as the caching proxy of a group of nodes. `objects/cluster/proxy.rs` is the client side.
//!
//! The proxy verifies nothing, since each reader does. A reader that is given corrupt bytes avoids
//! the proxy for a while.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join_all},
};
use kiln_format::{MAX_CHUNK_BYTES, RecordKind};
use kiln_net::{Role, express::Class};
use kiln_objects::{
    cluster::Preference,
    wire::{
        FetchMode, FetchRangeProofs, FetchRecords, FetchReply, Fetched, MAX_PROVED_RANGE_BYTES,
        MAX_RANGE_PROOFS, Proxied, ProxyItem, ProxyRequest, RangeRequest,
    },
};
use kiln_types::PackId;
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};
use tokio::time::Instant;

use super::StoreNode;

const BUDGET_BYTES: u64 = 64 << 20;
/// About what a Merkle node takes, with the holders of its children.
const NODE_BYTES: u64 = 8 << 10;
/// Cached answers expire, because they name holders, which change, and because they may be corrupt.
const FRESH_FOR: Duration = Duration::from_secs(60);

type ProxyKey = (PackId, ProxyItem);
type InFlightItem = Shared<BoxFuture<'static, Option<Proxied>>>;

/// A fetch, which may have finished, with the time at which it began.
type ProxyFetch = (Instant, Class, InFlightItem);

pub(super) struct ProxyCache(Mutex<Cache<ProxyKey, ProxyFetch, ProxiedWeigher>>);

#[derive(Clone)]
struct ProxiedWeigher;

impl<V> Weighter<ProxyKey, V> for ProxiedWeigher {
    fn weight(&self, (_, piece): &ProxyKey, _: &V) -> u64 {
        match piece {
            ProxyItem::Node(_) => NODE_BYTES,
            ProxyItem::RangeProof(_, range) => {
                NODE_BYTES + range.end.saturating_sub(range.start).min(MAX_PROVED_RANGE_BYTES)
            }
        }
    }
}

impl Default for ProxyCache {
    fn default() -> Self {
        let expected_count = (BUDGET_BYTES / NODE_BYTES) as usize;
        Self(Mutex::new(Cache::with_weighter(expected_count, BUDGET_BYTES, ProxiedWeigher)))
    }
}

impl StoreNode {
    pub(super) async fn on_fetch_by_proxy(
        self: Arc<Self>,
        requests: Vec<ProxyRequest>,
    ) -> Vec<Option<Proxied>> {
        let flights = requests.into_iter().take(MAX_RANGE_PROOFS).map(|it| self.join_or_fetch(it));
        let answers = join_all(Vec::from_iter(flights)).await;
        let size_bytes: usize = answers.iter().flatten().map(Proxied::size_bytes).sum();
        self.cluster.sent_bytes.fetch_add(size_bytes as u64, Relaxed);
        answers
    }

    fn join_or_fetch(
        self: &Arc<Self>,
        ProxyRequest { pack, holders, piece }: ProxyRequest,
    ) -> InFlightItem {
        let (mut cache, key) = (self.proxy_cache.0.lock(), (pack, piece));
        let class = Class::current();
        let is_usable = |(asked, its_class, flight): &&ProxyFetch| {
            asked.elapsed() < FRESH_FOR
                && flight.peek().map_or(*its_class >= class, Option::is_some)
        };
        if let Some((.., flight)) = cache.get(&key).filter(is_usable) {
            return flight.clone();
        }
        self.cluster.learn(pack, holders);
        // This is spawned, so that the fetch finishes even if all its waiters hang up.
        let task = tokio::spawn(self.clone().fetch_piece(pack, key.1.clone()));
        let flight = task.map(|answer| answer.ok().flatten()).boxed().shared();
        cache.insert(key, (Instant::now(), class, flight.clone()));
        flight
    }

    async fn fetch_piece(self: Arc<Self>, pack: PackId, piece: ProxyItem) -> Option<Proxied> {
        let (cluster, is_here) = (self.cluster.clone(), self.disk.copy(pack).is_some());
        match piece {
            ProxyItem::RangeProof(node, range) => {
                let request = RangeRequest { pack, node, range };
                let proof = if is_here {
                    self.proof(request).await
                } else {
                    let holder = cluster.holder_for_range_proofs(pack)?;
                    cluster.try_shortcut(holder, &FetchRangeProofs(vec![request])).await?.pop()?
                };
                proof.map(Proxied::RangeProof)
            }
            ProxyItem::Node(hash) => {
                let (kind, hashes, mode) = (RecordKind::Node, vec![hash], FetchMode::Direct);
                let fetch = FetchRecords { pack, kind, hashes, mode, verify: true };
                let FetchReply { mut answers, directions, .. } = if is_here {
                    self.on_fetch(Role::Node, fetch).await
                } else {
                    let holder = *cluster.sources(pack, Preference::Nearest).first()?;
                    cluster.try_shortcut(holder, &fetch).await?
                };
                let Fetched::Record(record) = answers.pop()? else { return None };
                // A copy, since a slice would keep the whole reply in memory.
                (record.len() <= MAX_CHUNK_BYTES)
                    .then(|| Proxied::Node { record: record.to_vec().into(), directions })
            }
        }
    }
}
