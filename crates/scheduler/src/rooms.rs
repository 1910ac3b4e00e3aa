//! Finds the node that has most room among those that suit a task, without looking at the rest.
//!
//! Tasks that need a label or much memory soon fill the nodes that have it. All the idle nodes of a
//! large farm then have more room than those, and each placement would have to pass over them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kiln_types::{NodeId, NodeInfo, has_labels};

use crate::Needs;

/// Usually one of the first few nodes will do. Trying those is quicker than trying each kind.
const FIRST_TRIES: usize = 8;

/// Orders nodes by how much room they have. The second field breaks ties differently in each shard.
pub(crate) type RoomKey = (i64, u64, NodeId);

/// Nodes of one kind have the same labels, and about as much memory.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodeKind(Arc<(u64, BTreeSet<String>)>);

impl NodeKind {
    pub(crate) fn of(info: &NodeInfo) -> Self {
        let most_bytes = info.memory_bytes.checked_next_power_of_two().unwrap_or(u64::MAX);
        Self(Arc::new((most_bytes, info.labels.clone())))
    }

    fn may_suit(&self, needs: &Needs) -> bool {
        let (most_bytes, labels) = &*self.0;
        *most_bytes >= needs.memory_bytes && has_labels(labels, &needs.labels)
    }
}

/// The nodes that have any room.
#[derive(Default)]
pub(crate) struct Rooms {
    all: BTreeSet<RoomKey>,
    by_kind: BTreeMap<NodeKind, BTreeSet<RoomKey>>,
}

impl Rooms {
    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Notes that a node's room has changed.
    pub(crate) fn change(&mut self, kind: &NodeKind, before: RoomKey, after: RoomKey) {
        if before == after || before.0 <= 0 && after.0 <= 0 {
            return;
        }
        let alike = self.by_kind.entry(kind.clone()).or_default();
        for keys in [&mut self.all, &mut *alike] {
            keys.remove(&before);
            keys.extend((after.0 > 0).then_some(after));
        }
        if alike.is_empty() {
            self.by_kind.remove(kind);
        }
    }

    /// The node with most room that `fits`, which only a node that meets `needs` may.
    pub(crate) fn roomiest(&self, needs: &Needs, fits: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let fits = |key: &&RoomKey| fits(key.2);
        let by_kind = || {
            let kinds = self.by_kind.iter().filter(|(kind, _)| kind.may_suit(needs));
            kinds.filter_map(|(_, keys)| keys.iter().rfind(fits)).max()
        };
        Some(self.all.iter().rev().take(FIRST_TRIES).find(fits).or_else(by_kind)?.2)
    }
}

#[test]
fn a_task_that_few_nodes_suit_is_placed_without_a_look_at_the_others() {
    let kind = |label: &str| NodeKind(Arc::new((1 << 30, [label.into()].into())));
    let (mut rooms, id) = (Rooms::default(), |number: u64| NodeId(number.to_le_bytes()));
    let is_gpu = |node: NodeId| u64::from_le_bytes(node.0).is_multiple_of(100);
    for number in 0..6_000 {
        let (kind, room) = match is_gpu(id(number)) {
            true => (kind("gpu"), 1 + i64::from(number == 700)),
            false => (kind("plain"), 6),
        };
        rooms.change(&kind, (0, number, id(number)), (room, number, id(number)));
    }
    let (needs, looks) =
        (Needs { labels: ["gpu".into()].into(), memory_bytes: 0 }, std::cell::Cell::new(0));
    let fits = |node| {
        looks.set(looks.get() + 1);
        is_gpu(node)
    };
    assert_eq!((rooms.roomiest(&needs, fits), looks.get()), (Some(id(700)), FIRST_TRIES + 1));
}
