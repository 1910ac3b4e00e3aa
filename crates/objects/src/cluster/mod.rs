//! The rest of the cluster, as one process sees it: the catalog, and the nodes that hold packs.

mod catalog;
mod choose;
mod count_copies;
mod durability;
mod fetch;
mod link_test;
mod locate;
mod missing;
mod moves;
mod names;
mod peer_health;
mod proxy;
mod room;
mod shards;
mod ship;

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

pub use catalog::{CatalogClient, HoldOutcome, facts};
pub use choose::Preference;
pub use count_copies::ReportedCopies;
pub use durability::{confirming_nodes, durability};
pub use fetch::{FetchFailure, WantedRecords};
use kiln_net::{Call, NetError, Network, Patience, express};
use kiln_protocol::RosterEntry;
use kiln_types::{HoldEpoch, NodeId, NodeInfo, NodeRef, PackId};
pub use shards::Shards;
pub use ship::{CopyGoal, Shipment};
use tokio::sync::watch;

use crate::{StoreError, Tuning};

/// The network layer notices a silent peer sooner than this. This timeout is for a peer whose disk
/// hangs.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// One process's way to the catalog and to holders, with what it has learnt of them.
pub struct Cluster {
    /// Every shard's catalog.
    pub catalog: CatalogClient,
    /// Where its ordinary tasks and blocking work run.
    pub ordinary_runtime: tokio::runtime::Handle,
    /// Its timings.
    pub tuning: Tuning,
    /// Where this process listens, if it is a node.
    pub address: Option<SocketAddr>,
    id: Option<NodeId>,
    /// Object bytes that it has sent to nodes.
    pub sent_bytes: AtomicU64,
    /// The size of the packs that are on their way to their holders.
    shipping_bytes: AtomicU64,
    /// Its connections.
    pub network: Network,
    /// The packs that it has failed to find.
    pub missing: missing::MissingTracker,
    /// Odd, and different in each process. It spreads readers over holders.
    salt: u64,
    /// The latest epoch that this process has heard of. A client never hears of one.
    epoch: watch::Sender<Option<HoldEpoch>>,
    health: peer_health::PeerHealth,
    locations: locate::Locations,
    roster: moves::RecentRoster,
    proxy: proxy::ProxyClient,
}

