//! What a failure of the store means for an attempt. Every path from the store leads through here.

use kiln_store::StoreError;
use kiln_types::{Failure, FailureKind, Outcome, Refusal, Stopped};
use kiln_worker::Attempt;

use crate::modules::ModuleError;

/// Returns the error if it may be the task's answer. Otherwise the attempt must end without one.
///
/// Holders that are silent for the store's whole patience may only be rebooting. So a loss is
/// believed only once several attempts in a row have met it, none tying up one node for long.
pub(crate) fn believe(attempt: &Attempt, error: StoreError) -> Result<StoreError, Stopped> {
    tracing::warn!(attempt = %attempt.id(), %error, "the store failed an attempt");
    match error {
        StoreError::Lost { .. } => attempt.miss_data().map(|()| error),
        _ if error.is_transient() => Err(Stopped),
        _ => Ok(error),
    }
}

/// The same, for a module that could not be loaded.
pub(crate) fn believe_of_module(attempt: &Attempt, error: ModuleError) -> Result<Refusal, Stopped> {
    match error {
        ModuleError::Refused(refusal) => Ok(refusal),
        ModuleError::Store(error) => match believe(attempt, error)? {
            StoreError::Lost { handle } => Ok(Refusal::UnknownObject { handle }),
            _ => Err(Stopped),
        },
    }
}

/// The outcome of a task that cannot go on because the cluster is full, or has lost data.
pub(crate) fn unstorable(what: &str, reason: impl std::fmt::Display) -> Outcome {
    Failure::new(FailureKind::Error, format!("{what} could not be stored: {reason}")).into()
}
