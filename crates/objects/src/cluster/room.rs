//! Asks which keepers have room. One whose disk takes no writes has none.
//!
//! Copies may share a rack while it is the only one with room, as they do while the others are down.
//! They are still on two machines. They count as short meanwhile, and repair moves them apart later.

use std::time::Duration;

use kiln_catalog::{Holder, LiveNodes};
use kiln_net::Turns;
use kiln_protocol::RosterEntry;
use kiln_types::{NodeId, NodeInfo, PackId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{Cluster, candidates};
use crate::wire::{FindLastRack, FindRoom};

const ASK_EVERY: Duration = Duration::from_secs(2);
/// An answer is at most this old, since the surveyor keeps its own for a second.
pub(super) const STALE_FOR: Duration = Duration::from_millis(3500);
/// An answer that nobody has renewed is believed for this long.
const ANSWER_LASTS: Duration = Duration::from_secs(5);
/// The surveyor may itself wait for a node that is silent.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const SURVEYORS: usize = 3;

#[derive(Default)]
pub(super) struct LastRack {
    answer: Mutex<Option<(Instant, Option<String>)>>,
    turns: Turns,
}

impl LastRack {
    fn answer_within(&self, age: Duration) -> Option<Option<String>> {
        self.answer.lock().clone().filter(|(at, _)| at.elapsed() < age).map(|(_, rack)| rack)
    }
}

impl Cluster {
    /// The nodes that have most room.
    pub async fn find_room(&self, roster: &[RosterEntry]) -> Option<Vec<NodeId>> {
        for surveyor in surveyors(roster) {
            if let Ok(Some(nodes)) = self.call(surveyor.node.address, &FindRoom).await {
                return Some(nodes);
            }
        }
        None
    }

    /// The only rack that has room, if all the others are full. Ask only where that is in doubt.
    pub async fn last_rack(&self) -> Option<String> {
        let _turn = self.last_rack.turns.take(ANSWER_WITHIN * (SURVEYORS as u32 + 1)).await;
        if let Some(rack) = self.last_rack.answer_within(ASK_EVERY) {
            return rack;
        }
        let rack = self.ask_for_last_rack().await;
        *self.last_rack.answer.lock() = Some((Instant::now(), rack.clone()));
        rack
    }

    /// What [`Self::last_rack`] has lately returned.
    pub fn known_last_rack(&self) -> Option<String> {
        self.last_rack.answer_within(ANSWER_LASTS).flatten()
    }

    /// Whether `least` of `holders` count, and are as far apart as a new write would put them.
    pub async fn is_durable(&self, live_nodes: &LiveNodes, holders: &[Holder], least: u8) -> bool {
        live_nodes.is_durable(holders, least)
            || live_nodes.is_durable_in_one_rack(holders, least) && self.last_rack().await.is_some()
    }

    async fn ask_for_last_rack(&self) -> Option<String> {
        let roster = self.catalog.roster().await.ok()?;
        roster.iter().find(|it| it.info.rack.is_some())?;
        for surveyor in surveyors(&roster) {
            let call = self.network.call(surveyor.node.address, &FindLastRack);
            if let Ok(Ok(rack)) = timeout(ANSWER_WITHIN, call).await {
                return rack;
            }
        }
        None
    }
}

/// Every process asks the same nodes, in the same order.
fn surveyors(roster: &[RosterEntry]) -> impl Iterator<Item = &NodeInfo> {
    candidates(PackId([0; 16]), roster).into_iter().take(SURVEYORS)
}
