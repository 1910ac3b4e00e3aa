//! What one shard's leader asks another, so that equal tasks run once.

use std::sync::Arc;

use kiln_types::{Payload, ShardId, SpecHash, TaskId};
use serde::{Deserialize, Serialize};

/// Asks who owns each key in the reuse index. A key with no owner goes to the task that asks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimKeys {
    /// The shard that the keys hash to.
    pub shard: ShardId,
    /// The answer has the owner of each, in order.
    pub claims: Vec<Claim>,
}
shard_call!(ClaimKeys, "reuse.claim", Node, Vec<TaskId>, |this, _| this.shard);

/// One task's bid to be the one that computes a key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// From [`Spec::reuse_key`](kiln_types::Spec::reuse_key).
    pub key: SpecHash,
    /// The task.
    pub task: TaskId,
    /// An owner that it may take the key from.
    pub displaces: Option<TaskId>,
}

/// Asks how far the owners of some keys have got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetProgress {
    /// The shard of the tasks' jobs.
    pub shard: ShardId,
    /// Each with its key. The answer covers as many of the first of these as fit in a frame.
    pub tasks: Vec<(SpecHash, TaskId)>,
}
shard_call!(GetProgress, "reuse.progress", Node, Vec<Progress>, |this, _| this.shard);

/// How far a task has got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Progress {
    /// It has not been given a node.
    Queued {
        /// The unfinished tasks in its job, which it may be behind.
        job_tasks: u64,
    },
    /// It is under way.
    Running,
    /// This is its accepted result.
    Succeeded(Arc<Payload>),
    /// It failed, was cancelled or has been forgotten.
    Gone,
}
