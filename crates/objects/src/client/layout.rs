//! Chooses the nodes that an upload's packs go to.
//!
//! Two copies are laid out in long stripes, each overlapping the next by half, so any range up to
//! half a stripe long is wholly on one node. At first the third copy is scattered pack by pack, and
//! readers prefer it, since a few stripes would be too few sources. It is scattered over a few dozen
//! nodes, because a reader needs a connection to each. For the same reason, the small uploads of one
//! client all go to a few nodes.
//!
//! An upload is lost if any one *group* of nodes that share a pack is. So later stripes each have one
//! third node, and go round the same few dozen nodes for as long as that leaves their disks room.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use kiln_catalog::{Holder, LiveNodes};
use kiln_format::Pack;
use kiln_protocol::RosterEntry;
use kiln_types::{Durability, NodeId, NodeInfo, NodeRef, PackId};

use crate::cluster::{confirming_nodes, durability, keepers, rank, ranked};

const HALF_STRIPE_BYTES: u64 = 64 << 20;
const SCATTER_BYTES: u64 = 256 << 20;
const SCATTER_NODES: usize = 48;
const LAP_NODES: u64 = 48;
/// Stripes move on to other nodes once they have taken this part of an average disk.
const LAPS_DISK_PARTS: u64 = 16;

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
    /// The nodes that are up, with neighbours in different racks and on different machines as far as can be.
    ring: Vec<NodeInfo>,
    mean_disk_bytes: u64,
    /// These may be unreachable, so a pack is offered to them last, and they verify an upload last.
    quarantined: HashSet<NodeId>,
    live_nodes: LiveNodes,
    /// How many holders make a pack durable.
    pub least: usize,
    /// How far apart they must be.
    pub durability: Durability,
}

impl UploadLayout {
    pub fn new(seed: PackId, roster: &[RosterEntry]) -> Self {
        let least = if roster.len() == 1 { 1 } else { 2 };
        let up = keepers(seed, roster);
        let quarantined: HashSet<_> =
            roster.iter().filter(|it| it.quarantined).map(|it| it.info.node.id).collect();
        let mut ring = up.clone();
        take_turns(&mut ring, |info| &info.machine);
        take_turns(&mut ring, |info| info.site().rack);
        ring.sort_by_key(|info| quarantined.contains(&info.node.id));
        let disks = up.iter().map(|info| info.disk_bytes);
        Self {
            ring: ring.into_iter().cloned().collect(),
            mean_disk_bytes: disks.fold(0, u64::saturating_add) / up.len().max(1) as u64,
            quarantined,
            durability: durability(roster),
            live_nodes: confirming_nodes(roster),
            least,
        }
    }

    /// Whether this incarnation of the node is up.
    pub fn is_up(&self, node: NodeRef) -> bool {
        self.ring.iter().any(|info| info.node == node)
    }

    /// Whether these holders are enough, and far enough apart.
    pub fn is_durable(&self, holders: &[NodeRef]) -> bool {
        let holders: Vec<_> = holders.iter().copied().map(Holder::from).collect();
        self.live_nodes.is_durable(&holders, self.least as u8)
    }

    /// Gives a different node for each `turn`, starting with one that the upload has written to.
    pub fn any_node(&self, turn: usize) -> Option<SocketAddr> {
        Some(self.ring.get(turn % self.ring.len().max(1))?.node.address)
    }

