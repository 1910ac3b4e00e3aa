//! How a task can end, and why it might never be accepted.

use crate::types::{Cap, Handle, MAX_PAYLOAD_BYTES, NATIVE_LABEL, Object, Payload, SEAT_PREFIX};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

/// How a task ended. Once the ledger has recorded it, it never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It returned this.
    Succeeded(Arc<Payload>),
    /// It did not return a value.
    Failed(Arc<Failure>),
    /// It, or an ancestor, was cancelled or ended first.
    Cancelled,
}

impl Outcome {
    /// The objects that it refers to.
    pub fn objects(&self) -> &[Object] {
        match self {
            Self::Succeeded(payload) => &payload.objects,
            Self::Failed(_) | Self::Cancelled => &[],
        }
    }

    /// Whether the outcome may be due to circumstances outside the spec, such as a limit, the
    /// cluster's state or a cancel. A result that was computed from such an outcome must not be
    /// reused.
    pub fn is_circumstantial(&self) -> bool {
        use FailureKind::{Denied, Error, Misuse, Panic, Trap};
        match self {
            Self::Succeeded(_) => false,
            Self::Failed(it) => !matches!(it.kind, Error | Panic | Trap | Denied(_) | Misuse),
            Self::Cancelled => true,
        }
    }

    /// Roughly what it takes up in memory.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Succeeded(payload) => {
                payload.value.len() + payload.objects.iter().map(Object::size_bytes).sum::<usize>()
            }
            Self::Failed(failure) => {
                failure.message.len() + failure.backtrace.iter().map(String::len).sum::<usize>()
            }
            Self::Cancelled => 0,
        }
    }
}

impl From<Failure> for Outcome {
    fn from(failure: Failure) -> Self {
        Self::Failed(Arc::new(failure))
    }
}

/// An object that a task named as one of its job's outputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// Its name within the job.
    pub name: String,
    /// What the name stands for.
    pub object: Object,
}

impl Publication {
    /// Roughly what it takes up in memory.
    pub fn size_bytes(&self) -> usize {
        self.name.len() + self.object.size_bytes()
    }
}

/// A hash of some published names, and of their objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamesDigest([u8; 32]);

impl NamesDigest {
    /// The digest of these names.
    pub fn of(names: &BTreeMap<String, Object>) -> Self {
        Self(blake3::hash(&postcard::to_stdvec(names).expect("plain data always encodes")).into())
    }
}

/// Why a task has no value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub struct Failure {
    /// What sort of thing went wrong.
    pub kind: FailureKind,
    /// What happened, in a sentence.
    pub message: String,
    /// The names of the guest's functions, innermost first.
    pub backtrace: Vec<String>,
}

impl Failure {
    /// A failure with no backtrace.
    pub fn new(kind: FailureKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), backtrace: Vec::new() }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let message = refusal.to_string();
        Self::new(FailureKind::Refused(refusal), message)
    }
}

/// The sorts of failure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureKind {
    /// The guest returned an error.
    Error,
    /// The guest panicked.
    Panic,
    /// The guest did what WebAssembly forbids.
    Trap,
    /// The guest ran out of stack.
    StackOverflow,
    /// The guest passed its limit on memory.
    MemoryLimit,
    /// The guest passed its limit on time.
    TimeLimit,
    /// The guest passed its limit on log volume.
    LogLimit,
    /// The guest passed its limit on bytes written.
    WriteLimit,
    /// What it wrote would have passed its user's storage quota.
    OverQuota,
    /// The guest made a host call that it has not declared.
    Denied(Cap),
    /// The guest broke the boundary's rules, by forging a handle for instance.
    Misuse,
    /// The task was never accepted.
    Refused(Refusal),
    /// One node after another died while running the task.
    KillsNodes,
    /// Its job had not ended by its deadline. Only a root fails so.
    Deadline,
}

impl FailureKind {
    /// A stable name, for scripts.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Error => "error",
            Self::Panic => "panic",
            Self::Trap => "trap",
            Self::StackOverflow => "stack_overflow",
            Self::MemoryLimit => "memory_limit",
            Self::TimeLimit => "time_limit",
            Self::LogLimit => "log_limit",
            Self::WriteLimit => "write_limit",
            Self::OverQuota => "over_quota",
            Self::Denied(_) => "denied",
            Self::Misuse => "misuse",
            Self::Refused(refusal) => refusal.code(),
            Self::KillsNodes => "kills_nodes",
            Self::Deadline => "deadline_exceeded",
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.kind {
            FailureKind::Panic if self.message.starts_with("panicked") => {
                f.write_str(&self.message)
            }
            _ => write!(f, "{}: {}", self.kind, self.message),
        }
    }
}

