//! What nodes fail together, and how far apart some of them are.

use crate::types::NodeInfo;
use std::collections::BTreeSet;
/// Where a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Site<'a> {
    /// Its rack. A machine that names none is a rack by itself.
    pub rack: &'a str,
    /// Its machine.
    pub machine: &'a str,
}

impl<'a> Site<'a> {
    /// The site of a node on `machine`.
    pub fn new(rack: Option<&'a str>, machine: &'a str) -> Self {
        Self { rack: rack.unwrap_or(machine), machine }
    }
}

/// How many machines and racks some nodes are on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Spread {
    racks: usize,
    machines: usize,
}

impl Spread {
    /// Counts the distinct racks and machines among `sites`.
    pub fn of<'a>(sites: impl IntoIterator<Item = Site<'a>>) -> Self {
        Self::of_keys(sites.into_iter().map(|it| (it.rack, it.machine)))
    }

    /// The same, from anything that stands for each node's rack and machine.
    pub fn of_keys<K: Ord>(sites: impl IntoIterator<Item = (K, K)>) -> Self {
        let (racks, machines): (BTreeSet<K>, BTreeSet<K>) = sites.into_iter().unzip();
        Self { racks: racks.len(), machines: machines.len() }
    }

    /// How far apart copies on `nodes` can be.
    pub fn possible_on<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Self {
        Self::of(nodes.into_iter().filter(|it| it.keeps_copies()).map(NodeInfo::site))
    }

    /// Whether it has more than one machine.
    pub fn spans_machines(self) -> bool {
        self.machines > 1
    }
}
