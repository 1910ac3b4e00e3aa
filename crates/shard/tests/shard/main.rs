//! Plays a client and a node against one real shard, in orders that real ones seldom reach.
#![allow(clippy::unwrap_used)]

mod clients;
mod overload;
mod reuse;
mod rig;
mod sessions;
