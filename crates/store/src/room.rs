//! Finds the few nodes that have room in a large cluster that is mostly full.
//!
//! A writer cannot offer its pack to thousands of nodes, nor may each writer ask them all. So all
//! writers ask the same node, which surveys the cluster at most every few seconds.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use kiln_objects::GetStats;
use kiln_types::{NodeId, NodeInfo};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use super::StoreNode;

const SURVEY_LASTS: Duration = Duration::from_secs(5);
const ASKS_AT_ONCE: usize = 256;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Few enough that a shipment can try them all.
const LISTED_NODES: usize = 32;

/// When the last survey ended, and the nodes that had most room.
#[derive(Default)]
pub(super) struct RoomSurvey(Mutex<Option<(Instant, Vec<NodeId>)>>);

impl StoreNode {
    pub(super) async fn on_find_room(self: Arc<Self>) -> Option<Vec<NodeId>> {
        let mut last = self.room_survey.0.lock().await;
        if last.as_ref().is_none_or(|(ended, _)| ended.elapsed() > SURVEY_LASTS) {
            let up = self.cluster.catalog.nodes_up().await.ok()?;
            let asks = stream::iter(up).map(|info| self.room_of(info));
            let mut rooms: Vec<_> = asks.buffer_unordered(ASKS_AT_ONCE).collect().await;
            rooms.sort_unstable_by_key(|&(_, room_bytes)| Reverse(room_bytes));
            let roomiest = rooms.iter().take(LISTED_NODES).filter(|it| it.1 > 0);
            *last = Some((Instant::now(), roomiest.map(|it| it.0).collect()));
        }
        last.as_ref().map(|(_, nodes)| nodes.clone())
    }

    async fn room_of(&self, NodeInfo { node, .. }: NodeInfo) -> (NodeId, u64) {
        let stats = timeout(ANSWER_WITHIN, self.cluster.call(node.address, &GetStats)).await;
        (node.id, stats.ok().and_then(Result::ok).map_or(0, |it| it.room_bytes))
    }
}
