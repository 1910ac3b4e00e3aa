//! Ids, handles, specs and errors: the words that every other crate speaks.

mod caps;
mod ids;
mod manifest;
mod node;
mod object;
mod outcome;
mod spec;
mod timing;
mod tree;

pub use caps::{Cap, Caps};
pub use ids::{AttemptId, Incarnation, JobId, NodeId, ParseError, ShardId, SpecHash, TaskId};
pub use manifest::{Entrypoint, Manifest, Param};
pub use node::{NodeInfo, NodeRef};
pub use object::{Handle, Home, Kind, MAX_INLINE_BYTES, Object, PackId, Receipt};
pub use outcome::{Failure, FailureKind, Outcome, Publication, Refusal, Stopped};
pub use spec::{HANDLE_BYTES, Limits, MAX_PAYLOAD_BYTES, Options, Payload, Read, Spec};
pub use timing::{Phase, Phases, Span};
pub use tree::{Entry, Item};

/// The format of a node's folder, and of the ledger's logs and snapshots in it. Raise it whenever
/// anything that is stored changes its encoding.
pub const DISK_VERSION: u32 = 2;
