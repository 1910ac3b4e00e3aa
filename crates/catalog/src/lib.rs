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

mod access;
mod accounts;
mod apply;
mod holders;
mod messages;
mod pins;
mod pruning;
mod query;
mod state;
#[cfg(test)]
mod tests;
mod waiting_writers;

pub use accounts::{
    AccountCommand, Admission, Allowances, OverQuota, Purpose, Recounted, Statement, StorageUsage,
    UNLIMITED_BYTES,
};
pub use apply::COLLECTED_PERIODS;
pub use messages::{
    Answer, Command, CopyOrders, CopyReport, Exemption, Holder, LiveNodes, Location, MAX_BATCH_LEN,
    MisreplicatedPack, PackFacts, PackReport, PackSummary, Pin, PinNote, Query, Reply, ShortCounts,
    Standing, TaskTag, UserPin,
};
pub use pins::Claim;
pub use pruning::{PackPart, PackParts, Pruning, UnusedParts};
pub use state::Catalog;
pub use waiting_writers::WaitingWriters;
