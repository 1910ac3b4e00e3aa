//! Why an object could not be read or written.

use kiln_format::FormatError;
use kiln_types::Handle;

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Trouble that may heal has been waited out before any of these is returned.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum StoreError {
    #[error(
        "every copy of {handle}, or of part of it, is lost; \
         bring its holders back, or store it again with `kiln put`"
    )]
    Lost { handle: Handle },
    #[error("the cluster's disks are full; free space with `kiln unpin`, or add nodes")]
    Full,
    #[error("{0}")]
    Invalid(String),
    #[error("the store is unavailable: {0}; check `kiln status`, and try again")]
    Unavailable(String),
    /// One of the client's own files could not be read or written.
    #[error("{0}")]
    Local(String),
}

impl StoreError {
    /// Whether this says nothing about the object. Such an error must not be a task's result.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable(_))
    }

    pub(crate) fn unavailable(reason: impl ToString) -> Self {
        Self::Unavailable(reason.to_string())
    }
}

impl From<FormatError> for StoreError {
    fn from(error: FormatError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<tokio::task::JoinError> for StoreError {
    fn from(_: tokio::task::JoinError) -> Self {
        Self::unavailable("this process is stopping")
    }
}
