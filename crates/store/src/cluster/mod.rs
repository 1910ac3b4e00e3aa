//! The rest of the cluster, as one process sees it: the catalog, and the nodes that hold packs.

mod catalog;
mod choose;
mod fetch;
mod health;
mod locate;
mod shards;
mod ship;

use std::{
    net::SocketAddr,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

pub(crate) use catalog::{Catalog, Held, facts};
pub(crate) use choose::Preference;
pub(crate) use fetch::{Gone, Wanted};
use kiln_net::{Call, NetError, Network};
use kiln_types::{NodeId, NodeInfo, PackId};
pub use shards::{Referred, Shards};
pub(crate) use ship::{Goal, Shipment};

use crate::Tuning;

/// The network notices a silent peer sooner. This is for one whose disk hangs.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Cluster {
    pub catalog: Catalog,
    pub runtime: tokio::runtime::Handle,
    pub tuning: Tuning,
    /// Where this process listens, if it is a node.
    pub address: Option<SocketAddr>,
    pub sent_bytes: AtomicU64,
    pub network: Network,
    /// Odd, and different in each process. It spreads readers over holders.
    salt: u64,
    health: health::Health,
    locations: locate::Locations,
}

impl Cluster {
    pub fn new(
        network: Network,
        shards: Arc<dyn Shards>,
        runtime: tokio::runtime::Handle,
        tuning: Tuning,
        address: Option<SocketAddr>,
    ) -> Arc<Self> {
        Arc::new(Self {
            catalog: Catalog::new(shards, tuning.patience()),
            runtime,
            tuning,
            address,
            sent_bytes: AtomicU64::new(0),
            network,
            salt: rand::random::<u64>() | 1,
            health: health::Health::default(),
            locations: locate::Locations::default(),
        })
    }

    pub async fn call<C: Call>(&self, to: SocketAddr, request: &C) -> Result<C::Reply, NetError> {
        let reply = tokio::time::timeout(CALL_TIMEOUT, self.network.call(to, request)).await;
        reply.unwrap_or(Err(NetError::Silent)).inspect_err(|_| self.health.suspect(to))
    }

    /// Has a peer that was slow tried last, for a while.
    pub fn suspect(&self, peer: SocketAddr) {
        self.health.suspect(peer);
    }

    pub fn is_suspect(&self, peer: SocketAddr) -> bool {
        self.health.is_suspect(peer)
    }

    /// Gives `work` up after `limit`. Unlike Tokio's timeout, it can be used on any thread.
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let timeout = {
            let _context = self.runtime.enter();
            tokio::time::timeout(limit, work)
        };
        timeout.await.ok()
    }
}

/// Orders nodes differently for each pack, and the same way in every process.
///
/// An upload's scattered copy goes to a node that comes before its stripes' in this order, and readers
/// try holders in this order. So they prefer it without being told which it is.
pub(crate) fn rank(pack: PackId, node: NodeId) -> [u8; 32] {
    blake3::Hasher::new().update(&pack.0).update(&node.0).finalize().into()
}

pub(crate) fn ranked(pack: PackId, nodes: &[NodeInfo]) -> Vec<&NodeInfo> {
    let mut nodes: Vec<_> = nodes.iter().collect();
    nodes.sort_by_cached_key(|info| rank(pack, info.node.id));
    nodes
}
