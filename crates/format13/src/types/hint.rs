//! Predictions about a task, made before it runs. A wrong hint can cost time, but cannot change a
//! result.

use crate::types::{NodeId, Span};
use serde::{Deserialize, Serialize};
/// What a parent's node expects of a child. The default says that nothing is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// The timings of its *counterpart*, which is the task that it most resembles in an earlier job
    /// of the same user.
    pub last_run: Option<LastRun>,
    /// Whether that counterpart was given the same objects, and named the same ranges of them.
    pub has_same_inputs: bool,
    /// The longest path from its start to its job's end. A new task is given its whole job's,
    /// since it may be the longest.
    pub path: Span,
    /// The longest path through its whole job.
    pub job_path: Span,
    /// For a task with no counterpart, the size of its largest input. It stands in for the task's
    /// duration.
    pub largest_input_bytes: u64,
}

/// Where a task ran in an earlier job, and how long it took. The times leave out all waits for
/// slots and for data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastRun {
    /// Where it ran.
    pub node: NodeId,
    /// How long it held a slot.
    pub computed: Span,
    /// The longest path from its start to its end, through its descendants.
    pub span: Span,
    /// The longest path from its end to its job's.
    pub after: Span,
    /// The profile of its children, if it had any.
    pub children: Option<ProfileId>,
}

/// A hint that a node holds some of a task's inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Near {
    /// The node.
    pub node: NodeId,
    /// How much it holds.
    pub bytes: u64,
}

/// Names the profile of one task's children, among those of its user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProfileId {
    /// A hash of the task's id.
    pub hash: [u8; 8],
    /// How many children it has, so that room can be made for it before it is fetched.
    pub child_count: u16,
}

impl From<LastRun> for Hint {
    fn from(run: LastRun) -> Self {
        Self { last_run: Some(run), path: run.span + run.after, ..Self::default() }
    }
}
