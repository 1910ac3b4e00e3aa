//! Records where packs are and what keeps them alive. It is a pure state machine, with one instance
//! in each shard's log.
//!
//! A pack's entry lives in the shard that its id hashes to. So do its *names*, the handles of the
//! objects whose roots it has, and its *hooks*, a sample of its chunks' hashes for deduplication. A
//! pin lives in the shard of its handle. A *hold* keeps a pack from being collected for one period
//! of the garbage collector. A command may arrive twice, or long after its sender has
//! gone, so each that could undo something newer says what it saw, and is refused if that has changed.
//!
//! The catalog's clock is logical. Only the collector advances it, after it has waited that long.

mod accounts;
mod apply;
mod holders;
mod messages;
mod pins;
mod pruning;
mod state;
pub use accounts::{AccountCommand, OverQuota};
pub use messages::{
    Command, CopyOrders, CopyReport, Exemption, Holder, PackReport, Pin, PinNote, Reply, Standing,
    TaskTag,
};
pub use pins::Claim;
pub use pruning::{PackPart, Pruning, UnusedParts};
pub use state::Catalog;
