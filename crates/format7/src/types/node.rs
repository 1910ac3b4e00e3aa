//! How nodes are described to each other.

use std::{collections::BTreeSet, net::SocketAddr};

use serde::{Deserialize, Serialize};

use crate::types::{Incarnation, NodeId};

/// One run of one node, and where to reach it. It is self-contained, so that no node needs a list
/// of all the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct NodeRef {
    /// Which node.
    pub(crate) id: NodeId,
    /// Which run of its process.
    pub(crate) incarnation: Incarnation,
    /// Where it listens.
    pub(crate) address: SocketAddr,
}

/// What a node says of itself when it joins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeInfo {
    /// Who and where it is.
    pub(crate) node: NodeRef,
    /// Its name, unique in the cluster.
    pub(crate) name: String,
    /// The machine that it is on. Copies and replicas are kept on different ones.
    pub(crate) machine: String,
    /// How many tasks it computes for at once. May be zero.
    pub(crate) slots: u32,
    /// The memory that it has for guests.
    pub(crate) memory_bytes: u64,
    /// What its store may take up.
    pub(crate) disk_bytes: u64,
    /// What tasks can ask for it by.
    pub(crate) labels: BTreeSet<String>,
}

impl NodeInfo {
    /// Whether a task that needs `labels` and `memory_bytes` could run here.
    pub(crate) fn suits(&self, labels: &BTreeSet<String>, memory_bytes: u64) -> bool {
        self.slots > 0 && self.memory_bytes >= memory_bytes && self.labels.is_superset(labels)
    }
}
