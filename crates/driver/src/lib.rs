//! Runs a build as one [`Job`]. Each [`Plan`] becomes a task of `guest/`, which starts the plan's commands.

mod job;
#[path = "../guest/src/plan.rs"]
mod plan;

use std::time::Duration;

pub use job::{Batch, Job, LEASE, LocalStep};
use kiln_client::{Blob, Client, Error, Tree};
pub use kiln_protocol::open_jobs::Verdict;
use kiln_types::{Failure, Object};
pub use plan::{Command, Plan};
use serde::Deserialize;

/// The most commands in one plan. A batch's memory and the size of its result depend on this.
pub const MAX_COMMANDS: usize = 4096;

const GUEST: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/driver.wasm"));

/// What a plan's commands see.
pub struct Inputs {
    /// Their root file system.
    pub root: Object,
    /// A table of times and a table of modes, if a command is to see those.
    pub tables: Option<(Object, Object)>,
}

/// Stores the module of every build's job.
pub async fn store_module(client: &Client) -> Result<Blob, Error> {
    client.put_bytes(GUEST).await
}

/// Stores `plan`.
pub async fn store_plan(client: &Client, plan: &Plan) -> Result<Blob, Error> {
    assert!(plan.commands.len() <= MAX_COMMANDS);
    client.put_bytes(postcard::to_stdvec(plan).expect("plain data always encodes")).await
}

/// How a command ended.
pub enum Ending {
    /// It has an exit code.
    Exited {
        /// What it did.
        output: Box<Output>,
        /// How long it ran, unless this is an earlier result.
        duration: Option<Duration>,
    },
    /// The sandbox ended it, or could not start it.
    Failed(Failure),
    /// No node has the memory that it asked for.
    Refused,
    /// It or its batch was cancelled.
    Cancelled,
    /// Its job ended first.
    JobEnded,
}

/// A native command's result.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs, reason = "`CommandResult` in kiln-command documents them")]
pub struct Output {
    pub code: u32,
    pub stdout: Blob,
    pub stderr: Blob,
    pub files: Tree,
    pub removed: Option<Blob>,
    pub observed: Option<Blob>,
    pub modes: Option<Blob>,
    #[serde(default)]
    pub has_empty_scratch: bool,
    pub fifo: Option<String>,
}
