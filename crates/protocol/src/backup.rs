//! The calls by which an operator copies a cluster's lasting state out, and into another cluster.
//!
//! Those that restore add what the cluster lacks, and undo nothing that was done since the backup.

use std::time::Duration;

use bytes::Bytes;
use kiln_catalog::Pin;
use kiln_net::{Access, Call, Lane, Principal, Revoked, Role};
use kiln_types::{Handle, JobId, JobKey, Object, ShardId};
use serde::{Deserialize, Serialize};

use crate::{trust::REGISTRY_SHARD, watch::JobLookupError};

/// What the registry knows of one name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// The person, node or pool.
    pub subject: Principal,
    /// Their credentials of earlier generations are revoked.
    pub generation: u32,
    /// `None` if they have had no credential since they were last revoked.
    pub role: Option<Role>,
}

/// Asks for every name in the registry. Invitations and pools' tokens are secrets, and stay behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportRegistry;
shard_call!(ExportRegistry, "backup.registry", OperatorOnly, Vec<Enrolment>, |_, _| REGISTRY_SHARD);

/// Asks for a page of a shard's pins, each with its user, or with none if it is the operators'. The
/// last page is empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportPins {
    /// The shard.
    pub shard: ShardId,
    /// The last handle of the page before.
    pub after: Option<Handle>,
}
shard_call!(ExportPins, "backup.pins", OperatorOnly, Vec<(Option<String>, Pin)>, |this, _| this
    .shard);

/// Asks for a page of a shard's pinned jobs. The last page is empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportJobPins {
    /// The shard.
    pub shard: ShardId,
    /// The last job of the page before.
    pub after: Option<JobId>,
}
shard_call!(ExportJobPins, "backup.job_pins", OperatorOnly, Vec<ExportedJobPin>, |this, _| this
    .shard);

/// One pinned job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportedJobPin {
    /// The job.
    pub job: JobId,
    /// Its owner.
    pub user: String,
    /// How much longer the pin lasts, unless that is until it is ended.
    pub left: Option<Duration>,
}

/// Asks for a page of a job's record. The answer is `None` while the job is live.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportJob {
    /// The job.
    pub job: JobId,
    /// How many tasks the earlier pages had.
    pub from: u32,
}
shard_call!(
    ExportJob,
    "backup.job",
    OperatorOnly,
    Result<Option<JobPage>, JobLookupError>,
    |this, n| this.job.shard(n)
);

/// Some of a finished job's tasks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobPage {
    /// The tasks, marked with their format. Only a shard looks inside.
    pub section: Bytes,
    /// The stored objects that the job gave to whoever joined it. Only the first page has any.
    pub outputs: Vec<Object>,
    /// The other stored objects that are kept with these tasks.
    pub logs: Vec<Object>,
    /// The job's name.
    pub name: Option<String>,
    /// When the job ended.
    pub ended_unix_us: u64,
    /// Where the next page begins, if there is one.
    pub next: Option<u32>,
}

/// Tells a node whom to turn away, so that shards which have lost that never serve them. The answer is
/// the node's whole list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptRevoked(pub Revoked);

impl Call for AdoptRevoked {
    const METHOD: &'static str = "restore.revoked";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::OperatorOnly;
    type Reply = Revoked;
}

/// Records a name as a backup has it, unless shard 0 knows something later of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreName(pub Enrolment);
shard_call!(RestoreName, "restore.name", OperatorOnly, (), |_, _| REGISTRY_SHARD);

/// Pins an object in a user's name, whatever their quota. The caller has had the object verified, and
/// holds it until after the answer, which is false if the user has too many pins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestorePin {
    /// `None` is the operators.
    pub user: Option<String>,
    /// The pin.
    pub pin: Pin,
}
shard_call!(RestorePin, "restore.pin", OperatorOnly, bool, |this, n| {
    ShardId::of(&this.pin.handle.hash, n)
});

/// Adds finished jobs to their shard, in place of any that it has, and pins them. The caller holds their
/// objects until after the answer, which names the jobs that were refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreJobs {
    /// The shard of all the jobs.
    pub shard: ShardId,
    /// How many shards the cluster has.
    pub shard_count: u16,
    /// Each job with how long to pin it for, in the order in which they ended.
    pub jobs: Vec<(JobId, Option<Duration>)>,
    /// A blob of their [`JobRecords`].
    pub records: Object,
    /// A random value, which tells a retry of this call from another.
    pub request: u64,
}
shard_call!(RestoreJobs, "restore.jobs", OperatorOnly, Vec<(JobId, JobRefusal)>, |this, _| this
    .shard);

/// Tells a shard of its keys whose jobs have been restored into other shards. A job's shard follows from its
/// id, and is its key's only in a cluster with the same number of shards as its own had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreKeys {
    /// The shard of all the keys.
    pub shard: ShardId,
    /// Each key, and its job.
    pub keys: Vec<(JobKey, JobId)>,
}
shard_call!(RestoreKeys, "restore.keys", OperatorOnly, (), |this, _| this.shard);

/// Lets such a key start a new job. It does nothing unless the caller may act for the user.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreeKey {
    /// Whose key it is.
    pub user: String,
    /// The key.
    pub key: String,
    /// The job that it named, which has gone.
    pub job: JobId,
}
shard_call!(FreeKey, "job.free_key", Anyone, (), |this, n| JobKey::new(&this.user, &this.key)
    .shard(n));

/// The part of [`RestoreJobs`] that may be too large for a message.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobRecords {
    /// The record of each job.
    pub jobs: Vec<JobRecord>,
    /// Where their objects are now.
    pub objects: Vec<Object>,
}

/// All the pages of one job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobRecord {
    /// Their [sections](JobPage::section).
    pub sections: Vec<Bytes>,
    /// Whether they came from this cluster just now, so that their hints lead to its packs.
    pub is_own: bool,
}

/// Why a job was not restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum JobRefusal {
    #[error("its record cannot be read: {0}")]
    Unreadable(String),
    #[error("its record cannot be stored: {0}")]
    NotStored(String),
    #[error("this cluster remembers that it was deleted or has expired")]
    Gone,
    #[error("this cluster is running it again; restore again once it has ended")]
    Live,
    #[error("its owner has too many pinned jobs, so it is kept like any other job")]
    TooManyPins,
}
