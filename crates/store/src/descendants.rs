//! Finds the Merkle nodes just below a requested node of a tree. They are sent along with it, so
//! that a lookup through several small folders takes one round trip.

use std::collections::{HashSet, VecDeque};

use bytes::Bytes;
use kiln_format::{Hash, LinkedNode, RecordKind};
use kiln_objects::wire::{MAX_BELOW_BYTES, MAX_NODES_BELOW};
use kiln_types::{ObjectKind, PackId};

use super::StoreNode;

/// A reader that asks for more nodes than this at once is doing its own read-ahead, and is sent no
/// extras.
const MAX_ASKED_NODES: usize = 4;

impl StoreNode {
    /// Returns the records of some descendants of `nodes`, breadth first, and appends the decoded
    /// nodes to `nodes`. It takes all of a node's children or none, since one child out of many is
    /// unlikely to be the one that is wanted.
    pub(super) async fn find_descendants(
        &self,
        pack: PackId,
        nodes: &mut Vec<LinkedNode>,
    ) -> Vec<(Hash, Bytes)> {
        let (mut below, mut seen) = (Vec::new(), HashSet::new());
        let Some(copy) = self.disk.copy(pack).filter(|_| nodes.len() <= MAX_ASKED_NODES) else {
            return below;
        };
        let mut room_bytes = MAX_BELOW_BYTES * nodes.len();
        let mut parents = VecDeque::from_iter(0..nodes.len());
        while let Some(parent) = parents.pop_front() {
            let children = nodes[parent].children();
            let children =
                children.filter(|it| it.shape.kind == ObjectKind::Tree && it.pack == pack);
            let slots = Vec::from_iter(children.filter_map(|it| copy.manifest.slot(&it.part.hash)));
            let len_bytes: usize = slots.iter().map(|slot| slot.len_bytes as usize).sum();
            if len_bytes > room_bytes || below.len() + slots.len() > MAX_NODES_BELOW {
                continue;
            }
            room_bytes -= len_bytes;
            for slot in slots.into_iter().filter(|slot| seen.insert(slot.hash)) {
                if let Some(record) = self.disk.record(pack, RecordKind::Node, &slot.hash).await
                    && let Ok(node) = LinkedNode::decode(&slot.hash, &record)
                {
                    parents.push_back(nodes.len());
                    nodes.push(node);
                    below.push((slot.hash, record));
                }
            }
        }
        below
    }
}
