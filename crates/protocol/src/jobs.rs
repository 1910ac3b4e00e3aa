//! What a client asks about jobs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiln_types::{
    Caps, Handle, JobId, JobOptions, JobOptionsError, Object, Options, Outcome, Payload, Refusal,
    TaskId,
};
use serde::{Deserialize, Serialize};

/// Starts a job, unless its key names one. The answer is the job's id, and comes once the job is in
/// the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    /// The new job's id. If there is a key, the id must hash to the key's shard. Unless the caller
    /// is an operator, it must come from [`JobId::marked_for`] with their name.
    pub job: JobId,
    /// An idempotency key. While the job is kept, another submit with this key returns it instead
    /// of starting a new one.
    pub key: Option<String>,
    /// Whose job it is, if not the caller's. Only an operator may say.
    pub user: Option<String>,
    /// A stored WebAssembly component.
    pub module: Handle,
    /// The function to run.
    pub entrypoint: String,
    /// Its arguments. The objects must be stored already, or inline.
    pub args: Payload,
    /// What people are to be shown for the first few objects, as in [`kiln_types::Spec::paths`].
    pub paths: Vec<String>,
    /// The most that any task of the job may do.
    pub allow: Caps,
    /// Changes to the options that the entrypoint declares.
    pub overrides: Overrides,
    /// Whether the job's tasks may reuse earlier results.
    pub reuse: bool,
    /// Its name, who may see it, and how urgent it is.
    pub options: JobOptions,
    /// How long the client has been trying. Under overload, a new submit may pass one that has waited long.
    pub waited: Duration,
    /// When the caller's credential expires, by their own word. Only the metrics use it.
    pub credential_expires_unix_s: Option<u64>,
}
shard_call!(Submit, "job.submit", Anyone, Result<JobId, SubmitError>, |this, n| this.job.shard(n));

/// Changes to a root task's [`Options`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overrides {
    /// Labels to need as well.
    pub labels: BTreeSet<String>,
    /// Another limit on memory.
    pub memory_bytes: Option<u64>,
    /// Another limit on time.
    pub time: Option<Duration>,
    /// Another limit on bytes written.
    pub write_bytes: Option<u64>,
    /// Another number of retries.
    pub retries: Option<u32>,
    /// Whether its result may be reused.
    pub cache: Option<bool>,
}

impl Overrides {
    /// Makes the changes.
    pub fn apply(self, options: &mut Options) {
        options.labels.extend(self.labels);
        options.limits.memory_bytes = self.memory_bytes.unwrap_or(options.limits.memory_bytes);
        options.limits.time = self.time.unwrap_or(options.limits.time);
        options.limits.write_bytes = self.write_bytes.unwrap_or(options.limits.write_bytes);
        options.retries = self.retries.unwrap_or(options.retries);
        options.cache = self.cache.unwrap_or(options.cache);
    }
}

/// Why a job was not started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SubmitError {
    /// Something about the job must change.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// This submit was accepted before, and its job has since gone.
    #[error(transparent)]
    Gone(JobGone),
    /// The key names another job.
    #[error(
        "this key already names a job that runs something else, or has another name, tags or \
         --public; use another key"
    )]
    KeyInUse,
    /// The key names a restored job in another shard. Submit again with that job's id or, if it has
    /// gone, after [`FreeKey`](crate::backup::FreeKey).
    #[error("this key names the job {0}, which a restore has put in another shard")]
    KeyHasMoved(JobId),
    /// The caller may not act for that user.
    #[error("only an operator may submit for another user, or under their id; leave the user out")]
    Forbidden,
    /// It waited for too long behind other submits.
    #[error(
        "jobs are being submitted faster than the cluster can finish them, and this submit started \
         nothing; submit again later with the same key, or add nodes"
    )]
    Overloaded,
    /// Its name or its tags must change.
    #[error(transparent)]
    BadOptions(#[from] JobOptionsError),
}

/// How long a [`Join`] waits before it answers [`JoinReply::Pending`], and a [`Submit`] before it
/// answers [`SubmitError::Overloaded`].
pub const JOIN_POLL: Duration = Duration::from_secs(5);

/// Waits for a task's outcome.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    /// A job's root, or any task below it.
    pub task: TaskId,
}
shard_call!(Join, "job.join", Anyone, JoinReply, |this, n| this.task.job.shard(n));

/// The answer to a [`Join`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JoinReply {
    /// The task has its outcome.
    Ended(Ended),
    /// Not yet: ask again. These are its job's totals so far.
    Pending(Counts),
    /// Its job is no longer kept.
    Gone(JobGone),
    /// There is no such task, or it went long ago.
    Unknown,
    /// Only the job's owner or an operator may join it, since it is not public.
    Forbidden,
}

/// A task's outcome, and what goes with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ended {
    /// The outcome, which is the same for every join.
    pub outcome: Outcome,
    /// The job's outputs. Empty unless the job has succeeded.
    pub published: BTreeMap<String, Object>,
    /// The accepted attempt's log, if it wrote one.
    pub log: Option<Object>,
    /// The job's totals.
    pub counts: Counts,
}

/// A job's totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Tasks accepted.
    pub tasks: u64,
    /// Tasks that have an outcome.
    pub ended: u64,
    /// Attempts assigned.
    pub attempts: u64,
    /// Tasks that took an earlier result.
    pub reused: u64,
    /// Tasks that have children and no outcome.
    pub parents: u64,
}

/// Why a job that had finished cannot be joined or inspected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum JobGone {
    /// It finished longer ago than jobs are kept for.
    #[error("the job has expired; submit it again, or raise `history.keep_ms` for later jobs")]
    Expired,
    /// Its owner or an operator deleted it.
    #[error("the job was deleted; submit it again")]
    Deleted,
    /// It is still kept, but no copy of its segment can be read. The ledger itself never says this.
    #[error("every copy of the job's record is lost; bring their holders back, or submit it again")]
    Unreadable,
}

/// Cancels a task and all below it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cancel {
    /// A job's root, or any task below it.
    pub task: TaskId,
}
shard_call!(Cancel, "job.cancel", Anyone, CancelReply, |this, n| this.task.job.shard(n));

/// The answer to a [`Cancel`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CancelReply {
    /// Nothing in the subtree will start from now on. The task may have ended by itself first.
    Acknowledged,
    /// There is no such task, or its job has expired.
    Unknown,
    /// The job has ended, and its record is out of reach.
    Unreadable,
    /// Only the job's owner or an operator may cancel it.
    Forbidden,
}

/// Removes a finished job, so that its objects can be collected and its key makes a new job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delete {
    /// The job.
    pub job: JobId,
}
shard_call!(Delete, "job.delete", Anyone, DeleteReply, |this, n| this.job.shard(n));

/// The answer to a [`Delete`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeleteReply {
    /// The job has gone, now or earlier.
    Deleted,
    /// The job has not finished, and nothing was done.
    Live,
    /// The job is pinned, and nothing was done.
    Pinned,
    /// There is no such job.
    Unknown,
    /// The job's record, which says whose it is, is out of reach. Only an operator may delete it now.
    Unreadable,
    /// Only the job's owner or an operator may delete it.
    Forbidden,
}
