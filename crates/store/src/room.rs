//! Finds the few nodes that have room in a large cluster that is mostly full, and the last rack that has.
//!
//! A writer cannot offer its pack to thousands of nodes, nor may each writer ask them all. So all
//! writers ask the same node, which surveys the cluster at most every few seconds.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use kiln_format::MAX_PACK_BYTES;
use kiln_objects::GetStats;
use kiln_types::{NodeId, NodeInfo};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use super::StoreNode;

const SURVEY_LASTS: Duration = Duration::from_secs(5);
const FIRST_ASKS: usize = 4;
const ASKS_AT_ONCE: usize = 256;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Few enough that a shipment can try them all.
const LISTED_NODES: usize = 32;
/// A node with less room than this may refuse a pack, since it also keeps room to replace one.
const LEAST_ROOM_BYTES: u64 = 2 * MAX_PACK_BYTES as u64 + (1 << 20);

/// When each kind of survey last ended, and what it found.
#[derive(Default)]
pub(super) struct RoomSurvey {
    roomiest: Mutex<Option<(Instant, Vec<NodeId>)>>,
    last_rack: Mutex<Option<(Instant, Option<String>)>>,
}

impl StoreNode {
    pub(super) async fn on_find_room(self: Arc<Self>) -> Option<Vec<NodeId>> {
        let mut last = self.room_survey.roomiest.lock().await;
        if last.as_ref().is_none_or(|(ended, _)| ended.elapsed() > SURVEY_LASTS) {
            let up = self.cluster.catalog.keepers().await.ok()?;
            let asks =
                stream::iter(up).map(|info| self.room_of(info)).buffer_unordered(ASKS_AT_ONCE);
            let mut rooms: Vec<_> = asks
                .map(|(info, room_bytes)| (info.node.id, room_bytes.unwrap_or(0)))
                .collect()
                .await;
            rooms.sort_unstable_by_key(|&(_, room_bytes)| Reverse(room_bytes));
            let roomiest = rooms.iter().take(LISTED_NODES).filter(|it| it.1 > 0);
            *last = Some((Instant::now(), roomiest.map(|it| it.0).collect()));
        }
        last.as_ref().map(|(_, nodes)| nodes.clone())
    }

    pub(super) async fn on_find_last_rack(self: Arc<Self>) -> Option<String> {
        // This is spawned, so that a survey which outlasts its caller's patience serves the next.
        let find = async move {
            let mut last = self.room_survey.last_rack.lock().await;
            if last.as_ref().is_none_or(|(ended, _)| ended.elapsed() > SURVEY_LASTS / 5) {
                let rack = self.survey_racks().await;
                *last = Some((Instant::now(), rack));
            }
            last.clone()?.1
        };
        tokio::spawn(find).await.ok()?
    }

    /// Racks take turns, so that it ends after a few calls where two have room. A node that does not
    /// answer may have some.
    async fn survey_racks(&self) -> Option<String> {
        let (mut up, mut turns) = (self.cluster.catalog.keepers().await.ok()?, BTreeMap::new());
        up.sort_by_cached_key(|info| {
            *turns.entry(info.site().rack.to_owned()).and_modify(|it| *it += 1).or_insert(0)
        });
        let mut roomy = BTreeMap::<_, BTreeSet<_>>::new();
        let (first, rest) = up.split_at(up.len().min(FIRST_ASKS));
        for nodes in [first.to_vec(), rest.to_vec()] {
            let asks = stream::iter(nodes).map(|info| self.room_of(info));
            let mut rooms = asks.buffer_unordered(ASKS_AT_ONCE);
            while roomy.len() < 2
                && let Some((info, room_bytes)) = rooms.next().await
            {
                if room_bytes.is_none_or(|it| it >= LEAST_ROOM_BYTES) {
                    roomy.entry(info.site().rack.to_owned()).or_default().insert(info.machine);
                }
            }
        }
        let (rack, machines) = roomy.pop_first()?;
        (turns.len() > 1 && roomy.is_empty() && machines.len() > 1).then_some(rack)
    }

    async fn room_of(&self, info: NodeInfo) -> (NodeInfo, Option<u64>) {
        let stats = timeout(ANSWER_WITHIN, self.cluster.call(info.node.address, &GetStats)).await;
        (info, stats.ok().and_then(Result::ok).map(|it| it.usable_bytes()))
    }
}
