//! The calls that list, inspect and explain jobs. Each answer has a bounded size, and takes the
//! leader a bounded time.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kiln_net::{Access, Call, Lane};
use kiln_types::{
    AttemptId, Handle, JobId, JobOptions, NodeId, Object, Phase, Phases, ShardId, Span, TaskId,
};
use serde::{Deserialize, Serialize};

pub use crate::history::{AttemptRecord, Fate, PhaseMarks, TaskHistory, TaskStatus};
use crate::{Counts, JobGone, SubmitError, job_pins::JobPin};

/// The most log that one [`Peek`] brings back.
pub const PEEK_BYTES: usize = 128 << 10;
/// The most attempts that one [`Peek`] is answered for.
pub const PEEK_ATTEMPTS: usize = 256;

/// Why a job cannot be looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobLookupError {
    /// The job is no longer kept.
    Gone(JobGone),
    /// There is no such job or task, or it went long ago.
    Unknown,
    /// Only its owner or an operator may change it or, unless it is public, look at it.
    Forbidden,
}

/// A job at a glance.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobView {
    /// Which job.
    pub id: JobId,
    /// Who owns it.
    pub user: String,
    /// Its name, who may see it, and how urgent it is.
    pub options: JobOptions,
    /// What keeps it from expiring, if anything does.
    pub pin: Option<JobPin>,
    /// What its root runs.
    pub call: CallView,
    /// What its root is doing.
    pub status: TaskStatus,
    /// When it was submitted, by its leader's wall clock.
    pub submitted_unix_us: u64,
    /// How long it has taken so far, or took.
    pub elapsed: Span,
    /// Its totals.
    pub counts: Counts,
    /// How many tasks are [`TaskStatus::Running`].
    pub running: u64,
    /// How many are [`TaskStatus::Waiting`].
    pub waiting: u64,
    /// How many have failed. A command that exited with a code other than 0 counts only as the root.
    pub failed: u64,
    /// How many were cancelled.
    pub cancelled: u64,
    /// See [`GetTasks::since`].
    pub version: u32,
}

impl JobView {
    /// When it ended, if it has.
    pub fn ended_unix_us(&self) -> Option<u64> {
        let elapsed_us = std::time::Duration::from(self.elapsed).as_micros() as u64;
        self.status.has_ended().then(|| self.submitted_unix_us.saturating_add(elapsed_us))
    }

    /// How many tasks are [`TaskStatus::Queued`].
    pub fn queued(&self) -> u64 {
        self.counts.tasks.saturating_sub(self.counts.ended + self.running + self.waiting)
    }
}

/// Enough of a spec to tell it from its siblings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallView {
    /// The function.
    pub entrypoint: String,
    /// The first bytes of its encoded arguments.
    pub args: Bytes,
    /// The first few objects in them, each with the path under which it was found, if any.
    pub objects: Vec<(Handle, String)>,
}

/// One task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskView {
    /// Which task.
    pub id: TaskId,
    /// Its index in its job, in the order of spawning. The root's is 0.
    pub index: u32,
    /// Its parent's index.
    pub parent: Option<u32>,
    /// The indexes of the tasks whose handles it was given.
    pub given: Vec<u32>,
    /// What it runs.
    pub call: CallView,
    /// Whether it has the capability to log.
    pub may_log: bool,
    /// Whether it is a command. Unless it has failed, this is set only if logs were asked for.
    pub is_command: bool,
    /// Its standard output and standard error, if it is a command that has a result and logs were asked for.
    pub streams: Option<Box<[Object; 2]>>,
    /// Whether its job's client runs it, and no node. It cannot be rerun.
    pub is_for_client: bool,
    /// Whether it is suspected of killing nodes, and its node has yet to try it.
    pub is_standing_by: bool,
    /// The start of its failure's message, if it has failed. A command that exited with a code other
    /// than 0 has one too, although its status says that it has a value.
    pub error: Option<String>,
    /// What tells that message from others that start alike, if it is longer.
    pub long_error: Option<LongError>,
    /// What has happened to it. Its attempts have their logs only if those were asked for,
    /// and then the accepted one has too.
    pub history: TaskHistory,
}

