//! How a node fetches what [`Order::Ended`](crate::session::Order::Ended) leaves out: large
//! outcomes, the names that tasks have published, and where children's arguments are. And how a client
//! lists a job's objects.

use std::collections::{BTreeMap, BTreeSet};

use kiln_net::{Access, Call, Lane};
use kiln_types::{AttemptId, JobId, Object, Outcome, PackId, ShardId, TaskId, TryId};
use serde::{Deserialize, Serialize};

use crate::{NotLeader, ShardCall, watch::JobLookupError};

/// An answer ends with the outcome that takes it past this size.
pub const OUTCOMES_BYTES: usize = 1 << 20;

/// Asks for the outcomes of tasks that have ended. The answer has those of the first few, in order.
/// It has none if their job has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetOutcomes {
    /// The job that they are all in.
    pub job: JobId,
    /// The tasks.
    pub tasks: Vec<TaskId>,
}

impl Call for GetOutcomes {
    const METHOD: &'static str = "shard.outcomes";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Node;
    type Reply = Result<Vec<Outcome>, NotLeader>;
}

impl ShardCall for GetOutcomes {
    type Answer = Vec<Outcome>;

    fn shard(&self, shard_count: u16) -> ShardId {
        self.job.shard(shard_count)
    }
}

/// Asks for the next page of a try's markers. The answer is empty if the try is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMarkers {
    /// The try.
    pub of: TryId,
    /// How many bytes the node has.
    pub from: u64,
}

impl Call for GetMarkers {
    const METHOD: &'static str = "shard.markers";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Node;
    type Reply = Result<bytes::Bytes, NotLeader>;
}

impl ShardCall for GetMarkers {
    type Answer = bytes::Bytes;

    fn shard(&self, shard_count: u16) -> ShardId {
        self.of.task.job.shard(shard_count)
    }
}

/// Asks which names the descendants of a job's root have published so far, with their objects.
/// The ledger's limit on a job's names keeps the answer within one frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStagedNames {
    /// The root's attempt. Names that only its other attempts' children published are left out.
    pub root: AttemptId,
}

impl Call for GetStagedNames {
    const METHOD: &'static str = "shard.staged_names";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Node;
    type Reply = Result<BTreeMap<String, Object>, NotLeader>;
}

impl ShardCall for GetStagedNames {
    type Answer = BTreeMap<String, Object>;

    fn shard(&self, shard_count: u16) -> ShardId {
        self.root.task.job.shard(shard_count)
    }
}

/// Asks which packs have the roots of the arguments that a task's children were given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetArgumentPacks {
    /// The parent.
    pub task: TaskId,
    /// How many of its children to skip.
    pub from: u32,
}

/// The answer to [`GetArgumentPacks`], for a bounded number of children.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArgumentPacks {
    /// The packs.
    pub packs: BTreeSet<PackId>,
    /// Where the next page starts, if there is one.
    pub next: Option<u32>,
}

impl Call for GetArgumentPacks {
    const METHOD: &'static str = "shard.argument_packs";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Node;
    type Reply = Result<ArgumentPacks, NotLeader>;
}

impl ShardCall for GetArgumentPacks {
    type Answer = ArgumentPacks;

    fn shard(&self, shard_count: u16) -> ShardId {
        self.task.job.shard(shard_count)
    }
}

/// Asks whether an attempt is live, and so whether its job still keeps all that it was given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsLive(pub AttemptId);

impl Call for IsLive {
    const METHOD: &'static str = "shard.is_live";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Node;
    type Reply = Result<bool, NotLeader>;
}

impl ShardCall for IsLive {
    type Answer = bool;

    fn shard(&self, shard_count: u16) -> ShardId {
        self.0.task.job.shard(shard_count)
    }
}

/// Lists the stored objects that a job's tasks were given, returned or logged, and its outputs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobObjects {
    /// The job.
    pub job: JobId,
    /// The task to begin at, and how many of its objects have been listed.
    pub from: (u32, u32),
}
shard_call!(JobObjects, "job.objects", Anyone, Result<JobObjectsPage, JobLookupError>, |this, n| this.job.shard(n));

/// Part of the answer to [`JobObjects`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobObjectsPage {
    /// An object may appear more than once.
    pub objects: Vec<Object>,
    /// `None` on the last page.
    pub next: Option<(u32, u32)>,
}