impl fmt::Display for FailureKind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.code().replace('_', " "))
    }
}

/// Why a spawn or a submit was not accepted. Each says what to change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Refusal {
    #[error(
        "the arguments take {size_bytes} bytes and the limit is {MAX_PAYLOAD_BYTES}; \
         write them to a blob and pass its handle"
    )]
    OversizedArguments { size_bytes: u64 },
    #[error(
        "`{entrypoint}` needs the `{cap}` capability, which its parent may not grant; \
         add it to the parent's `caps(..)` or `grants(..)`, or to those that the submit allows"
    )]
    MissingCapability { entrypoint: String, cap: Cap },
    #[error("the module has no entrypoint `{entrypoint}`; use one of: {}", known.join(", "))]
    UnknownEntrypoint { entrypoint: String, known: Vec<String> },
    #[error("{}", no_node_has(labels))]
    NoNodeWithLabels { labels: BTreeSet<String> },
    #[error(
        "the task may use {memory_bytes} bytes of memory and the largest suitable node has \
         {largest_bytes}; lower its memory limit, or start a larger node"
    )]
    NoNodeWithMemory { memory_bytes: u64, largest_bytes: u64 },
    #[error("the module cannot be run: {reason}")]
    BadModule { reason: String },
    #[error("the cluster does not hold {handle}; store it with `kiln put`")]
    UnknownObject { handle: Handle },
    #[error("`{entrypoint}` is marked `cache` but may publish; drop one or the other")]
    CachedPublisher { entrypoint: String },
    #[error("the task has {limit} live children, which is its limit; join some first, or raise it")]
    TooManyChildren { limit: u32 },
    #[error("a task handle cannot leave its job; join that task, and pass its result instead")]
    ForeignTask,
    #[error("the job has reached its limit of {limit}; split the work into several jobs")]
    JobTooLarge { limit: String },
    #[error("the user has reached a shard's limit of {limit}; wait for some jobs, or cancel them")]
    TooMuchLiveWork { limit: String },
    #[error("a shard has reached its limit of {limit}; check `kiln usage`, or `kiln delete` some")]
    TooManyFinishedJobs { limit: String },
    #[error("the task was given `{entrypoint}`, which has not ended; wait for that, or cancel it")]
    GivenTaskIsLive { entrypoint: String },
    #[error("the cluster has no limit `{name}`; an operator can set it with `kiln limit {name} N`")]
    NoSuchLimit { name: String },
    #[error("a task can need a seat of only one limit; drop the others")]
    SeveralLimits,
}

fn no_node_has(labels: &BTreeSet<String>) -> String {
    let labels = BTreeSet::from_iter(labels.iter().filter(|it| !it.starts_with(SEAT_PREFIX)));
    let advice = "make the cluster with --native, or set `native = true` in a node's configuration";
    let others = BTreeSet::from_iter(labels.iter().filter(|it| **it != NATIVE_LABEL));
    if others.len() == labels.len() {
        format!("no node with slots has the labels {labels:?}; drop a label, or start such a node")
    } else if others.is_empty() {
        format!("no node with slots runs native programs; {advice}")
    } else {
        format!("no node with the labels {others:?} runs native programs; drop a label, {advice}")
    }
}

impl Refusal {
    /// A stable name, for scripts.
    pub fn code(&self) -> &'static str {
        match self {
            Self::OversizedArguments { .. } => "oversized_arguments",
            Self::MissingCapability { .. } => "missing_capability",
            Self::UnknownEntrypoint { .. } => "unknown_entrypoint",
            Self::NoNodeWithLabels { .. } | Self::NoNodeWithMemory { .. } => "no_eligible_node",
            Self::BadModule { .. } => "bad_module",
            Self::UnknownObject { .. } => "unknown_object",
            Self::CachedPublisher { .. } => "cached_publisher",
            Self::TooManyChildren { .. } => "too_many_children",
            Self::ForeignTask => "foreign_task",
            Self::JobTooLarge { .. } => "job_too_large",
            Self::TooMuchLiveWork { .. } => "too_much_live_work",
            Self::TooManyFinishedJobs { .. } => "too_many_finished_jobs",
            Self::GivenTaskIsLive { .. } => "given_task_is_live",
            Self::NoSuchLimit { .. } | Self::SeveralLimits => "bad_limit",
        }
    }
}
