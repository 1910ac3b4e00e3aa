//! What a node does for the cluster's packs while it leads a shard.
//!
//! Every leader runs `repair` and `trim` for its own shard's packs. Shard 0's leader also runs the
//! garbage collector (`collect`, with `evict` and `billing`) and the compactor (`compact`, with
//! `mark`). Both of those start from `roots`.

mod billing;
mod collect;
mod compact;
mod evict;
mod mark;
mod payer;
mod recount;
mod repair;
mod roots;
mod trim;

pub(super) use billing::Shares;
