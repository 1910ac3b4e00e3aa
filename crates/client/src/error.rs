//! Why a client's call failed.

use std::{path::PathBuf, sync::Arc};

use kiln_net::{CredentialError, NetError};
use kiln_objects::StoreError;
use kiln_protocol::{
    JobGone, NoLeader, SubmitError,
    job_pins::MAX_PINNED_JOBS,
    search::BadFilter,
    settings::{MAX_LIMITS, MAX_SHARES},
    trust::TrustError,
    watch::JobLookupError,
};
use kiln_types::{Failure, Handle, JobId, Refusal, TaskId};

/// Why a call failed. Each message says what to change, and each error has a stable
/// [`code`](Self::code).
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Error {
    #[error(
        "no cluster is configured; set KILN_CLUSTER to its folder, or start one with `kiln cluster up`"
    )]
    NotConfigured,
    #[error("cannot use {}: {reason}; point KILN_CLUSTER at a cluster's folder, or make one with `kiln cluster up`", path.display())]
    BadClusterFile { path: PathBuf, reason: String },
    #[error(
        "the cluster has not been bootstrapped; run `kiln cluster up` or `kiln cluster bootstrap`"
    )]
    NotBootstrapped,
    #[error(transparent)]
    Credential(#[from] CredentialError),
    #[error(transparent)]
    Net(#[from] NetError),
    #[error(transparent)]
    NoQuorum(NoLeader),
    #[error(transparent)]
    Trust(#[from] TrustError),
    #[error("that is not a token; copy all that `kiln cluster invite` printed")]
    BadToken,
    #[error("the node did not take its new certificate: {0}")]
    NotRenewed(String),
    #[error(transparent)]
    Submit(#[from] SubmitError),
    #[error(transparent)]
    Store(StoreError),
    #[error("the arguments do not fit the entrypoint: {0}")]
    BadArguments(String),
    #[error("the result is not of the type that was asked for: {0}")]
    BadResult(String),
    #[error("{0} is the wrong kind of object here")]
    WrongKind(Handle),
    #[error(
        "the cluster knows no task {0}; check the id, or submit again if its job has expired or was deleted"
    )]
    UnknownTask(TaskId),
    #[error(transparent)]
    Gone(JobGone),
    #[error("job {0} has not finished; wait for it, or `kiln cancel` it first")]
    JobIsLive(JobId),
    #[error("job {0} has ended")]
    JobHasEnded(JobId),
    #[error("a cluster can have {MAX_LIMITS} limits and {MAX_SHARES} shares; use an existing name")]
    TooManySettings,
    #[error("job {0} is pinned; `kiln unpin` it first")]
    JobIsPinned(JobId),
    #[error("its owner has {MAX_PINNED_JOBS} pinned jobs in its shard; `kiln unpin` some")]
    TooManyPins,
    #[error("no job that you can see is called `{0}`; `kiln jobs` lists them")]
    UnknownName(String),
    #[error("there is no task {number}; `kiln tasks {job}` lists them")]
    UnknownNumber { job: JobId, number: u32 },
    #[error("{0}")]
    AmbiguousName(String),
    #[error(transparent)]
    BadFilter(#[from] BadFilter),
    #[error(
        "only the job's owner or an operator may do that; others can read a job that was started \
         with --public, and change none"
    )]
    NotOwner,
    #[error("only an operator may do that")]
    NotOperator,
    #[error("{0}")]
    Failed(Arc<Failure>),
    #[error("the task was cancelled")]
    Cancelled,
}

impl From<NoLeader> for Error {
    fn from(error: NoLeader) -> Self {
        error.refusal.clone().map_or(Self::NoQuorum(error), Self::Net)
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Refused(refusal) => Self::Net(refusal),
            error => Self::Store(error),
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::Submit(refusal.into())
    }
}

impl Error {
    /// The error for a shard's refusal to look up `task`.
    pub fn of_lookup(refusal: JobLookupError, task: TaskId) -> Self {
        match refusal {
            JobLookupError::Gone(gone) => Self::Gone(gone),
            JobLookupError::Unknown => Self::UnknownTask(task),
            JobLookupError::Forbidden => Self::NotOwner,
        }
    }

    /// A stable name, for scripts.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NotConfigured | Self::BadClusterFile { .. } | Self::NotBootstrapped => {
                "no_cluster"
            }
            Self::Credential(_) | Self::BadToken | Self::NotRenewed(_) => "bad_credential",
            Self::Trust(error) => error.code(),
            Self::Net(NetError::Revoked(_)) => "revoked",
            Self::Net(NetError::Expired(_)) => "expired",
            Self::Net(NetError::Untrusted(_)) => "untrusted",
            Self::Net(NetError::Version { .. }) => "version_mismatch",
            Self::Net(NetError::Denied(_))
            | Self::Submit(SubmitError::Forbidden)
            | Self::NotOperator
            | Self::NotOwner => "forbidden",
            Self::Net(NetError::TooManyConnections) => "too_many_connections",
            Self::Net(NetError::Excessive { .. } | NetError::Oversized { .. }) => {
                Refusal::OversizedArguments { size_bytes: 0 }.code()
            }
            Self::Net(_) => "unreachable",
            Self::NoQuorum(_) => "no_quorum",
            Self::Submit(SubmitError::Refused(refusal)) => refusal.code(),
            Self::Submit(SubmitError::KeyInUse | SubmitError::KeyHasMoved(_)) => "key_in_use",
            Self::Submit(SubmitError::Overloaded) => "overloaded",
            Self::Store(StoreError::Lost { .. }) => "object_lost",
            Self::Store(StoreError::Full | StoreError::OneRack(_)) => "store_full",
            Self::Store(StoreError::OverQuota(_)) => "over_quota",
            Self::Store(StoreError::Unavailable(_) | StoreError::UploadStalled) => {
                "store_unavailable"
            }
            Self::Store(StoreError::Local(_)) => "io",
            Self::Store(_) => "bad_object",
            Self::BadArguments(_) | Self::Submit(SubmitError::BadOptions(_)) => "bad_arguments",
            Self::BadResult(_) => "bad_result",
            Self::WrongKind(_) => "wrong_kind",
            Self::UnknownTask(_) | Self::UnknownName(_) | Self::UnknownNumber { .. } => {
                "unknown_task"
            }
            Self::AmbiguousName(_) => "ambiguous_name",
            Self::BadFilter(_) => "bad_filter",
            Self::JobHasEnded(_) => "job_has_ended",
            Self::TooManySettings => "too_many_settings",
            Self::JobIsPinned(_) => "job_is_pinned",
            Self::TooManyPins => "too_many_pins",
            Self::Gone(gone) | Self::Submit(SubmitError::Gone(gone)) => match gone {
                JobGone::Expired => "job_expired",
                JobGone::Deleted => "job_deleted",
                JobGone::Unreadable => "job_unreadable",
            },
            Self::JobIsLive(_) => "job_is_live",
            Self::Failed(failure) => failure.kind.code(),
            Self::Cancelled => "cancelled",
        }
    }
}
