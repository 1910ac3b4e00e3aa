//! Predictions about a task, made before it runs. A wrong hint can cost time, but cannot change a
//! result.

use serde::{Deserialize, Serialize};

use crate::types::{NodeId, Span};

/// What a parent's node expects of a child. The default says that nothing is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hint {
    /// The timings of its *counterpart*, which is the task that it most resembles in an earlier job
    /// of the same user.
    pub(crate) last_run: Option<LastRun>,
    /// Whether that counterpart was given the same objects, and named the same ranges of them.
    pub(crate) has_same_inputs: bool,
    /// The longest path from its start to its job's end. A new task is given its parent's, since
    /// it may be as long as any of its siblings.
    pub(crate) path: Span,
    /// The longest path through its whole job.
    pub(crate) job_path: Span,
    /// For a task with no counterpart, the size of its largest input. It stands in for the task's
    /// duration.
    pub(crate) largest_input_bytes: u64,
}

/// Where a task ran in an earlier job, and how long it took. The times leave out all waits for
/// slots and for data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LastRun {
    /// Where it ran.
    pub(crate) node: NodeId,
    /// How long it held a slot.
    pub(crate) computed: Span,
    /// The longest path from its start to its end, through its descendants.
    pub(crate) span: Span,
    /// The longest path from its end to its job's.
    pub(crate) after: Span,
    /// The profile of its children, if it had any.
    pub(crate) children: Option<ProfileId>,
}

/// A hint that a node holds some of a task's inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Near {
    /// The node.
    pub(crate) node: NodeId,
    /// How much it holds.
    pub(crate) bytes: u64,
}

/// Names the profile of one task's children, among those of its user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProfileId {
    /// A hash of the task's id.
    pub(crate) hash: [u8; 8],
    /// How many children it has, so that room can be made for it before it is fetched.
    pub(crate) child_count: u16,
}

impl From<LastRun> for Hint {
    fn from(run: LastRun) -> Self {
        Self { last_run: Some(run), path: run.span + run.after, ..Self::default() }
    }
}
