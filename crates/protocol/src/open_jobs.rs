//! What a client asks about an *open job*, whose root is the client itself.
//!
//! Such a job begins as an ordinary [`Submit`] whose root has the label
//! [`CLIENT_LABEL`](kiln_types::CLIENT_LABEL). No node runs that root. The client adds its children, reports
//! work that it has done itself, and gives the job its outcome. The root's limit on time is a lease: the
//! job fails once the client has reported nothing for that long.

use std::time::Duration;

use kiln_types::{JobId, Outcome, Span, SpecHash, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Submit, SubmitError, watch::JobLookupError};

/// How long an [`AwaitEnds`] waits before it answers that nothing has ended.
pub const ENDS_POLL: Duration = Duration::from_secs(2);
/// The most tasks in one [`Report`].
pub const MAX_REPORTED_TASKS: usize = 256;
/// A reported task's name or error is cut to this length.
pub const MAX_REPORTED_TEXT_BYTES: usize = 256;

/// The id of the child that an open job's client has given this number.
pub fn numbered_child(job: JobId, number: u32) -> TaskId {
    job.root().child(SpecHash([0; 32]), number)
}

/// Gives an open job's root a child, unless it has one of that number. The answer comes once the child
/// is in the ledger, or the job has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddTask {
    /// What to run, with the open job's id. What it says of a whole job is ignored.
    pub call: Submit,
    /// See [`numbered_child`].
    pub number: u32,
}
shard_call!(
    AddTask,
    "job.add",
    Anyone,
    Result<Result<(), SubmitError>, JobLookupError>,
    |this, n| this.call.job.shard(n)
);

/// Renews an open job's lease, and says what its client has done since the last report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The job.
    pub job: JobId,
    /// At most [`MAX_REPORTED_TASKS`]. They are kept only for people to see.
    pub tasks: Vec<ClientTask>,
    /// This ends the job, and cancels whatever is unfinished in it.
    pub verdict: Option<Verdict>,
}
shard_call!(Report, "job.report", Anyone, Result<(), JobLookupError>, |this, n| this.job.shard(n));

/// Something that a client has run on its own machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientTask {
    /// See [`numbered_child`].
    pub number: u32,
    /// What people are shown for it.
    pub name: String,
    /// How long it ran.
    pub duration: Span,
    /// How long before the report it ended. The client's clock may differ from the leader's.
    pub since_end: Span,
    /// Why it failed, if it did.
    pub error: Option<String>,
}

/// How a client says that its job has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// All went well.
    Succeeded,
    /// For this reason.
    Failed(String),
    /// Its user stopped it.
    Cancelled,
    /// Its deadline passed on the client's clock first.
    Late,
}

/// Waits until more than `known_count` of an open job's tasks have ended on the cluster, and lists the
/// next ones in the order of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitEnds {
    /// The job.
    pub job: JobId,
    /// How many ends earlier answers have listed.
    pub known_count: u64,
}
shard_call!(AwaitEnds, "job.ends", Anyone, Result<Ends, JobLookupError>, |this, n| this.job.shard(n));

/// The answer to [`AwaitEnds`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ends {
    /// The job goes on. There may be none.
    Tasks(Vec<TaskEnd>),
    /// The job itself has ended so.
    Job(Outcome),
}

/// A task that has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskEnd {
    /// Which task.
    pub id: TaskId,
    /// Its parent.
    pub parent: TaskId,
    /// Its function, or a command's name.
    pub entrypoint: String,
    /// What a join of it gives.
    pub outcome: Outcome,
    /// How long its last attempt took, unless it took an earlier result.
    pub duration: Option<Span>,
}
