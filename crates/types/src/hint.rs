//! Predictions about a task, made before it runs. A wrong hint can cost time, but cannot change a
//! result.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Span};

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

/// What a parent says of a child's place in its job. Only it knows what waits for the child.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    /// How long the child will take.
    pub time: Span,
    /// The longest path from its end to its job's.
    pub after: Span,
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

impl Hint {
    /// The hint for a child that has no counterpart. This task's own path is no limit to that child's,
    /// since the child is new, and this task may have been matched by chance.
    pub fn of_new_child(&self, largest_input_bytes: u64) -> Self {
        let (path, job_path) = (self.path.max(self.job_path), self.job_path);
        Self { path, job_path, largest_input_bytes, ..Self::default() }
    }

    /// Takes the path from `estimate`, but the task's own time from its last run if it had one.
    pub fn estimated(self, estimate: Estimate) -> Self {
        let time = self.last_run.map_or(estimate.time, |run| run.span);
        Self { path: time + estimate.after, ..self }
    }

    /// Whether the task may be on its job's critical path, so that nothing should delay it.
    /// Durations vary from build to build, so this is true of any task whose path is at least a
    /// quarter of the longest.
    pub fn is_urgent(&self) -> bool {
        self.last_run.is_some() && self.path.ms() * 4.0 >= self.job_path.ms()
    }

    /// Whether it is among the few tasks that are likeliest to decide when the job ends.
    pub fn is_critical(&self) -> bool {
        self.last_run.is_some() && self.path.ms() * 4.0 >= self.job_path.ms() * 3.0
    }
}

impl From<LastRun> for Hint {
    fn from(run: LastRun) -> Self {
        Self { last_run: Some(run), path: run.span + run.after, ..Self::default() }
    }
}
