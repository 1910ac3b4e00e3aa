//! What one shard's leader asks another, so that equal tasks run once.

use std::collections::BTreeSet;

use kiln_types::{ShardId, SpecHash, TaskId};
use serde::{Deserialize, Serialize};

/// Asks which task has set out to compute each key. A key with no owner goes to the task that asks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimKeys {
    /// The shard that the keys hash to.
    pub shard: ShardId,
    /// The answer has the owner of each, in order.
    pub claims: Vec<KeyClaim>,
}
shard_call!(ClaimKeys, "reuse.claim", Node, Vec<TaskId>, |this, _| this.shard);

/// A task's request to be the one that computes the result for a reuse key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyClaim {
    /// From [`Spec::reuse_key`](kiln_types::Spec::reuse_key), or a similarity key.
    pub key: SpecHash,
    /// The task.
    pub task: TaskId,
    /// If this task owns the key, it has ended or been given up on, and the claim takes the key
    /// from it.
    pub displaces: Option<TaskId>,
    /// The owner that the task has been waiting for. A new leader knows no claims, and learns of it so.
    pub awaited: Option<TaskId>,
}

/// Asks how far the owners of some keys have got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetProgress {
    /// The shard of the tasks' jobs.
    pub shard: ShardId,
    /// Whose tasks would wait for them.
    pub user: String,
    /// The answer has the progress of each, in order.
    pub tasks: Vec<TaskId>,
    /// Those of them that are asked to leave the queue, and wait for the asker's result instead. One that
    /// does so is said to have gone.
    pub recalled: Vec<TaskId>,
}
shard_call!(GetProgress, "reuse.progress", Node, Vec<TaskProgress>, |this, _| this.shard);

/// How far a task has got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TaskProgress {
    /// It has not been given a node.
    Queued {
        /// The unfinished tasks in its job, which it may be behind.
        job_tasks: u64,
        /// The labels that its node must have.
        labels: BTreeSet<String>,
        /// The memory that its node must have.
        memory_bytes: u64,
        /// Whether it is another user's than the asker's.
        is_foreign: bool,
    },
    /// It is under way.
    Running {
        /// Whether it may be waiting for other tasks, and so for the asker.
        may_wait: bool,
        /// Whether it is another user's than the asker's.
        is_foreign: bool,
    },
    /// It has ended, or been forgotten or recalled. If it left a result to reuse, that has been stored.
    Gone,
    /// It has ended, and its result is on its way to the result store.
    Recording,
}
