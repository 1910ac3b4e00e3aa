//! Finds the few nodes that have room in a large cluster that is mostly full.
//!
//! A writer cannot offer its pack to thousands of nodes, nor may each writer ask them all. So all
//! writers ask the same node, which surveys the cluster at most every few seconds.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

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

/// When the survey last ended, and what it found.
pub(super) type RoomSurvey = Mutex<Option<(Instant, Vec<NodeId>)>>;

impl StoreNode {
    pub(super) async fn on_find_room(self: Arc<Self>) -> Option<Vec<NodeId>> {
        let mut last = self.room_survey.lock().await;
        if last.as_ref().is_none_or(|(ended, _)| ended.elapsed() > SURVEY_LASTS) {
            let up = self.cluster.catalog.keepers().await.ok()?;
            let asks =
                stream::iter(up).map(|info| self.room_of(info)).buffer_unordered(ASKS_AT_ONCE);
            let mut rooms: Vec<_> = asks.collect().await;
            rooms.retain(|&(_, room_bytes)| room_bytes > 0);
            rooms.sort_unstable_by_key(|&(_, room_bytes)| Reverse(room_bytes));
            // Racks take turns, since a write needs two.
            let mut turns = BTreeMap::new();
            rooms.sort_by_cached_key(|(info, _)| {
                *turns.entry(info.site().rack.to_owned()).and_modify(|it| *it += 1).or_insert(0)
            });
            let roomiest = rooms.iter().take(LISTED_NODES);
            *last = Some((Instant::now(), roomiest.map(|it| it.0.node.id).collect()));
        }
        last.as_ref().map(|(_, nodes)| nodes.clone())
    }

    async fn room_of(&self, info: NodeInfo) -> (NodeInfo, u64) {
        let stats = timeout(ANSWER_WITHIN, self.cluster.call(info.node.address, &GetStats)).await;
        (info, stats.ok().and_then(Result::ok).map_or(0, |it| it.usable_bytes()))
    }
}
