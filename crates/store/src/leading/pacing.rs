//! Paces repair by each node's link, so that it is as fast as the nodes that take part, however many they are.
//!
//! A node sends two large packs at a time and receives two. That keeps an idle link full, and on a busy one they are two
//! flows among a build's dozens. Small packs cost only round trips, so more of them go at once.

use std::{collections::BTreeMap, sync::Arc};

use kiln_format::MAX_PACK_BYTES;
use kiln_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What one shard's repair may have on its way from a node, and what to one.
const LINK_BYTES: u32 = 2 * MAX_PACK_BYTES as u32;
const LEAST_CHARGED_BYTES: u32 = LINK_BYTES / 32;

/// One direction of every node's link, during one pass of repair.
#[derive(Default)]
pub(super) struct Links(Mutex<BTreeMap<NodeId, NodeLink>>);

struct NodeLink {
    room: Arc<Semaphore>,
    /// All that it has been given in this pass.
    given_bytes: u64,
}

impl Links {
    /// Gives a pack to whichever of `nodes` has been given least, and returns once its link has room.
    pub async fn take_turn(
        &self,
        nodes: impl Iterator<Item = NodeId>,
        size_bytes: u32,
    ) -> Option<(NodeId, OwnedSemaphorePermit)> {
        let charged_bytes = size_bytes.clamp(LEAST_CHARGED_BYTES, LINK_BYTES / 2);
        let (node, room) = {
            let mut links = self.0.lock();
            let node = nodes.min_by_key(|node| links.get(node).map(|it| it.given_bytes))?;
            let unused =
                || NodeLink { room: Semaphore::new(LINK_BYTES as usize).into(), given_bytes: 0 };
            let link = links.entry(node).or_insert_with(unused);
            link.given_bytes += u64::from(charged_bytes);
            (node, link.room.clone())
        };
        Some((node, room.acquire_many_owned(charged_bytes).await.ok()?))
    }
}

#[test]
fn each_holder_sends_two_large_packs_at_once_or_many_small_ones() {
    use futures::FutureExt;

    let nodes = Vec::from_iter((0..50).map(|number| NodeId::from_name(&format!("n{number}"))));
    for (size_bytes, each_count) in [(8 << 20, 2), (100, 32)] {
        let links = Links::default();
        let turn = || links.take_turn(nodes.iter().copied(), size_bytes).now_or_never().flatten();
        assert_eq!(Vec::from_iter(std::iter::from_fn(turn)).len(), nodes.len() * each_count);
    }
}
