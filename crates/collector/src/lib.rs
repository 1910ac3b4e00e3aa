//! Plans garbage collection: which packs to delete, which records to prune, and who pays for the rest.
//!
//! It is pure. It is told what the shards and the holders say, and returns what to tell them.
//! `store/leading/` makes those calls and does the waiting, on which the plans' safety also rests.
//!
//! A [`Census`] takes in the pages of every shard's jobs, pins and packs, and becomes a [`Scan`].
//! From a scan come a [`Recount`] and a [`Sweep`], or else a [`Compaction`].
//!
//! All that grows with the number of packs or objects is in `tables`, whose [`Memory`] has a fixed
//! size, and swaps the rest out. The plans come in batches for the same reason.

mod billing;
mod census;
mod compaction;
mod gaps;
mod mark;
mod packs;
mod payer;
mod scan;
mod sweep;
mod tables;
#[cfg(test)]
mod tests;

pub use billing::{INHERITED_SUFFIX, Recount, Shares};
pub use census::Census;
pub use compaction::{Compaction, CompactionStep, Condemnations};
pub use gaps::Doubted;
pub use mark::{Trace, TracedRecords};
pub use scan::{LivePacks, Scan};
pub use sweep::{Garbage, Sweep, SweepStep};
pub use tables::{Memory, PAGE_BYTES, Swap, SwapFile};

/// Why a plan must be dropped, and begun again.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum PlanError {
    #[error("the collector cannot read its tables back from this node's disk: {0}")]
    Swap(#[from] std::io::Error),
    #[error("the catalog listed pack {0} out of order, or in the wrong shard")]
    OutOfOrder(kiln_types::PackId),
}

type Result<T> = std::result::Result<T, PlanError>;

/// A batch ends at this many packs, or with the one that takes it past this many names, references
/// and bytes of records' sets.
const BATCH_PACKS: usize = 16_384;
const BATCH_PARTS: usize = 400_000;