/// Stands for the whole of a failure's message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LongError {
    /// Its length.
    pub len_bytes: usize,
    /// From [`Failure::digest_of`](kiln_types::Failure::digest_of).
    pub digest: u64,
    /// Its last characters.
    pub end: String,
}

impl TaskView {
    /// The attempt that counts: the accepted one, or else the latest.
    pub fn attempt(&self) -> Option<&AttemptRecord> {
        let attempts = &self.history.attempts;
        attempts.iter().find(|attempt| attempt.fate == Fate::Accepted).or(attempts.last())
    }
}

/// Some of a job's tasks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TasksPage {
    /// The job.
    pub job: JobView,
    /// The tasks.
    pub tasks: Vec<TaskView>,
    /// The names of the nodes that they mention.
    pub nodes: BTreeMap<NodeId, String>,
    /// Where to go on from, unless this is the last page.
    pub next: Option<u32>,
}

/// Which of a job's tasks to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Select {
    /// All.
    All,
    /// All, with where their logs are.
    WithLogs,
    /// Those that have failed or exited with an error, and parents.
    Failures,
    /// The few that have been running for longest, in that order and on one page.
    Slowest,
    /// This one, with where its logs are.
    One(TaskId),
}

/// Lists a job's tasks in the order of spawning, a page at a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTasks {
    /// The job.
    pub job: JobId,
    /// Which tasks.
    pub select: Select,
    /// Leaves out those that have not changed since the job had this version.
    pub since: u32,
    /// The index of the first task to consider.
    pub from: u32,
}
shard_call!(GetTasks, "job.tasks", Anyone, Result<TasksPage, JobLookupError>, |this, n| this.job.shard(n));

/// Lists the caller's own jobs in a shard, or anyone's for an operator: the live ones and then the
/// finished, each newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListJobs {
    /// The shard.
    pub shard: ShardId,
    /// Only this user's.
    pub user: Option<String>,
    /// What the last page ended with.
    pub from: Option<JobsCursor>,
}
shard_call!(ListJobs, "job.list", Anyone, JobsPage, |this, _| this.shard);

/// A place in a shard's list of jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobsCursor {
    /// After the live jobs that were submitted then. It names none, since they may be another user's.
    Live(u64),
    /// After the finished job that has this number in its shard's order.
    Finished(u64),
    /// In the segment of archived jobs that has this number, after as many of its newest jobs.
    Archived(u32, u32),
}

/// The answer to [`ListJobs`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobsPage {
    /// It may be empty, and still not be the last.
    pub jobs: Vec<JobView>,
    /// Where to go on from, unless this is the last page.
    pub next: Option<JobsCursor>,
    /// No job on a later page ended after this. Jobs of different users, and those from a backup, are
    /// not archived in the order in which they ended.
    pub rest_ended_by_unix_us: u64,
    /// Set if jobs may have been left out, because their records cannot be read. None of them ended
    /// after this.
    pub unreadable_ended_by_unix_us: Option<u64>,
    /// None of those has a higher [rank](JobOptions::rank_in_name). It is 0 if none has a name, and
    /// [`u64::MAX`] if their ranks are not known.
    pub unreadable_rank: u64,
}

/// Lists a few of the jobs that the caller may see whose ids are from `first` to `last`. Their own expired
/// ones are included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindJobs {
    /// The shard.
    pub shard: ShardId,
    /// The lowest id.
    pub first: JobId,
    /// The highest.
    pub last: JobId,
}
shard_call!(FindJobs, "job.find", Anyone, Vec<JobId>, |this, _| this.shard);

/// Asks why a task has no node. There is no answer if it is not [`TaskStatus::Queued`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WhyQueued {
    /// The task.
    pub task: TaskId,
}
shard_call!(
    WhyQueued,
    "job.why",
    Anyone,
    Result<Option<PendingReason>, JobLookupError>,
    |this, n| this.task.job.shard(n)
);

/// Why a queued task has no node yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PendingReason {
    /// An equal task is being looked for, or is under way.
    EqualTask,
    /// Nodes that suit it are up, and busy.
    Slot {
        /// How many slots they have.
        slots: u64,
        /// How many of the shard's tasks are queued.
        queued: u64,
    },
    /// No node that suits it is up.
    Node {
        /// The labels that it needs.
        labels: BTreeSet<String>,
        /// The memory that it needs.
        memory_bytes: u64,
        /// A few of the nodes that would do, if they came back.
        away: Vec<String>,
    },
    /// Other jobs have the room on the disks of the shard's replicas.
    Room,
    /// It needs a seat of this limit.
    Seat(String),
}

