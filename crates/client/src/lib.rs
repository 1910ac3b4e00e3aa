//! What programs call to store objects and run jobs.
//!
//! ```no_run
//! # async fn example(module: kiln_types::Handle) -> Result<(), kiln_client::Error> {
//! use kiln_client::{Client, Job};
//!
//! let client = Client::from_env().await?;
//! let sum: u32 = client.run(&Job::new(module, "add", &(2, 3))?).await?;
//! # Ok(()) }
//! ```
//!
//! Every call is retried through elections and restarts. It fails only when a shard has been out of
//! reach for [`Settings::patience`].

mod client;
mod cluster_file;
mod drain;
mod error;
mod job;
pub mod json;
mod objects;
mod status;
mod trust;
mod value;
mod window;

pub use client::{Client, Settings};
pub use cluster_file::{CLUSTER_VARIABLE, CREDENTIAL_VARIABLE, ClusterFile, NodeEntry, resolve};
pub use error::Error;
pub use job::{Job, Joined};
pub use kiln_protocol::{Counts, DrainStep, NodeStats, Overrides, Tally};
pub use status::{Demand, NodeStatus, ShardStatus, Status};
pub use trust::Token;
pub use value::{Blob, Tree, decode, encode_args};
