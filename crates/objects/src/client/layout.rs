//! Chooses the nodes that an upload's packs go to.
//!
//! Two copies are laid out in long stripes, each overlapping the next by half, so any range up to
//! half a stripe long is wholly on one node. The third copy is scattered pack by pack, and readers
//! prefer it. It is scattered over a few dozen nodes for each gigabyte, and not over all nodes,
//! because a reader needs a connection to each, and in a large cluster the handshakes would cost
//! more than the bytes.
//!
//! For the same reason, the small uploads of one client all go to a few nodes.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use kiln_catalog::{Holder, LiveNodes};
use kiln_format::Pack;
use kiln_protocol::RosterEntry;
use kiln_types::{NodeId, NodeInfo, NodeRef, PackId};

use crate::cluster::{candidates, rank, ranked};

const HALF_STRIPE_BYTES: u64 = 64 << 20;
const SCATTER_BYTES: u64 = 1 << 30;
const SCATTER_NODES: usize = 48;

const SMALL_UPLOAD_BYTES: u64 = 1 << 20;
/// A client's small uploads share this many nodes, and move on to others after so many bytes. They
/// move on sooner than that where disks are small, so as to take no more than a quarter of each.
const SMALL_GROUP_NODES: usize = 16;
const SMALL_GROUP_BYTES: u64 = 512 << 20;

/// What one client's small uploads have in common.
pub(super) struct SmallUploads {
    seed: u128,
    total_bytes: AtomicU64,
}

impl SmallUploads {
    pub fn new() -> Self {
        Self { seed: rand::random(), total_bytes: AtomicU64::new(0) }
    }

    /// If the pack is all of a small upload, the seed of the group of nodes that it goes to.
    pub fn group_for(
        &self,
        pack: &Pack,
        offset_bytes: u64,
        layout: &UploadLayout,
    ) -> Option<PackId> {
        (offset_bytes + (pack.data.len() as u64) < SMALL_UPLOAD_BYTES).then(|| {
            let group =
                self.total_bytes.fetch_add(pack.data.len() as u64, Relaxed) / layout.group_bytes();
            PackId((self.seed ^ u128::from(group)).to_le_bytes())
        })
    }
}

/// How many of an upload's scattered bytes each node has been given.
pub(super) type Scattered = HashMap<NodeId, u64>;

pub(super) struct UploadLayout {
    /// The nodes that are up, with neighbours on different machines as far as can be.
    ring: Vec<NodeInfo>,
    /// These may be unreachable, so a pack is offered to them last, and they verify an upload last.
    quarantined: HashSet<NodeId>,
    live_nodes: LiveNodes,
    /// How many holders make a pack durable.
    pub least: usize,
}

impl UploadLayout {
    pub fn new(seed: PackId, roster: &[RosterEntry]) -> Self {
        let least = if roster.len() == 1 { 1 } else { 2 };
        let up = candidates(seed, roster);
        let quarantined: HashSet<_> =
            roster.iter().filter(|it| it.quarantined).map(|it| it.info.node.id).collect();
        // Each machine's place in the order, and how many of its nodes have been seen.
        let mut machines = HashMap::new();
        let mut ring = Vec::new();
        for &info in &up {
            let next = machines.len();
            let (place, seen_count) = machines.entry(&info.machine).or_insert((next, 0));
            *seen_count += 1;
            ring.push(((*seen_count, *place), info.clone()));
        }
        ring.sort_by_key(|(order, info)| (quarantined.contains(&info.node.id), *order));
        Self {
            ring: ring.into_iter().map(|(_, info)| info).collect(),
            quarantined,
            live_nodes: LiveNodes::of(up),
            least,
        }
    }

    /// Whether this incarnation of the node is up.
    pub fn is_up(&self, node: NodeRef) -> bool {
        self.ring.iter().any(|info| info.node == node)
    }

    /// Whether these holders are enough, and on enough machines.
    pub fn is_durable(&self, holders: &[NodeRef]) -> bool {
        let holders: Vec<_> = holders.iter().copied().map(Holder::from).collect();
        self.live_nodes.is_durable(&holders, self.least as u8)
    }

    /// Gives a different node for each `turn`, starting with one that the upload has written to.
    pub fn any_node(&self, turn: usize) -> Option<SocketAddr> {
        Some(self.ring.get(turn % self.ring.len().max(1))?.node.address)
    }

    fn group_bytes(&self) -> u64 {
        let disks = self.ring.iter().map(|info| info.disk_bytes);
        let mean_disk_bytes = disks.fold(0, u64::saturating_add) / self.ring.len().max(1) as u64;
        let share_bytes = mean_disk_bytes / 4 / u64::from(super::COPIES);
        share_bytes
            .saturating_mul(SMALL_GROUP_NODES as u64)
            .clamp(SMALL_UPLOAD_BYTES, SMALL_GROUP_BYTES)
    }

    /// Every node, best first, for a small upload's pack.
    pub fn targets_in_group(&self, pack: PackId, group: PackId) -> Vec<&NodeInfo> {
        let mut nodes = ranked(group, &self.ring);
        nodes[..SMALL_GROUP_NODES.min(self.ring.len())]
            .sort_by_cached_key(|info| rank(pack, info.node.id));
        self.with_quarantined_last(nodes)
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
        // Scattered copies start from the other end of the ring, away from the stripes.
        let skipped = (offset_bytes / SCATTER_BYTES) as usize * SCATTER_NODES % node_count;
        let scatter = self.ring.iter().rev().cycle().skip(skipped).take(SCATTER_NODES);
        let scatter: HashSet<_> = scatter.map(|info| info.node.id).collect();

        let mut rest = ranked(id, &self.ring);
        // These nodes rank ahead of the stripes, so readers would prefer any of them. The one that
        // has been given the fewest bytes so far goes first.
        let preferred_count = rest.iter().take_while(|info| !striped.contains(info)).count();
        rest[..preferred_count].sort_by_key(|info| scattered.get(&info.node.id));
        rest.retain(|info| !striped.contains(info));
        rest.sort_by_key(|info| !scatter.contains(&info.node.id));
        let is_elsewhere = |info: &&&NodeInfo| striped.iter().all(|it| it.machine != info.machine);
        if let Some(chosen) = rest.iter().find(is_elsewhere).or(rest.first()) {
            *scattered.entry(chosen.node.id).or_default() += pack.data.len() as u64;
        }
        self.with_quarantined_last([striped, rest].concat())
    }

    fn with_quarantined_last<'a>(&self, mut nodes: Vec<&'a NodeInfo>) -> Vec<&'a NodeInfo> {
        nodes.sort_by_key(|info| self.quarantined.contains(&info.node.id));
        nodes
    }
}
