//! How nodes are described to each other.

use crate::types::{Incarnation, NodeId, Site};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, net::SocketAddr};
/// One run of one node, and where to reach it. It is self-contained, so that no node needs a list
/// of all the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeRef {
    /// Which node.
    pub id: NodeId,
    /// Which run of its process.
    pub incarnation: Incarnation,
    /// Where it listens.
    pub address: SocketAddr,
}

/// What a node says of itself when it joins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Who and where it is.
    pub node: NodeRef,
    /// Its name, unique in the cluster.
    pub name: String,
    /// The machine that it is on. Copies and replicas are kept on different ones.
    pub machine: String,
    /// The machines that may be lost together with its own, such as a rack.
    #[serde(default)]
    pub rack: Option<String>,
    /// How many tasks it computes for at once. May be zero.
    pub slots: u32,
    /// The memory that it has for guests.
    pub memory_bytes: u64,
    /// What copies may take up in its store. It is zero for a transient node.
    pub disk_bytes: u64,
    /// What tasks can ask for it by.
    pub labels: BTreeSet<String>,
    /// Whether it may vanish at any moment. It then has no replica, and no copy that counts.
    #[serde(default)]
    pub is_transient: bool,
}

/// What each node of a pool will offer. Tasks may wait for that while the pool has no nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolShape {
    /// How many tasks it computes for at once.
    pub slots: u32,
    /// The memory that it has for guests.
    pub memory_bytes: u64,
    /// What tasks can ask for it by.
    pub labels: BTreeSet<String>,
}

impl PoolShape {
    /// Whether a task that needs `labels` and `memory_bytes` could run on such a node.
    pub fn suits(&self, labels: &BTreeSet<String>, memory_bytes: u64) -> bool {
        self.slots > 0
            && self.memory_bytes >= memory_bytes
            && crate::types::seats::has_labels(&self.labels, labels)
    }
}

impl NodeInfo {
    /// Where it is.
    pub fn site(&self) -> Site<'_> {
        Site::new(self.rack.as_deref(), &self.machine)
    }

    /// Whether a task that needs `labels` and `memory_bytes` could run here.
    pub fn suits(&self, labels: &BTreeSet<String>, memory_bytes: u64) -> bool {
        self.slots > 0
            && self.memory_bytes >= memory_bytes
            && crate::types::seats::has_labels(&self.labels, labels)
    }
}