    fn group_bytes(&self) -> u64 {
        let share_bytes = self.mean_disk_bytes / 4 / u64::from(super::COPIES);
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
        (id, len_bytes): (PackId, u64),
        offset_bytes: u64,
        scattered: &mut Scattered,
    ) -> Vec<&NodeInfo> {
        let node_count = self.ring.len().max(1);
        let first = self.first_holder(offset_bytes / HALF_STRIPE_BYTES) % node_count;
        let striped: Vec<_> =
            self.ring.iter().cycle().skip(first).take(node_count.min(2)).collect();
        // Third copies start from the other end of the ring, away from the stripes.
        if offset_bytes >= SCATTER_BYTES {
            let rest = self.ring.iter().rev().cycle().skip(first).take(node_count);
            let rest = Vec::from_iter(rest.filter(|info| !striped.contains(info)));
            return self.with_quarantined_last([striped, rest].concat());
        }
        let scatter = self.ring.iter().rev().take(SCATTER_NODES);
        let scatter: HashSet<_> = scatter.map(|info| info.node.id).collect();

        let mut rest = ranked(id, &self.ring);
        // These nodes rank ahead of the stripes, so readers would prefer any of them. The one that
        // has been given the fewest bytes so far goes first.
        let preferred_count = rest.iter().take_while(|info| !striped.contains(info)).count();
        rest[..preferred_count].sort_by_key(|info| scattered.get(&info.node.id));
        rest.retain(|info| !striped.contains(info));
        rest.sort_by_key(|info| !scatter.contains(&info.node.id));
        let taken = Vec::from_iter(striped.iter().map(|info| info.site()));
        if let Some(chosen) = rest.iter().min_by_key(|info| info.site().crowding(&taken)) {
            *scattered.entry(chosen.node.id).or_default() += len_bytes;
        }
        self.with_quarantined_last([striped, rest].concat())
    }

    /// Where in the ring the two holders of a half-stripe start.
    fn first_holder(&self, half_stripe: u64) -> usize {
        let has_few_nodes = self.ring.len() as u64 <= 2 * LAP_NODES;
        let laps = self.mean_disk_bytes / LAPS_DISK_PARTS / (2 * HALF_STRIPE_BYTES);
        let laps = if has_few_nodes { 1 } else { laps.max(1) };
        (half_stripe / (laps * LAP_NODES) * LAP_NODES + half_stripe % LAP_NODES) as usize
    }

    fn with_quarantined_last<'a>(&self, mut nodes: Vec<&'a NodeInfo>) -> Vec<&'a NodeInfo> {
        nodes.sort_by_key(|info| self.quarantined.contains(&info.node.id));
        nodes
    }
}

/// Reorders `nodes` so that those of each `kind` take turns, in the order in which the kinds first appear.
fn take_turns<'a>(nodes: &mut [&'a NodeInfo], kind: impl Fn(&'a NodeInfo) -> &'a str) {
    let mut kinds = HashMap::new();
    nodes.sort_by_cached_key(|info| {
        let next = kinds.len();
        let (place, seen_count) = kinds.entry(kind(info)).or_insert((next, 0));
        *seen_count += 1;
        (*seen_count, *place)
    });
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use kiln_protocol::Liveness;
    use kiln_types::Incarnation;
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    fn entry(number: usize) -> RosterEntry {
        let name = format!("n{number}");
        let (id, address) = (NodeId::from_name(&name), ([127, 0, 0, 1], 1).into());
        let info = NodeInfo {
            node: NodeRef { id, incarnation: Incarnation(1), address },
            machine: name.clone(),
            rack: Some(format!("r{}", number / 100)),
            is_transient: false,
            name,
            slots: 1,
            memory_bytes: 1,
            disk_bytes: 100 << 30,
            labels: BTreeSet::new(),
        };
        RosterEntry {
            info,
            liveness: Liveness::Up,
            draining: false,
            given_up: false,
            quarantined: false,
            connected: true,
            wire_version: None,
            running: 0,
            problems: Vec::new(),
        }
    }

    #[test]
    fn losing_a_tenth_of_a_thousand_nodes_seldom_loses_any_of_40_gb() {
        let (roster, mut rng) = (Vec::from_iter((0..1000).map(entry)), StdRng::seed_from_u64(1));
        let (layout, mut scattered) =
            (UploadLayout::new(PackId(rng.random()), &roster), Scattered::new());
        let mut groups = BTreeSet::new();
        for offset in (0..40_u64 << 30).step_by(2 << 20) {
            let holders = layout.targets((PackId(rng.random()), 2 << 20), offset, &mut scattered);
            assert_ne!(holders[0].rack, holders[1].rack);
            groups.insert(BTreeSet::from_iter(holders[..3].iter().map(|it| it.node.id)));
        }
        let loses = |_: &u32| {
            let lost = BTreeSet::from_iter(
                roster.choose_multiple(&mut rng, 100).map(|it| it.info.node.id),
            );
            groups.iter().any(|group| group.is_subset(&lost))
        };
        let losses = (0..2000).filter(loses).count();
        println!("{} groups, {losses} losses in 2,000", groups.len());
        assert!(losses < 240);
    }
}
