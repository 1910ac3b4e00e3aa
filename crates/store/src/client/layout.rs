//! Which nodes an upload's packs go to.
//!
//! Two copies lie in long stripes, each overlapping the next by half, so any range as long as half
//! a stripe is whole on one node. The third is scattered pack by pack, and readers prefer it. It is
//! scattered over a few dozen nodes for each gigabyte, not over all: a reader needs a connection to
//! each, and in a large cluster the handshakes would cost more than the bytes.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
};

use kiln_catalog::{Census, Holder};
use kiln_format::Pack;
use kiln_types::{NodeId, NodeInfo, NodeRef, PackId};

use crate::cluster::ranked;

const HALF_STRIPE_BYTES: u64 = 64 << 20;
const SCATTER_BYTES: u64 = 1 << 30;
const SCATTER_NODES: usize = 48;

/// How many of an upload's scattered bytes each node has been given.
pub(super) type Scattered = HashMap<NodeId, u64>;

pub(super) struct Layout {
    /// The nodes that are up, with neighbours on different machines as far as can be.
    ring: Vec<NodeInfo>,
    census: Census,
    /// How many holders make a pack durable.
    pub least: usize,
}

impl Layout {
    pub fn new(seed: PackId, roster: Vec<(NodeInfo, bool)>) -> Self {
        let least = if roster.len() == 1 { 1 } else { 2 };
        let up: Vec<_> = roster.into_iter().filter_map(|(info, up)| up.then_some(info)).collect();
        // Each machine's place in the order, and how many of its nodes have been seen.
        let mut machines = HashMap::new();
        let mut ring = Vec::new();
        for info in ranked(seed, &up) {
            let next = machines.len();
            let (place, seen_count) = machines.entry(&info.machine).or_insert((next, 0));
            *seen_count += 1;
            ring.push(((*seen_count, *place), info.clone()));
        }
        ring.sort_by_key(|(order, _)| *order);
        Self {
            ring: ring.into_iter().map(|(_, info)| info).collect(),
            census: Census::of(&up),
            least,
        }
    }

    /// Whether these holders are enough, and on enough machines.
    pub fn is_durable(&self, holders: &[NodeRef]) -> bool {
        let holders: Vec<_> = holders.iter().copied().map(Holder::from).collect();
        self.census.is_durable(&holders, self.least as u8)
    }

    /// Another node for each `turn`, starting with one that the upload has written to.
    pub fn any_node(&self, turn: usize) -> Option<SocketAddr> {
        Some(self.ring.get(turn % self.ring.len().max(1))?.node.address)
    }

    /// Every node, best first, for the pack that lies `offset_bytes` into the upload.
    pub fn targets(
        &self,
        pack: &Pack,
        offset_bytes: u64,
        scattered: &mut Scattered,
    ) -> Vec<&NodeInfo> {
        let (id, node_count) = (pack.manifest.id, self.ring.len().max(1));
        let first = (offset_bytes / HALF_STRIPE_BYTES) as usize % node_count;
        let striped: Vec<_> =
            self.ring.iter().cycle().skip(first).take(node_count.min(2)).collect();
        // From the ring's other end, away from the stripes.
        let skipped = (offset_bytes / SCATTER_BYTES) as usize * SCATTER_NODES % node_count;
        let scatter = self.ring.iter().rev().cycle().skip(skipped).take(SCATTER_NODES);
        let scatter: HashSet<_> = scatter.map(|info| info.node.id).collect();

        let mut rest = ranked(id, &self.ring);
        // Readers will prefer any of these to the stripes, so the one with least so far is chosen.
        let preferred_count = rest.iter().take_while(|info| !striped.contains(info)).count();
        rest[..preferred_count].sort_by_key(|info| scattered.get(&info.node.id));
        rest.retain(|info| !striped.contains(info));
        rest.sort_by_key(|info| !scatter.contains(&info.node.id));
        let is_elsewhere = |info: &&&NodeInfo| striped.iter().all(|it| it.machine != info.machine);
        if let Some(chosen) = rest.iter().find(is_elsewhere).or(rest.first()) {
            *scattered.entry(chosen.node.id).or_default() += pack.data.len() as u64;
        }
        [striped, rest].concat()
    }
}
