//! Which nodes keep copies, and which of them each node writes to first.

use serde::{Deserialize, Serialize};

use crate::{Durability, NodeInfo, Spread};

const PARTNERS: usize = 8;

impl NodeInfo {
    /// Whether it is a *keeper*: a node that is given copies, and whose copies count, while it is in
    /// service. Writes, repair, the ledger and the operator's checks all go by this.
    pub fn keeps_copies(&self) -> bool {
        !self.is_transient && self.disk_bytes > 0
    }
}

/// What a node needs to store a pack without the whole roster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Partners {
    /// See [`PartnerRing::partners_of`].
    pub nodes: Vec<NodeInfo>,
    /// The farm's rule, which they cannot meet while too much of the farm is down.
    pub durability: Durability,
}

/// Chooses each node's *partners*: the few others that it stores second copies on and tests its links
/// against, so that it does not need the whole roster.
///
/// They are the nodes that follow it in order of id, which is a hash. So each is a partner of about as
/// many nodes, and one that joins or leaves changes only a few lists.
pub struct PartnerRing<'a> {
    keepers: Vec<&'a NodeInfo>,
    diskless: Vec<&'a NodeInfo>,
    /// How far apart two copies can be.
    needed: Spread,
    has_one_machine: bool,
}

impl<'a> PartnerRing<'a> {
    /// `serving` has the nodes that are in service, in order of id.
    pub fn new(serving: &[&'a NodeInfo]) -> Self {
        let steady = serving.iter().copied().filter(|it| !it.is_transient);
        let (keepers, diskless): (Vec<_>, _) = steady.clone().partition(|it| it.keeps_copies());
        let needed = Spread::possible_on(steady.clone()).needed_for(2);
        Self {
            keepers,
            diskless,
            needed,
            has_one_machine: !Spread::of(steady.map(NodeInfo::site)).spans_machines(),
        }
    }

    /// The best come first. The node may be unable to keep a copy itself, for a reason that no roster
    /// shows yet. So the keepers among them are as far apart as two copies must be, even without it.
    pub fn partners_of(&self, node: &NodeInfo) -> Vec<&'a NodeInfo> {
        let is_apart = |it: &&NodeInfo| {
            (!self.needed.spans_machines() || node.is_transient || it.machine != node.machine)
                && (!self.needed.spans_racks() || it.site().rack != node.site().rack)
        };
        let keepers = following(&self.keepers, node);
        let mut partners = Vec::from_iter(keepers.clone().filter(is_apart).take(PARTNERS));
        let spread = |it: &[&NodeInfo]| Spread::possible_on(it.iter().copied()).needed_for(2);
        let mut reached = spread(&partners);
        let mut others = keepers.clone().filter(|it| it.machine != node.machine).chain(keepers);
        while reached != self.needed
            && let Some(next) = others.next()
        {
            partners.push(next);
            if std::mem::replace(&mut reached, spread(&partners)) == reached {
                partners.pop();
            }
        }
        let witnesses = following(&self.diskless, node)
            .filter(|it| self.has_one_machine || node.is_transient || it.machine != node.machine);
        partners.extend(witnesses.take(PARTNERS.saturating_sub(partners.len())));
        partners
    }
}

/// All of `ring` but `node`, beginning after it.
fn following<'a>(
    ring: &[&'a NodeInfo],
    node: &NodeInfo,
) -> impl Iterator<Item = &'a NodeInfo> + Clone {
    let (before, after) = ring.split_at(ring.partition_point(|it| it.node.id < node.node.id));
    after.iter().chain(before).copied().filter(|it| it.node.id != node.node.id)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnation, NodeId, NodeRef};

    fn node(index: u8, machine: u32, rack: u32, disk_bytes: u64) -> NodeInfo {
        let (id, address) = (NodeId([index; 8]), ([0; 4], 1).into());
        NodeInfo {
            node: NodeRef { id, incarnation: Incarnation(0), address },
            name: index.to_string(),
            machine: format!("m{machine}"),
            rack: Some(format!("r{rack}")),
            slots: 1,
            memory_bytes: 0,
            disk_bytes,
            labels: Default::default(),
            is_transient: false,
        }
    }

    fn assert_partners_are_apart(nodes: &[NodeInfo]) {
        let ring = PartnerRing::new(&Vec::from_iter(nodes));
        for node in nodes {
            let needed = Spread::possible_on(nodes.iter().filter(|&it| it != node)).needed_for(2);
            assert!(Spread::possible_on(ring.partners_of(node)).covers(needed), "{nodes:?}");
        }
    }

    #[test]
    fn in_any_farm_of_five_a_nodes_partners_are_as_far_apart_as_all_the_other_keepers() {
        for layout in 0..8_u32.pow(5) {
            assert_partners_are_apart(&Vec::from_iter((0..5).map(|index| {
                let bits = layout >> (3 * index);
                node(index, bits & 3, bits & 1, (bits & 4).into())
            })));
        }
    }

    #[test]
    fn a_transient_nodes_partners_are_on_two_machines_though_one_has_most_nodes() {
        let mut nodes =
            Vec::from_iter((0..12).map(|index| node(index, (index == 11).into(), 0, 1)));
        nodes[0].is_transient = true;
        assert_partners_are_apart(&nodes);
    }
}
