//! Why an object could not be read or written.

use kiln_catalog::OverQuota;
use kiln_format::FormatError;
use kiln_net::NetError;
use kiln_types::Handle;

/// What a store operation gives.
pub type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Why a store operation failed. The store retries transient failures for a while before it returns
/// any of these.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum StoreError {
    #[error(
        "every copy of {handle}, or of part of it, is lost, or was collected once nothing kept it; \
         bring its holders back, or store it again with `kiln put`"
    )]
    Lost { handle: Handle },
    /// The object is lost, and running its task again did not bring it back.
    #[error(
        "every copy of {handle}, or of part of it, is lost; {reason}; bring its holders back, or submit the job again"
    )]
    Irreproducible { handle: Handle, reason: String },
    #[error("the cluster's disks are full; free space with `kiln unpin`, or add nodes")]
    Full,
    #[error(
        "only rack {0} has disk space, and data must be in two racks; free space with `kiln unpin`, \
         add disks in another rack, or drain the nodes there"
    )]
    OneRack(String),
    #[error(transparent)]
    OverQuota(OverQuota),
    #[error("{0}")]
    Invalid(String),
    #[error("the store is unavailable: {0}; check `kiln status`, and try again")]
    Unavailable(String),
    /// The cluster has turned this client away. A node never gets this error.
    #[error(transparent)]
    Refused(NetError),
    /// The uploader stopped renewing its holds, so the cluster treated the upload as abandoned.
    #[error(
        "the upload stalled for longer than the cluster keeps an unfinished one, as happens when \
         this machine sleeps or loses its network; no node is at fault, so just upload it again"
    )]
    UploadStalled,
    /// One of the client's own files could not be read or written.
    #[error("{0}")]
    Local(String),
}

impl StoreError {
    /// Whether the failure says nothing about the object itself. Such an error must never become a
    /// task's result.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::UploadStalled)
    }

    /// Whether a write would succeed once there is more disk space.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Full | Self::OneRack(_))
    }

    /// A transient failure.
    pub fn unavailable(reason: impl ToString) -> Self {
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
