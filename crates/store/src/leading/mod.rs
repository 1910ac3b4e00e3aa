//! What a node does for the cluster's packs while it leads a shard.
//!
//! Every leader runs `repair` and `trim` for its own shard's packs. Shard 0's leader also runs the
//! `collector`, whose three loops are `collect`, `compact` and `recount`. They make the calls and keep
//! the time, and [`kiln_collector`] decides. After a forced recovery it also runs `relist`.

mod collect;
mod collector;
mod compact;
mod fullness;
mod pacing;
mod plan;
mod recount;
mod relist;
mod repair;
mod trim;
