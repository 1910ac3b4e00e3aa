//! Why cached tasks ran, instead of taking an earlier result.

use kiln_types::{Span, TaskId};
use serde::{Deserialize, Serialize};

use crate::watch::JobLookupError;

/// Compares a task, and the cached tasks below it, with those of its owner's earlier jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExplainMisses {
    /// The task. Only what has ended is explained.
    pub task: TaskId,
}
shard_call!(ExplainMisses, "job.misses", Anyone, Result<Misses, JobLookupError>, |this, count| this
    .task
    .job
    .shard(count));

/// The answer to [`ExplainMisses`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Misses {
    /// A few causes for the task itself, if it is cached and ran.
    pub own: Vec<MissCause>,
    /// How many cached tasks ran, of it and those below it.
    pub tasks_run: u64,
    /// The causes that those tasks computed longest for, in that order. A task counts for each of its own.
    pub costliest: Vec<CauseTotal>,
    /// How many of them there was no time to explain in full. They are those that computed least.
    pub unexplained: u64,
}

/// The work that one cause led to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CauseTotal {
    /// The cause.
    pub cause: MissCause,
    /// How many tasks ran because of it.
    pub tasks: u64,
    /// How long they computed for, together.
    pub compute_ms: u64,
    /// The place in the job of the one that computed longest.
    pub example: u32,
    /// How long that one did.
    pub longest: Span,
}

/// One reason for a miss.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MissCause {
    /// Something that it observed in a tree differs.
    Path {
        /// From the root of the tree that it was given. It comes from that task's own arguments.
        path: String,
        /// How.
        change: PathChange,
    },
    /// An argument differs from that of the most similar earlier call.
    Argument {
        /// The function that was called.
        entrypoint: String,
        /// The parameter's name or, if that is unknown, its number.
        name: String,
    },
    /// Its code differs.
    Module,
    /// What it may do differs.
    Capabilities,
    /// None of its owner's latest jobs of this kind made a similar call.
    FirstRun,
    /// The same call last failed, or depended on circumstances such as a refusal.
    NotReusable,
    /// Nothing differs, but the earlier result could not be had.
    NotKept,
    /// Its job asked for nothing to be reused.
    NoCache,
}

/// How a path differs from last time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PathChange {
    /// Its bytes, length, kind, mode or target differ.
    Changed,
    /// It was looked for last time, and was not there.
    Added,
    /// It is no longer there.
    Removed,
    /// It is a folder that was listed, and its entries differ.
    Listing,
}
