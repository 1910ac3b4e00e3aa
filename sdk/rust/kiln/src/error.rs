//! The error type of tasks and of the SDK's calls.

use std::{fmt, io};

use crate::sys;

/// What a task returns.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a task or a call failed. `?` makes one from any standard error, or an `anyhow::Error`.
///
/// Like `anyhow::Error`, and for the same reason, it is not itself a [`std::error::Error`].
#[derive(Clone)]
pub struct Error {
    kind: ErrorKind,
    message: String,
    backtrace: Vec<String>,
}

/// The kinds of [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ErrorKind {
    /// Made by this task, or returned by the one that it joined.
    Error,
    /// An object could not be read, made or published.
    Data,
    /// The task was cancelled.
    Cancelled,
    /// The task panicked.
    Panic,
    /// The task did what WebAssembly forbids.
    Trap,
    /// The task ran out of stack.
    StackOverflow,
    /// The task exceeded its memory limit.
    MemoryLimit,
    /// The task exceeded its time limit.
    TimeLimit,
    /// The task exceeded its limit on log volume.
    LogLimit,
    /// The task exceeded its limit on bytes written.
    WriteLimit,
    /// What the task wrote would have exceeded its user's storage quota.
    OverQuota,
    /// The task made a call that needs a capability that it has not declared.
    Denied,
    /// The task broke a rule of the host interface, for example by using a handle that it does not
    /// hold.
    Misuse,
    /// One node after another died while running the task.
    KillsNodes,
    /// Refused: the arguments are too large.
    OversizedArguments,
    /// Refused: the child needs a capability that this task may not grant.
    MissingCapability,
    /// Refused: the module has no such entrypoint.
    UnknownEntrypoint,
    /// Refused: no node has the labels or the memory.
    NoEligibleNode,
    /// Refused: the module cannot be run.
    BadModule,
    /// Refused: the cluster does not hold one of the objects.
    UnknownObject,
    /// Refused: a cached task may not publish.
    CachedPublisher,
    /// Refused: this task has too many live children.
    TooManyChildren,
    /// Refused: the job has reached a limit.
    JobTooLarge,
    /// Refused: the live jobs of this job's user have reached a limit together.
    TooMuchLiveWork,
}

const CODES: [(ErrorKind, &str); 24] = [
    (ErrorKind::Error, "error"),
    (ErrorKind::Data, "data"),
    (ErrorKind::Cancelled, "cancelled"),
    (ErrorKind::Panic, "panic"),
    (ErrorKind::Trap, "trap"),
    (ErrorKind::StackOverflow, "stack_overflow"),
    (ErrorKind::MemoryLimit, "memory_limit"),
    (ErrorKind::TimeLimit, "time_limit"),
    (ErrorKind::LogLimit, "log_limit"),
    (ErrorKind::WriteLimit, "write_limit"),
    (ErrorKind::OverQuota, "over_quota"),
    (ErrorKind::Denied, "denied"),
    (ErrorKind::Misuse, "misuse"),
    (ErrorKind::KillsNodes, "kills_nodes"),
    (ErrorKind::OversizedArguments, "oversized_arguments"),
    (ErrorKind::MissingCapability, "missing_capability"),
    (ErrorKind::UnknownEntrypoint, "unknown_entrypoint"),
    (ErrorKind::NoEligibleNode, "no_eligible_node"),
    (ErrorKind::BadModule, "bad_module"),
    (ErrorKind::UnknownObject, "unknown_object"),
    (ErrorKind::CachedPublisher, "cached_publisher"),
    (ErrorKind::TooManyChildren, "too_many_children"),
    (ErrorKind::JobTooLarge, "job_too_large"),
    (ErrorKind::TooMuchLiveWork, "too_much_live_work"),
];

impl ErrorKind {
    /// The stable name that the command line also prints.
    pub fn code(self) -> &'static str {
        CODES.iter().find(|(kind, _)| *kind == self).map_or("error", |(_, code)| code)
    }

    fn from_code(code: &str) -> Self {
        CODES.iter().find(|(_, known)| *known == code).map_or(Self::Error, |(kind, _)| *kind)
    }
}

impl Error {
    /// An error that says `message`.
    pub fn msg(message: impl fmt::Display) -> Self {
        Self { kind: ErrorKind::Error, message: message.to_string(), backtrace: Vec::new() }
    }

    /// The kind of error.
    pub fn kind(&self) -> ErrorKind {
        self.kind
    }

    /// Where a joined task panicked or trapped, innermost first.
    pub fn backtrace(&self) -> &[String] {
        &self.backtrace
    }

    /// Prefixes the message with `context`, which says what was being done.
    pub fn context(self, context: impl fmt::Display) -> Self {
        Self { message: format!("{context}: {}", self.message), ..self }
    }

    pub(crate) fn data(message: String) -> Self {
        Self { kind: ErrorKind::Data, message, backtrace: Vec::new() }
    }

    pub(crate) fn failed(failure: sys::Failure) -> Self {
        let sys::Failure { code, message, backtrace } = failure;
        Self { kind: ErrorKind::from_code(&code), message, backtrace }
    }
}

/// This bound covers every standard error, and also types such as `anyhow::Error` that do not
/// implement `std::error::Error`.
impl<'a, E: Into<Box<dyn std::error::Error + 'a>>> From<E> for Error {
    fn from(error: E) -> Self {
        let error = error.into();
        let causes = std::iter::successors(error.source(), |cause| cause.source());
        Self::msg(causes.fold(error.to_string(), |text, cause| format!("{text}: {cause}")))
    }
}

/// For a task that returns `anyhow::Result`.
impl From<Error> for anyhow::Error {
    fn from(error: Error) -> Self {
        Self::msg(error)
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::other(error.message)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl fmt::Debug for Error {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}: {}", self.kind, self.message)
    }
}

/// Adds context to an error, or turns a `None` into an error.
pub trait Context<T> {
    /// Prefixes the error's message with `context`.
    fn context(self, context: impl fmt::Display) -> Result<T>;
}

impl<T, E: Into<Error>> Context<T> for Result<T, E> {
    fn context(self, context: impl fmt::Display) -> Result<T> {
        self.map_err(|error| error.into().context(context))
    }
}

impl<T> Context<T> for Option<T> {
    fn context(self, context: impl fmt::Display) -> Result<T> {
        self.ok_or_else(|| Error::msg(context))
    }
}