/// Asks a job's leader to pass a [`Peek`] on to a node, since only the leader knows who may see the
/// job. The answer is `None` if the node does not reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeekVia {
    /// The job. Attempts of others are left out.
    pub job: JobId,
    /// The node.
    pub node: NodeId,
    /// What to ask it.
    pub peek: Peek,
}
shard_call!(
    PeekVia,
    "job.peek",
    Anyone,
    Result<Option<Vec<AttemptSnapshot>>, JobLookupError>,
    |this, n| this.job.shard(n)
);

/// Asks a node for the state and log of some attempts. Each comes with which of its logs is
/// meant, and how many bytes of that the caller already has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peek(pub Vec<(AttemptId, LogStream, u64)>);

/// One of the things that an attempt writes for people to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogStream {
    /// Its log.
    Log,
    /// A command's standard output. Its node has the end of this until it is in a result.
    Stdout,
    /// The same, for standard error.
    Stderr,
}

impl LogStream {
    /// A command's streams, in the order in which they are always listed.
    pub const PRINTED: [Self; 2] = [Self::Stdout, Self::Stderr];
}

impl Call for Peek {
    const METHOD: &'static str = "node.peek";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = Vec<AttemptSnapshot>;
}

/// What a node knows of an attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptSnapshot {
    /// The attempt.
    pub attempt: AttemptId,
    /// What it is doing and for how long it has been, unless it has left the node.
    pub phase: Option<(Phase, Span)>,
    /// Where its time went, if it left the node without a report and is still remembered.
    pub phases: Option<Phases>,
    /// Whether something that it wrote waits because the cluster's disks are full.
    pub awaits_disk_space: bool,
    /// Whether something that it wrote waits for shard 0, or for room in its user's quota.
    pub awaits_quota: bool,
    /// Whether it waits for other attempts to leave as much memory as an earlier one needed.
    pub awaits_memory: bool,
    /// Whether it is ready to start, but its leader has not granted a permit lately.
    pub awaits_permit: bool,
    /// Whether only the end of another task can wake it. A node of format 11 says so even if it has a timer.
    pub awaits_tasks: bool,
    /// Where in the log `log` begins. Later than was asked for, if the node has dropped the start.
    pub log_from: u64,
    /// More of its log.
    pub log: Bytes,
}

/// Makes an object that one of a job's tasks was given, returned or logged findable by its handle.
/// Only a job's outputs are that from the start, since a name costs a commit and the catalog's memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameInJob {
    /// The job.
    pub job: JobId,
    /// The object.
    pub handle: Handle,
    /// The index of the first task to look at.
    pub from: u32,
}
shard_call!(NameInJob, "job.name", Anyone, Result<Naming, JobLookupError>, |this, n| this.job.shard(n));

/// Makes a file or a folder that the caller has found inside a tree findable by its handle. The answer
/// says whether it now is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameObject {
    /// Any shard will do.
    pub shard: ShardId,
    /// The object, and the pack that its tree says it is in. That is checked as a submit's arguments are.
    pub object: Object,
}
shard_call!(NameObject, "job.name_object", Anyone, bool, |this, _| this.shard);

/// What came of a [`NameInJob`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Naming {
    /// The object can now be found by its handle.
    Named,
    /// It is small, and there is no room to store it under its handle. So here it is.
    Inline(Object),
    /// The job does not have it, or no longer has all of it.
    Absent,
    /// The tasks before this index do not have it.
    Next(u32),
    /// The job had it, and has gone on without it because every copy was lost.
    Lost,
}

/// Starts a job that runs one task of another again, and reuses no result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rerun {
    /// The task.
    pub task: TaskId,
    /// The new job. It must be in the same shard.
    pub job: JobId,
}
shard_call!(
    Rerun,
    "job.rerun",
    Anyone,
    Result<Result<JobId, SubmitError>, JobLookupError>,
    |this, n| this.job.shard(n)
);
