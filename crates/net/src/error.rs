//! Why a call or a stream failed.

use std::io;

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::MAX_FRAME_BYTES;

/// Why there is no reply. After `Closed` and `Silent`, the call may or may not have run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum NetError {
    #[error("nothing listens at that address")]
    Refused,
    #[error("could not connect: {0}")]
    Unreachable(String),
    #[error("the connection closed")]
    Closed,
    #[error("the peer stopped answering")]
    Silent,
    #[error("the two sides do not trust each other ({0}); use a credential of this cluster")]
    Untrusted(String),
    #[error(
        "this side speaks wire version {ours} and the peer {theirs}; use one release on every node and client, and stop all the nodes before you upgrade any"
    )]
    Version { ours: u16, theirs: u16 },
    #[error("this credential's role may not use `{0}`; ask an operator")]
    Denied(String),
    #[error("the peer does not serve `{0}`")]
    UnknownMethod(String),
    #[error("the peer has too many calls or connections in flight")]
    Overloaded,
    #[error("a message takes {size_bytes} bytes and the limit is {MAX_FRAME_BYTES}")]
    Oversized { size_bytes: u64 },
    #[error("a message was malformed: {0}")]
    Malformed(String),
    #[error("the credential of `{0}` has been revoked; ask an operator for a new one")]
    Revoked(String),
    #[error("the credential of `{0}` has expired; ask an operator to renew it")]
    Expired(String),
    #[error("the node has yet to hear from shard 0 which credentials are revoked now")]
    Starting,
    #[error(
        "the node has too many connections, from this user or from all; run fewer commands at \
         once, or have an operator raise `limits.user_connections`"
    )]
    TooManyConnections,
    #[error("a request of {size_bytes} bytes has more parts than a user's may; send fewer at once")]
    Excessive { size_bytes: u64 },
}

impl NetError {
    /// Whether trying the same thing again could go better.
    pub fn is_transient(&self) -> bool {
        use NetError::*;
        // A node that is starting may not serve every method yet.
        matches!(self, Refused | Unreachable(_) | Closed | Silent | Overloaded | UnknownMethod(_))
            || matches!(self, Starting | TooManyConnections)
    }

    /// Whether the fault may lie with the link to the peer. A firewall may refuse a connection, too.
    pub fn is_link_failure(&self) -> bool {
        matches!(self, Self::Refused | Self::Unreachable(_) | Self::Closed | Self::Silent)
            && !self.is_for_lack_of_descriptors()
    }

    /// Whether this side had no descriptor for the connection, which says nothing about the peer.
    pub fn is_for_lack_of_descriptors(&self) -> bool {
        [Errno::MFILE, Errno::NFILE].into_iter().any(|it| *self == io::Error::from(it).into())
    }

    /// Whether this side's credential has been revoked or has expired, so that no node will accept
    /// it.
    pub fn is_revoked_or_expired(&self) -> bool {
        matches!(self, Self::Revoked(_) | Self::Expired(_))
    }
}

impl From<io::Error> for NetError {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::*;
        let error = match error.downcast::<Self>() {
            Ok(own) => return own,
            Err(error) => error,
        };
        use rustls::Error::{AlertReceived, InvalidCertificate};
        let tls = error.get_ref().and_then(|inner| inner.downcast_ref::<rustls::Error>());
        match (tls, error.kind()) {
            (Some(tls @ (InvalidCertificate(_) | AlertReceived(_))), _) => {
                Self::Untrusted(tls.to_string())
            }
            (_, ConnectionRefused) => Self::Refused,
            (_, ConnectionReset | ConnectionAborted | BrokenPipe | UnexpectedEof) => Self::Closed,
            _ => Self::Unreachable(error.to_string()),
        }
    }
}

impl From<postcard::Error> for NetError {
    fn from(error: postcard::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}
