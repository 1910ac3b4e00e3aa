//! Runs a build as one [`Job`]. Each [`Plan`] becomes a few tasks of `guest/`, which start the plan's commands.

mod backlog;
mod job;
#[path = "../guest/src/plan.rs"]
mod plan;

use std::{ops::Range, time::Duration};

pub use backlog::Backlog;
pub use job::{Batch, Job, LEASE, LocalStep};
use kiln_client::{Blob, Client, Error, Tree};
pub use kiln_protocol::open_jobs::Verdict;
use kiln_types::{Failure, Object};
pub use plan::{Command, Plan};
use serde::Deserialize;

/// The most commands in one plan.
pub const MAX_COMMANDS: usize = 4096;
/// One task looks for its commands' earlier results on one thread, which takes a millisecond or two each.
const PART_COMMANDS: usize = 64;

const GUEST: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/driver.wasm"));

/// What a plan's commands see.
pub struct Inputs {
    /// Their root file system.
    pub root: Object,
    /// A table of times and a table of modes, if a command is to see those.
    pub tables: Option<(Object, Object)>,
}

/// A plan that the cluster has. It is a row of parts, each of which one task starts.
pub struct StoredPlan {
    blob: Blob,
    parts: Vec<Range<u64>>,
}

/// Stores `plan`.
pub async fn store_plan(client: &Client, plan: &Plan) -> Result<StoredPlan, Error> {
    assert!(plan.commands.len() <= MAX_COMMANDS);
    let (mut bytes, mut parts) = (Vec::new(), Vec::new());
    for commands in plan.commands.chunks(PART_COMMANDS) {
        let start = bytes.len() as u64;
        bytes = postcard::to_extend(commands, bytes).expect("plain data always encodes");
        parts.push(start..bytes.len() as u64);
    }
    Ok(StoredPlan { blob: client.put_bytes(bytes).await?, parts })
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
    /// [`Job::withdraw`] took it back.
    Withdrawn,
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
