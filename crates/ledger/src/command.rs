//! What goes into the ledger, and what comes out.

use std::sync::Arc;

use kiln_types::{
    AttemptId, JobId, NodeId, NodeInfo, NodeRef, Object, Outcome, Payload, Phases, Publication,
    Receipt, Span, Spec, TaskId,
};
use serde::{Deserialize, Serialize};

use crate::{Health, StandIn};

/// One change to the ledger. A command that no longer makes sense does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Command {
    /// A node is up. If it is a new incarnation, the last one's attempts are lost.
    Join(NodeInfo),
    /// A node is suspected: its attempts are fenced, and their tasks wait again.
    Lose { node: NodeRef, health: Health },
    /// Starts a job, unless it exists.
    Submit(Submission),
    /// Gives a waiting task its next attempt.
    Assign { task: TaskId, node: NodeRef },
    /// Starts a second attempt beside a straggler that has no children.
    Twin { of: AttemptId, node: NodeRef },
    /// Something that an attempt does.
    Act(Act),
    /// Ends a waiting task with the result of an equal one.
    Reuse { task: TaskId, result: Arc<Payload> },
    /// A client cancels a task and all below it.
    Cancel { task: TaskId },
    /// Forgets jobs that ended before [`Ledger::finished_jobs`](crate::Ledger::finished_jobs)
    /// reached this count.
    Expire { finished_before: u64 },
    /// Starts or stops draining a node.
    Drain { node: NodeId, draining: bool },
    /// Takes a node that is down off the roster.
    Forget(NodeId),
}

/// A new job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// The id that the client chose.
    pub job: JobId,
    /// Who owns it.
    pub user: Arc<str>,
    /// Its root task. The objects in it are already durable.
    pub spec: Arc<Spec>,
    /// Whether its tasks may reuse earlier results.
    pub reuse: bool,
    /// Empty unless it is a rerun.
    pub stand_ins: Vec<StandIn>,
}

/// An action, and the attempt that it is fenced by.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Act {
    /// Unless this is live, the action does nothing.
    pub attempt: AttemptId,
    /// What it does.
    pub action: Action,
}

/// What an attempt can do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// Makes a child, or reattaches to it if an earlier attempt made it.
    Spawn(Spawn),
    /// Cancels one of its children.
    Cancel(TaskId),
    /// Ends the task.
    Finish(Report),
    /// Gives up the attempt, to free its memory, until something that it waits for ends.
    Park {
        /// How many of its children the attempt has not seen end.
        open_children: u32,
        /// The other tasks that it waits for.
        others: Vec<TaskId>,
    },
    /// Gives up the attempt. The task waits for another.
    Release,
    /// Gives up the attempt because some data seems lost. The ledger counts these.
    Miss,
}

/// A child to make.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spawn {
    /// From [`TaskId::child`].
    pub child: TaskId,
    /// What it runs.
    pub spec: Arc<Spec>,
    /// Where its inputs are.
    pub near: Vec<Near>,
    /// For the objects in the spec that this attempt wrote.
    pub receipts: Vec<Receipt>,
    /// As in a [`Report`].
    pub awake: Option<Span>,
}

/// A hint that a node holds some of a task's inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Near {
    /// The node.
    pub node: NodeId,
    /// How much it holds.
    pub bytes: u64,
}

/// All that an attempt leaves behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Its result.
    pub outcome: Outcome,
    /// The names that it staged.
    pub published: Vec<Publication>,
    /// Its log lines, if it wrote any.
    pub log: Option<Object>,
    /// For the objects above that it wrote.
    pub receipts: Vec<Receipt>,
    /// Where its time went.
    pub phases: Phases,
    /// How long ago the end of another task last woke it. The critical path follows from these.
    pub awake: Option<Span>,
}

impl From<Outcome> for Report {
    fn from(outcome: Outcome) -> Self {
        let (published, log, receipts, phases, awake) = Default::default();
        Self { outcome, published, log, receipts, phases, awake }
    }
}

/// What the leader must act on. Followers drop these.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Effect {
    /// The task waits for a node.
    Ready(TaskId),
    /// The attempt is live, and its node must be told to run it.
    Assigned { attempt: AttemptId, node: NodeRef },
    /// The attempt has become a parent, and will mostly wait from now on.
    Forked { attempt: AttemptId, node: NodeRef },
    /// The attempt is over by its own action.
    Retired { attempt: AttemptId, node: NodeRef },
    /// The attempt is over, and its node does not know yet.
    Fenced { attempt: AttemptId, node: NodeRef },
    /// The task has its outcome.
    Ended(TaskId),
    /// The parent on `node` waits for this child, which has its outcome.
    Tell { child: TaskId, node: NodeRef },
}
