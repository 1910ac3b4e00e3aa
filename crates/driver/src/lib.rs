//! Runs a [`Plan`] as one job, whose root is the task in `guest/`, and follows it as its commands end.

#[path = "../guest/src/plan.rs"]
mod plan;
mod watcher;

use std::time::Duration;

use kiln_client::{Blob, Client, Error, JobRequest, Tree};
use kiln_types::{Failure, Object};
pub use plan::{Command, Plan};
use serde::Deserialize;
pub use watcher::follow;

/// The most commands in one plan. The root's memory and the size of its result depend on this.
pub const MAX_COMMANDS: usize = 4096;

const GUEST: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/driver.wasm"));

/// What a plan's commands see.
pub struct Inputs {
    /// Their root file system.
    pub root: Object,
    /// A table of times and a table of modes, if a command is to see those.
    pub tables: Option<(Object, Object)>,
}

/// Stores the module of every job's root.
pub async fn store_module(client: &Client) -> Result<Blob, Error> {
    client.put_bytes(GUEST).await
}

/// Stores `plan`.
pub async fn store_plan(client: &Client, plan: &Plan) -> Result<Blob, Error> {
    assert!(plan.commands.len() <= MAX_COMMANDS);
    client.put_bytes(postcard::to_stdvec(plan).expect("plain data always encodes")).await
}

/// The job that runs a stored plan. People are shown `name` for it.
pub fn request(
    module: &Blob,
    plan: Blob,
    name: String,
    Inputs { root, tables }: Inputs,
) -> Result<JobRequest, Error> {
    let names = [(plan.handle(), name)].into();
    let tables = match tables {
        Some((times, modes)) => Some((Tree::try_from(times)?, Tree::try_from(modes)?)),
        None => None,
    };
    let args = (plan, Tree::try_from(root)?, tables);
    Ok(JobRequest { names, ..JobRequest::new(module.handle(), "build", &args)? })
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
    /// It or its job was cancelled.
    Cancelled,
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
