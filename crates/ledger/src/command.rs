//! The commands that the ledger applies, and the effects that it returns.

use std::{sync::Arc, time::Duration};

use kiln_protocol::{
    Liveness, events::AttemptEvent, job_pins::PinChange, open_jobs::Report, settings::SeatTally,
};
use kiln_types::{
    AttemptId, Incarnation, JobId, JobKey, JobOptions, JobSecret, NodeId, NodeInfo, NodeRef,
    Payload, PoolShape, Priority, Spec, TaskId, WriterId,
};
use serde::{Deserialize, Serialize};

use crate::{Archival, Relisting, Restoration, StandIn};

/// One change to the ledger. A command that no longer makes sense does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum LedgerCommand {
    /// A node is up. If it is a new incarnation, the last one's attempts are lost.
    Join(NodeInfo),
    /// A node is suspected: its attempts are fenced, and their tasks wait again.
    Lose { node: NodeRef, liveness: Liveness },
    /// Starts a job, unless its id has been used or its key names another.
    Submit(Submission),
    /// Gives a waiting task its next attempt.
    Assign { task: TaskId, node: NodeRef },
    /// Starts a second attempt beside a straggler that has no children.
    Speculate { of: AttemptId, node: NodeRef },
    /// Applies an attempt's spawn, cancel, result or other event, if that attempt is still live.
    Attempt(AttemptEvent),
    /// Ends a waiting task with the result of an equal one, which may be [private](crate::Task::is_private).
    Reuse {
        task: TaskId,
        result: Arc<Payload>,
        #[serde(default)]
        is_private: bool,
    },
    /// Starts `task`, which repeats the task that wrote `writer`'s packs, because those are lost.
    Recompute { task: TaskId, writer: WriterId },
    /// A client cancels a task and all below it.
    Cancel { task: TaskId },
    /// Changes a job's priority, unless it has ended.
    SetPriority { job: JobId, priority: Priority },
    /// Takes in the seats that shard 0 has granted. With no tally, there is no such limit.
    TakeSeats { limit: String, tally: Option<SeatTally> },
    /// These attempts, which the ledger had ended, are now known to have stopped.
    FreeSeats(Vec<AttemptId>),
    /// Cancels the next batch of tasks in a large job, after one of their ancestors has ended.
    Sweep(JobId),
    /// Replaces some finished jobs by the segment of the store that they have been written to.
    Archive(Box<Archival>),
    /// Remembers which job `key` names, as a `Submit` of `job` would, but never starts one.
    NoteRepeat { job: JobId, key: Option<JobKey>, user: Arc<str> },
    /// Removes a finished job. The tombstone that records this counts against `user`'s limit.
    Delete { job: JobId, user: Arc<str> },
    /// Pins or unpins a job of `owner`'s.
    Pin { job: JobId, owner: Arc<str>, change: PinChange },
    /// Moves the retention clock on to `now`, and expires the jobs that have been archived for `keep`.
    Expire { now: Duration, keep: Duration },
    /// Starts or stops draining a node, unless its `drain_version` is no longer `version`.
    Drain { node: NodeId, draining: bool, version: u64 },
    /// Counts the restart that began this incarnation towards the node's crash loop.
    CountRestart(NodeRef),
    /// This incarnation has stayed up for long, so the node's restarts no longer count against it.
    ForgetRestarts(NodeRef),
    /// Takes a node that is down off the roster.
    Forget(NodeId),
    /// A node that has no session has been found alive, since `outlived` was its latest incarnation.
    /// It is entered as silent, so that its copies count.
    Introduce { info: NodeInfo, outlived: Option<Incarnation> },
    /// Says how large the ledger may grow before the replicas' disks are too small.
    SetRoom { size_bytes: u64 },
    /// Restarts an ancestor of `needer` with fresh children, because `writer`'s packs cannot be put back.
    StartAfresh { needer: AttemptId, writer: WriterId },
    /// Takes a transient node off the roster, if [`Ledger::may_forget`](crate::Ledger::may_forget) it.
    ForgetTransient(NodeRef),
    /// Declares a pool or removes it, unless the roster's `pools_version` is no longer `version`.
    SetPool { name: String, shape: Option<PoolShape>, version: u64 },
    /// An open job's client gives its root a child, unless that exists.
    AddTask { task: TaskId, spec: Arc<Spec> },
    /// An open job's client renews its lease, or ends the job.
    Report(Report),
    /// Adds and pins finished jobs from a backup.
    Restore(Box<Restoration>),
    /// Notes that these keys name restored jobs of other shards.
    MoveKeys(Vec<(JobKey, JobId)>),
    /// Forgets such a key, if it still names this job, which has gone.
    FreeKey(JobKey, JobId),
    /// Mends a segment that an earlier release wrote.
    Relist(Box<Relisting>),
}

/// A new job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// The id that the client chose.
    pub job: JobId,
    /// The hash of the job's idempotency key, if it has one. A later submit with the same key
    /// finds this job.
    pub key: Option<JobKey>,
    /// Who owns it.
    pub user: Arc<str>,
    /// Its root task. The objects in it are already durable.
    pub spec: Arc<Spec>,
    /// Whether its tasks may reuse earlier results.
    pub reuse: bool,
    /// Its user's default storage quota at this moment, or zero if they have another.
    pub default_quota_bytes: u64,
    /// If the job reruns one task of another job, these replace the tasks whose handles that task
    /// was given.
    pub stand_ins: Vec<StandIn>,
    /// Drawn by the node that took the submit.
    #[serde(default)]
    pub secret: JobSecret,
    /// Its name, who may see it, and how urgent it is.
    pub options: JobOptions,
}

/// A consequence of a command that the leader must act on. Followers discard effects.
///
/// Each goes to `Leader::on_effect` in `shard/leader/tasks.rs`, and from there to `Scheduler::on_effect`
/// in `scheduler/tasks.rs`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Effect {
    /// The task waits for a node, so the scheduler queues it.
    Ready(TaskId),
    /// The attempt is live, and its node must be told to run it. The scheduler makes that order.
    Assigned { attempt: AttemptId, node: NodeRef },
    /// The attempt has become a parent, and will mostly wait from now on.
    BecameParent { attempt: AttemptId, node: NodeRef },
    /// The attempt has ended at its own request, so its node does not need to be told.
    Retired { attempt: AttemptId, node: NodeRef },
    /// The ledger has ended the attempt, and its node must be told to stop it.
    Fenced { attempt: AttemptId, node: NodeRef },
    /// The job is new and has an unusual priority, or its priority has changed.
    Reprioritized(JobId),
    /// The task has its outcome.
    Ended(TaskId),
    /// The alarm of an attempt on this node has rung, so the node must be told the time, with `Order::Clock`.
    Alarm(NodeRef),
    /// The child has ended, and its parent's attempt on `node` must be told, with `Order::Ended`.
    /// A recomputation's child may still be open, and the node must then be told once it ends.
    NotifyParent { child: TaskId, node: NodeRef },
}
