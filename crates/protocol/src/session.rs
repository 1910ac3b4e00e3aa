//! The session that every node keeps with every shard's leader.
//!
//! It is ordered both ways, and the promise on cancel leans on that: a [`Order::Grant`] always
//! follows the [`Order::Stop`]s issued before it, so no permit is renewed without its fences.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kiln_ledger::Act;
use kiln_net::{Access, Revoked, Stream};
pub use kiln_placement::{Load, Standing};
use kiln_types::{AttemptId, JobId, NodeInfo, Outcome, ShardId, Spec, TaskId};
use serde::{Deserialize, Serialize};

/// How often a node asks for a grant: twice as seldom of a shard that has no use for it.
pub const RENEW_EVERY: Duration = Duration::from_millis(500);
/// A guest may start until this long after its node *asked* for its latest grant.
pub const START_PERMIT: Duration = Duration::from_millis(1_500);
/// A guest may run until this long after its node *asked* for its latest grant.
pub const RUN_LEASE: Duration = Duration::from_secs(8);
/// A leader replaces the attempts of a node that has been silent for this long, and a node looks
/// for another leader.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(3);

/// The most that an act, a submit or a write to the catalog may take. A larger one could not be
/// logged, and would depose each leader in turn as it was sent again.
pub const MAX_LOGGED_BYTES: usize = 7 << 20;

/// The stream. Each frame carries a batch.
pub struct Session;

impl Stream for Session {
    const METHOD: &'static str = "shard.session";
    const ACCESS: Access = Access::Node;
    type Up = Vec<Request>;
    type Down = Vec<Order>;
}

/// From a node to a leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Request {
    /// Opens the session. The node sends nothing more until it is welcomed.
    Hello(Box<Hello>),
    /// Asks for a grant. `sent` is the node's own clock, which the leader only echoes.
    Renew { sent: Duration },
    /// Acts for the ledger, numbered from the node's first. `through` is the last one's number.
    Acts { acts: Vec<Act>, through: u64 },
    /// Asks to be told when these tasks end. A spawn needs no watch.
    Watch(Vec<TaskId>),
    /// Answers [`Order::Confirm`]: no attempt that was stopped before it will start.
    Confirmed(u64),
    /// All the parents here that are computing and not just waiting, and so use their users' shares.
    Computing(Vec<AttemptId>),
    /// How much more work the node wants.
    Load(Load),
}

/// Who a node is, and what it is doing for the shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The shard.
    pub shard: ShardId,
    /// How many shards the node believes there are.
    pub shard_count: u16,
    /// The node.
    pub info: NodeInfo,
    /// Its attempts, and those whose last act is not yet known to be applied.
    pub attempts: Vec<AttemptId>,
}

/// From a leader to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Order {
    /// Accepts the session. A node ignores a leader if it has heard of a later term.
    Welcome { term: u64 },
    /// Renews the permit and the lease, counting from `sent`.
    Grant { sent: Duration },
    /// Runs an attempt.
    Start(Start),
    /// The attempt is fenced: it must not start, or must stop.
    Stop(AttemptId),
    /// Asks the node to echo this number, once it has taken in all the orders before.
    Confirm(u64),
    /// The node's acts up to this number are in the ledger.
    Applied(u64),
    /// The same, for acts that nothing waits for. It has waited for another order to travel with.
    AppliedEarlier(u64),
    /// A task that the node waits for has its outcome.
    Ended(TaskId, Outcome),
    /// The node's cancel of this task is acknowledged.
    Cancelled(TaskId),
    /// A job's latest claim to the node's slots.
    Standing(JobId, Standing),
    /// Whether the shard has tasks with nowhere to go, and so must hear of a free slot at once.
    Backlog(bool),
    /// Live nodes to keep second copies on. Only shard 0 sends these.
    Partners(Vec<NodeInfo>),
    /// Whether the node is draining, and so must take no more copies. Only shard 0 sends these.
    Draining(bool),
    /// More credentials to turn away. Only shard 0 sends these, and its first has all that there are.
    Revoked(Revoked),
}

/// An attempt for a node to run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Start {
    /// Its name in every act.
    pub attempt: AttemptId,
    /// What it runs.
    pub spec: Arc<Spec>,
    /// Children that earlier attempts cancelled, whose ids this one must skip.
    pub disowned: Vec<TaskId>,
    /// How many earlier attempts could not find some data, since the task last made progress.
    pub misses: u32,
    /// Whether earlier attempts left children that have not ended.
    pub has_open_children: bool,
    /// Its job's claim to slots.
    pub standing: Standing,
    /// How long it computed for in an earlier build. Zero if that was short, or is unknown.
    pub expected: Duration,
}

/// What `message` takes, if that is over [`MAX_LOGGED_BYTES`].
pub fn too_large_to_log(message: &impl Serialize) -> Option<usize> {
    postcard::experimental::serialized_size(message).ok().filter(|&size| size > MAX_LOGGED_BYTES)
}

/// Takes as many messages off the front of `queue` as make one frame of a reasonable size.
pub fn next_frame<T: Serialize>(queue: &mut VecDeque<T>) -> Option<Vec<T>> {
    let count = fit_in_frame(queue.iter());
    (count > 0).then(|| queue.drain(..count).collect())
}

/// How many of `messages` make one frame of a reasonable size. At least one, if there is one.
pub fn fit_in_frame<T: Serialize>(messages: impl Iterator<Item = T>) -> usize {
    const FRAME_BYTES: usize = 256 << 10;
    let mut taken_bytes = 0;
    let fits = |message: &T| {
        let has_room = taken_bytes < FRAME_BYTES;
        taken_bytes += postcard::experimental::serialized_size(message).unwrap_or(FRAME_BYTES);
        has_room
    };
    messages.take_while(fits).count()
}
