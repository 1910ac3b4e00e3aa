//! What goes into the scheduler, and what comes out.

use std::{sync::Arc, time::Duration};

use kiln_ledger::{Effect, RosterMember, Submission};
use kiln_protocol::{
    Gossip, KeyClaim,
    events::Spawn,
    session::{Ask, FairShareRank, HealthCheck, NodeLoad, Start},
};
use kiln_types::{AttemptId, NodeId, NodeRef, Payload, TaskId};

use crate::{SearchQuery, SearchResult};

/// Something that the leader tells its scheduler, through `Leader::tell_scheduler` in
/// `shard/leader/tasks.rs`. [`Scheduler::handle`](crate::Scheduler::handle) routes each one.
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum SchedulerEvent<'a> {
    /// Take in some of the tasks that the previous leader left. The leader sends this once as its
    /// term begins, and again for each [`Decision::QueueMoreTasks`].
    Adopt,
    /// The leader has passed on all the events that it has for now, so tasks should be placed.
    /// `Leader::flush` in `shard/leader/mod.rs` sends it at the end of each round of messages.
    Schedule,
    /// Some time has passed. `node_count` is how many nodes the leader knows of, connected or not.
    Tick { node_count: usize },
    /// An operator has changed some user's share.
    Policy(Arc<crate::Policy>),

    /// The leader is about to propose a new job. This event and the next two serve only the shortcut
    /// in `scheduler/early_queueing.rs`.
    SubmitProposed(&'a Submission),
    /// The leader is about to propose a new child of `parent`.
    SpawnProposed { parent: AttemptId, spawn: &'a Spawn },
    /// The submit or spawn of this task has committed. The ledger may have refused it.
    CreationCommitted(TaskId),
    /// A command has committed, and had this effect on the ledger. This is how tasks come and go:
    /// see `Scheduler::on_effect` in `scheduler/tasks.rs`.
    Effect(&'a Effect),
    /// A [`Decision::Assign`] has committed. The ledger may have refused any of the assignments.
    /// `Leader::follow_up` in `shard/leader/on_commit.rs` sends this and the next two, after the effects.
    AssignCommitted(Vec<(TaskId, NodeRef)>),
    /// A [`Decision::Speculate`] for this node has committed.
    SpeculateCommitted(NodeId),
    /// A [`Decision::Reuse`] has committed for these tasks.
    ReuseCommitted(Vec<TaskId>),
    /// A [`Decision::Search`] has finished. `ReuseLookups::on_found` in `scheduler/reuse.rs` goes on.
    SearchFinished { user: Arc<str>, found: Vec<(KeyClaim, SearchResult)> },
    /// Equal tasks of this user's could run sooner than these, and ask to take their place.
    Recall { user: &'a str, tasks: &'a [TaskId] },

    /// A node has opened a session. `uptime` is how long its process has run. This event and the next
    /// seven come from `shard/leader/on_node.rs`.
    NodeConnected { member: &'a RosterMember, uptime: Duration },
    /// A node's session has ended.
    NodeDisconnected(NodeId),
    /// The node's data connection has stopped moving.
    SessionStalled(crate::Stall),
    /// A node has reported how much more work it wants.
    Load { node: NodeId, load: NodeLoad },
    /// A node has said, for each of these tasks, whether it keeps the place that a [`Decision::Ask`] asked for.
    Answers { node: NodeId, answers: Vec<(TaskId, bool)> },
    /// A node has listed all its parent tasks that are computing, and not just waiting for children.
    Computing { node: NodeId, parents: Vec<AttemptId> },
    /// These attempts have waited long for a slot on the node, and should move if they can.
    Stranded { node: NodeId, attempts: Vec<AttemptId> },
    /// A node has listed all the health checks that it now fails.
    FailedChecks { node: NodeId, failed: Vec<HealthCheck> },
    /// These nodes are about to be sent grants.
    Granted(Vec<NodeId>),
    /// Another shard's leader has reported its users' demand and its slow nodes.
    Gossip(Gossip),
}

/// Something that the leader must do for its scheduler. `Leader::carry_out` in `shard/leader/tasks.rs` does it.
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
#[allow(clippy::large_enum_variant, reason = "a box would cost an allocation for every attempt")]
pub enum Decision {
    /// Propose giving each task its next attempt on the node, then send [`SchedulerEvent::AssignCommitted`].
    Assign(Vec<(TaskId, NodeRef)>),
    /// Propose a speculative attempt beside a straggler, then send [`SchedulerEvent::SpeculateCommitted`].
    Speculate { of: AttemptId, node: NodeRef },
    /// Propose ending each task with an earlier result, then send [`SchedulerEvent::ReuseCommitted`].
    /// The flag says whether that result is [private](kiln_ledger::Task::is_private).
    Reuse(Vec<(TaskId, Arc<Payload>, bool)>),
    /// Take these attempts away from their node, so that their tasks wait again.
    Release { node: NodeRef, attempts: Vec<AttemptId> },
    /// Propose forgetting the restarts of a node that has since stayed up for long.
    ForgetRestarts(NodeRef),
    /// Tell the node to run an attempt whose assignment has committed.
    Start { node: NodeId, start: Start },
    /// Tell the node the rank of the next task that waits for room, or that none waits any more.
    Bid { node: NodeId, rank: Option<FairShareRank> },
    /// Ask the node to keep a place for a task, then send [`SchedulerEvent::Answers`].
    Ask { node: NodeId, ask: Ask },
    /// Tell the node that the places which it keeps are of no use, beyond this many starts.
    Decline { node: NodeId, starts_promised: u64 },
    /// Look for earlier results and equal tasks, then send [`SchedulerEvent::SearchFinished`].
    /// That is `search` in `shard/leader/search.rs`.
    Search { user: Arc<str>, queries: Vec<SearchQuery> },
    /// Record this claim to one of the shard's own reuse keys.
    Claim(KeyClaim),
    /// Send this to another shard's leader. It does not matter if it is lost.
    Gossip(Gossip),
    /// Send [`SchedulerEvent::Adopt`] again, once other work has had a turn.
    QueueMoreTasks,
}