impl Cluster {
    /// `me` is the node that this process is, if any.
    pub fn new(
        network: Network,
        shards: Arc<dyn Shards>,
        runtime: tokio::runtime::Handle,
        tuning: Tuning,
        me: Option<NodeRef>,
        proxy: watch::Receiver<Option<SocketAddr>>,
        down: watch::Receiver<Arc<BTreeSet<SocketAddr>>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            catalog: CatalogClient::new(shards, tuning.patience()),
            ordinary_runtime: runtime,
            tuning,
            address: me.map(|me| me.address),
            id: me.map(|me| me.id),
            sent_bytes: AtomicU64::new(0),
            shipping_bytes: AtomicU64::new(0),
            network,
            missing: missing::MissingTracker::default(),
            salt: rand::random::<u64>() | 1,
            epoch: watch::Sender::default(),
            health: peer_health::PeerHealth::new(down),
            locations: locate::Locations::default(),
            roster: moves::RecentRoster::default(),
            proxy: proxy::ProxyClient::new(proxy),
        })
    }

    /// Where to run work that the caller will wait for, so that it keeps the caller's [class](express::Class).
    pub fn runtime(&self) -> &tokio::runtime::Handle {
        express::current().unwrap_or(&self.ordinary_runtime)
    }

    /// Calls a node's store. One that fails or hangs becomes a suspect.
    pub async fn call<C: Call>(&self, to: SocketAddr, request: &C) -> Result<C::Reply, NetError> {
        let is_moving = || self.is_queueing(to);
        let reply = Patience::within(CALL_TIMEOUT, is_moving, self.network.call(to, request)).await;
        reply.unwrap_or(Err(NetError::Silent)).inspect_err(|_| self.health.suspect(to))
    }

    /// Whether this is a client whose calls to `peer` wait behind its own bytes, which are moving.
    /// Its link may be of any speed. A node's traffic never ends, so it would excuse any peer.
    pub fn is_queueing(&self, peer: SocketAddr) -> bool {
        self.address.is_none() && self.network.is_backlogged(peer)
    }

    /// Whether that is so of another peer too. To ask a further one would then only add to the queue.
    fn is_congested(&self, peer: SocketAddr) -> bool {
        self.address.is_none() && self.network.is_congested(peer)
    }

    /// An epoch that has been opened, and so dates any hold that is made after this call.
    pub fn epoch(&self) -> HoldEpoch {
        self.epoch.borrow().unwrap_or_default()
    }

    /// Like [`Self::epoch`], but a node that has just started first waits to hear of one.
    pub async fn await_epoch(&self) -> HoldEpoch {
        if self.epoch.borrow().is_none() {
            _ = self.epoch.subscribe().wait_for(Option::is_some).await;
        }
        self.epoch()
    }

    /// Notes that `epoch` has been opened.
    pub fn learn_epoch(&self, epoch: HoldEpoch) {
        self.epoch.send_modify(|known| *known = Some(epoch).max(*known));
    }

    /// Raises the replication factor of the packs that an object needs. The packs that those merely
    /// refer to are raised in the background, since anyone can put a long chain of references below
    /// a pack.
    pub async fn raise_copies_of_needed(
        self: &Arc<Self>,
        packs: Vec<PackId>,
        copies: u8,
    ) -> Result<(), StoreError> {
        let (this, rest) = (self.clone(), self.catalog.raise_copies_of_layer(packs, copies).await?);
        self.ordinary_runtime.spawn(async move { this.catalog.raise_copies(rest, copies).await });
        Ok(())
    }

    /// Marks a peer that was slow or failed, so that it is tried last for a while.
    pub fn suspect(&self, peer: SocketAddr) {
        self.health.suspect(peer);
    }

    /// Whether a peer is down, or has recently been slow or failed.
    pub fn is_suspect(&self, peer: SocketAddr) -> bool {
        self.health.is_suspect(peer)
    }

    /// Runs `work` with a timeout. Unlike Tokio's timeout, this can be used on any thread.
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let timeout = {
            let _context = self.runtime().enter();
            tokio::time::timeout(limit, work)
        };
        timeout.await.ok()
    }
}

/// Rendezvous hashing: orders nodes differently for each pack, and the same way in every process.
///
/// An upload's scattered copy goes to a node that ranks ahead of the holders of its stripes, and
/// readers try holders in this order. So they prefer the scattered copy without being told which it
/// is.
pub fn rank(pack: PackId, node: NodeId) -> [u8; 32] {
    blake3::Hasher::new().update(&pack.0).update(&node.0).finalize().into()
}

/// `nodes`, in order of [`rank`].
pub fn ranked(pack: PackId, nodes: &[NodeInfo]) -> Vec<&NodeInfo> {
    let mut nodes: Vec<_> = nodes.iter().collect();
    nodes.sort_by_cached_key(|info| rank(pack, info.node.id));
    nodes
}

/// The nodes that are up, in the order in which to give them work on a pack. Quarantined nodes may
/// be unreachable, so they come last.
pub fn candidates(pack: PackId, roster: &[RosterEntry]) -> Vec<&NodeInfo> {
    let mut up = Vec::from_iter(roster.iter().filter(|it| it.is_up()));
    up.sort_by_cached_key(|it| (it.quarantined, rank(pack, it.info.node.id)));
    up.into_iter().map(|it| &it.info).collect()
}

/// Those of the [`candidates`] that keep copies.
pub fn keepers(pack: PackId, roster: &[RosterEntry]) -> Vec<&NodeInfo> {
    candidates(pack, roster).into_iter().filter(|it| it.keeps_copies()).collect()
}
