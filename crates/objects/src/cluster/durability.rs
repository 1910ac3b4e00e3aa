//! Applies the farm's rule of [`Durability`] to shard 0's roster.

use kiln_catalog::LiveNodes;
use kiln_protocol::RosterEntry;
use kiln_types::Durability;

/// What a write must meet before it is confirmed, even if that means waiting for a node that is down.
pub fn durability(roster: &[RosterEntry]) -> Durability {
    let counted = roster.iter().filter(|it| !(it.info.is_transient || it.draining || it.given_up));
    Durability::of(counted.map(|it| (&it.info).into()))
}

/// What decides whether copies are enough to be confirmed. Repair goes by what is possible instead.
pub fn confirming_nodes(roster: &[RosterEntry]) -> LiveNodes {
    let keeping = roster.iter().filter(|it| it.is_keeping());
    LiveNodes::under(&durability(roster), keeping.map(|it| &it.info))
}
