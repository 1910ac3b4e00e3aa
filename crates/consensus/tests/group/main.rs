//! A shard's replicas, together. Time is simulated, so the deadlines here do not depend on load.
#![allow(clippy::unwrap_used, reason = "helpers of tests may panic too")]

mod bad_disks;
mod cluster;
mod forcing;
mod four;
mod growing;
mod identity;
mod leading;
mod left_behind;
mod mid_change;
mod moving;
mod old_disks;
mod open;
mod racks;
mod replacing;
mod snapshots;
mod stuck;
