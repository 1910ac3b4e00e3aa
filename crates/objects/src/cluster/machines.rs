//! Says when a write must wait for a second machine, because all that keep copies but one are down.

use std::time::Duration;

use kiln_catalog::LiveNodes;
use kiln_protocol::RosterEntry;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Cluster;
use crate::Result;

const ASK_EVERY: Duration = Duration::from_secs(2);

/// When the roster was last read for [`needs_two_machines`], and the answer.
pub(super) type RecentNeed = Mutex<Option<(Instant, bool)>>;

/// [`kiln_types::needs_two_machines`], for the nodes of `roster` that stay.
pub fn needs_two_machines(roster: &[RosterEntry]) -> bool {
    let staying = roster.iter().filter(|it| !it.draining);
    kiln_types::needs_two_machines(staying.map(|it| (&it.info, it.is_up())))
}

/// What decides whether copies are enough to be confirmed. Repair goes by what is possible instead.
pub fn confirming_nodes(roster: &[RosterEntry]) -> LiveNodes {
    let live_nodes = LiveNodes::of(roster.iter().filter(|it| it.is_keeping()).map(|it| &it.info));
    live_nodes.on_two_machines_if(needs_two_machines(roster))
}

impl Cluster {
    /// [`needs_two_machines`], as of a moment ago. Ask only where that is in doubt.
    pub async fn needs_two_machines(&self) -> Result<bool> {
        if self.machines.lock().is_none_or(|(at, _)| at.elapsed() >= ASK_EVERY) {
            let needs_two = needs_two_machines(&self.catalog.roster().await?);
            *self.machines.lock() = Some((Instant::now(), needs_two));
        }
        Ok(self.is_known_to_need_two_machines())
    }

    /// What [`Self::needs_two_machines`] last returned.
    pub fn is_known_to_need_two_machines(&self) -> bool {
        self.machines.lock().is_some_and(|(_, needs_two)| needs_two)
    }
}
