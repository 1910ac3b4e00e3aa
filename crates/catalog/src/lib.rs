//! Where packs are, and what keeps them alive: a pure state machine, one in each shard's log.
//!
//! A pack, and the names and hooks that lead to it, live in the shard that its id hashes to. A pin
//! lives in the shard of its handle. Every command is safe to repeat.
//!
//! The catalog's clock is logical. Only the collector advances it, after waiting that long.

mod apply;
mod messages;
mod query;
mod state;
#[cfg(test)]
mod tests;

pub use apply::COLLECTED_PERIODS;
pub use messages::{
    Added, Answer, Census, Command, Holder, Location, PackFacts, Pin, Query, Reply, Scanned,
    Shortfall,
};
pub use state::Catalog;
