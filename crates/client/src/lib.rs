//! What programs call to store objects and run jobs.
//!
//! ```no_run
//! # async fn example(module: kiln_types::Handle) -> Result<(), kiln_client::Error> {
//! use kiln_client::{Client, JobRequest};
//!
//! let client = Client::from_env().await?;
//! let sum: u32 = client.run(&JobRequest::new(module, "add", &(2, 3))?).await?;
//! # Ok(()) }
//! ```
//!
//! Every call is retried through elections and restarts. It fails only when a shard has been out of
//! reach for [`Settings::max_wait`].

mod audit;
mod client;
mod cluster_file;
mod deadline;
mod drain;
mod error;
mod images;
mod job;
mod job_pins;
pub mod json;
mod latest;
mod naming;
mod objects;
mod open_jobs;
mod pools;
mod revoked;
mod root;
mod settings;
mod status;
mod trust;
mod value;
mod window;

pub use audit::Audit;
pub use client::{Client, Settings};
pub use cluster_file::{
    AUTHORITY_FILE, CLUSTER_VARIABLE, CREDENTIAL_VARIABLE, ClusterFile, NodeEntry, addresses_of,
    resolve,
};
pub use error::Error;
pub use job::{JobRequest, Joined};
pub use kiln_format::times;
pub use kiln_protocol::{
    Counts, DrainStep, NodeStats, Overrides, ShardCounters,
    audit::{AuditAction, AuditRecord},
};
pub use objects::{cache_dir, path_label, state_dir};
pub use pools::PoolStatus;
pub use root::Root;
pub use status::{ClusterStatus, Demand, NodeStatus, ShardStatus};
pub use trust::JoinToken;
pub use value::{Blob, Tree, decode, decode_args, encode_args};
