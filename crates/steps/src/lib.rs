//! Decides when each step of a build runs, and which files it sees. It knows no build tool's format.
//!
//! The steps were written to share one disk, but each runs in a sandbox of its own. A step's *view*
//! is the folders that were sent, with all that was changed by the steps that it comes after, directly
//! or not. So a view does not depend on timing, and an earlier result can be reused for it. Where steps
//! turn out to affect each other although the [`Plan`] does not order them, [`Run`] orders them, and
//! runs the later one again. The results are then those of running the steps one at a time, with each
//! step after those that make what it looks at.
//!
//! The crate is pure, and reaches objects only through a [`Store`]. `crates/driver/guest` runs it.

mod changes;
mod folders;
mod graph;
mod hard_links;
mod lookups;
mod memory;
mod plan;
mod report;
mod run;
mod store;

#[cfg(test)]
mod tests;

pub use hard_links::HARD_LINKS;
pub use plan::{Action, Plan, Step, Times};
pub use report::{News, Report, STEP_FAILED, digest};
pub use run::{Ending, Exit, Run, Start};
pub use store::{BlobId, Item, Store, TreeId};

/// A value, or a sentence that says why the whole build cannot go on.
pub type Result<T, E = String> = std::result::Result<T, E>;
