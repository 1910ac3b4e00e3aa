//! Predicts how long a task will take and where its inputs are cached, from the same user's earlier
//! jobs.
//!
//! When a job ends, this crate computes a profile of it: where each task ran, and the longest path
//! from the task to the job's end. In a later job, it matches each task to its *counterpart*, the
//! earlier task that it most resembles. The crate is pure, and `node/hints/` stores the profiles.
//!
//! No key could name a counterpart, since any of a task's arguments may have changed and the runtime
//! does not know what they mean. So tasks are matched by resemblance, from the root down. A
//! [`ChildrenProfile`] keeps a few of the `features` that told each of one parent's children from its
//! siblings, and a [`Matcher`] gives each new child the one whose features it still has.

mod features;
mod matcher;
mod profile;
mod root;
mod timing;

#[cfg(test)]
mod tests;

pub use matcher::Matcher;
pub use profile::{ChildrenProfile, JobProfile};
pub use root::RootProfile;
