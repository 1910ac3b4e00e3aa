//! How a node fetches the outcomes that [`Order::Ended`](crate::session::Order::Ended) left out to
//! save room.

use kiln_net::{Access, Call, Lane};
use kiln_types::{JobId, Outcome, ShardId, TaskId};
use serde::{Deserialize, Serialize};

use crate::{NotLeader, ShardCall};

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
