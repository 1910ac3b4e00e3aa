//! What a node does for the whole cluster's packs while it leads a shard.

mod collect;
mod repair;
mod shed;
mod trim;
