//! What a node's store is given when it opens.

use std::{collections::BTreeSet, net::SocketAddr, path::PathBuf, sync::Arc};

use kiln_net::Network;
use kiln_objects::{Shards, Tuning};
use kiln_types::{NodeInfo, ShardId};
use tokio::sync::watch;

/// Which node this is, and what it may use.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The store's own folder.
    pub dir: PathBuf,
    /// The most that packs and cache take together. The cache gives way to packs.
    pub budget_bytes: u64,
    /// How many holders make an object durable: two, except in a cluster of one node.
    pub copies: u8,
    /// This node, in its current incarnation.
    pub me: NodeInfo,
    /// Timings and the like.
    pub tuning: Tuning,
}

/// The store's connections to the rest of the node.
pub struct Wiring {
    /// Reaches other nodes.
    pub network: Network,
    /// Reaches the shards' leaders.
    pub shards: Arc<dyn Shards>,
    /// The bulk runtime.
    pub runtime: tokio::runtime::Handle,
    /// A few live nodes to replicate to.
    pub partners: watch::Receiver<kiln_types::Partners>,
    /// The node that this one sends the small reads of large blobs through, if any.
    pub proxy: watch::Receiver<Option<SocketAddr>>,
    /// The addresses of the nodes that are said to be down. They are asked last.
    pub down: watch::Receiver<Arc<BTreeSet<SocketAddr>>>,
    /// The shards that this node leads. It repairs their packs, and shard 0's leader collects.
    pub leading: watch::Receiver<BTreeSet<ShardId>>,
    /// Says where archived packs are. Without it, they are found only by their objects' hints.
    pub kv: Option<kiln_kv::Kv>,
}
