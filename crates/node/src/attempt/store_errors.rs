//! Decides what a store error means for an attempt. Every store error that an attempt meets is
//! classified here.

use kiln_store::StoreError;
use kiln_types::{Failure, FailureKind, Outcome, Refusal, Stopped};
use kiln_worker::Attempt;

use crate::modules::ModuleError;

/// Returns the error if the task may see it. Returns `Err(Stopped)` if the attempt must end without
/// an outcome, so that the task runs again.
///
/// Holders that do not answer before the store's timeout may only be rebooting. So a task sees a
/// loss only once several of its attempts have met it, and no one attempt ties up a node for long.
pub(crate) fn classify(attempt: &Attempt, error: StoreError) -> Result<StoreError, Stopped> {
    // A guest that is shown an error may retry for ever, so a permanent error is logged only until
    // the attempt is tainted.
    if error.is_transient() || !attempt.is_tainted() {
        tracing::warn!(attempt = %attempt.id(), %error, "the store failed an attempt");
    }
    attempt.taint();
    match error {
        StoreError::Lost { .. } | StoreError::Irreproducible { .. } => {
            attempt.report_missing_data().map(|()| error)
        }
        _ if error.is_transient() => Err(Stopped),
        _ => Ok(error),
    }
}

/// Like [`classify`], for a module that could not be loaded.
pub(crate) fn classify_module_error(
    attempt: &Attempt,
    error: ModuleError,
) -> Result<Refusal, Stopped> {
    match error {
        ModuleError::Refused(refusal) => Ok(refusal),
        ModuleError::Store(error) => match classify(attempt, error)? {
            StoreError::Lost { handle } | StoreError::Irreproducible { handle, .. } => {
                Ok(Refusal::UnknownObject { handle })
            }
            _ => Err(Stopped),
        },
    }
}

/// The outcome of a task that cannot go on because the cluster is full, or has lost data.
pub(crate) fn unstorable(what: &str, reason: StoreError) -> Outcome {
    let kind = match reason {
        StoreError::OverQuota(_) => FailureKind::OverQuota,
        _ => FailureKind::Error,
    };
    Failure::new(kind, format!("{what} could not be stored: {reason}")).into()
}
