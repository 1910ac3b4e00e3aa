//! Says when a write must wait for a second machine, because all that keep copies but one are down.

use kiln_catalog::LiveNodes;
use kiln_protocol::RosterEntry;
use kiln_types::Spread;

/// Whether nothing may be confirmed until it is on two machines, even if that means waiting for a keeper
/// that is down.
pub fn needs_two_machines(roster: &[RosterEntry]) -> bool {
    Spread::possible_on(roster.iter().filter(|it| !it.draining).map(|it| &it.info)).spans_machines()
}

/// What decides whether copies are enough to be confirmed. Repair goes by what is possible instead.
pub fn confirming_nodes(roster: &[RosterEntry]) -> LiveNodes {
    let live_nodes = LiveNodes::of(roster.iter().filter(|it| it.is_keeping()).map(|it| &it.info));
    live_nodes.on_two_machines_if(needs_two_machines(roster))
}
