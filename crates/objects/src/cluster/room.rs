//! Asks which keepers have room. One whose disk takes no writes has none.

use kiln_protocol::RosterEntry;
use kiln_types::{NodeId, PackId};

use super::{Cluster, candidates};
use crate::wire::FindRoom;

const SURVEYORS: usize = 3;

impl Cluster {
    /// The nodes that have most room in each rack.
    pub async fn find_room(&self, roster: &[RosterEntry]) -> Option<Vec<NodeId>> {
        // Every process asks the same nodes, in the same order.
        for surveyor in candidates(PackId([0; 16]), roster).into_iter().take(SURVEYORS) {
            if let Ok(Some(nodes)) = self.call(surveyor.node.address, &FindRoom).await {
                return Some(nodes);
            }
        }
        None
    }
}
