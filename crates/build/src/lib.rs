//! Brings a Ninja build folder up to date by running its steps on a cluster.
//!
//! A [`Build`] goes round a loop until nothing is stale. Most builds send one job.
//!
//! | Module | Its job |
//! |---|---|
//! | `build` | The loop, and regenerating the build file before it. |
//! | `stale` | Finds the steps that may be stale, from Ninja's `logs` and Kiln's `memory` of the `disk`. |
//! | `shown` | Chooses and sends the folders that steps see, and tells what a step missed. |
//! | `job` | Sends the stale steps as one job, and takes in each result: `fetch`, then `write`. |
//! | `here` | Runs on this machine the steps that must. `unobserved` works out what they did. |
//! | `recheck` | Keeps a step that Ninja would not run from harming the user's files. |
//! | `record` | Notes a step's end in the logs and the memory, wherever it ran. |
//! | [`tools`] | Those of Ninja's `-t` tools that generators call. |

mod build;
mod disk;
mod environment;
mod error;
mod fetch;
mod here;
mod job;
mod listing;
mod logs;
mod memory;
mod paths;
mod project;
mod recheck;
mod record;
mod search;
mod sent;
mod shown;
mod stale;
pub mod tools;
mod unobserved;
mod write;

use std::path::PathBuf;

pub use build::{Build, PROGRAM_NAME};
pub use error::Error;
use kiln_types::JobId;

/// What to build, and how.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The build folder.
    pub folder: PathBuf,
    /// The build file's path from there.
    pub file: String,
    /// If there are none, the build file's defaults are built.
    pub targets: Vec<String>,
    /// The build stops once this many steps have failed. Zero is no limit.
    pub max_failures: u32,
    /// Whether only to say which steps may be stale.
    pub is_dry_run: bool,
    /// Whether to reuse no result from the cluster.
    pub never_reuses: bool,
    /// A handle or a folder. The default is a capture of this machine.
    pub image: Option<String>,
    /// The absolute paths of more files and folders to show the steps.
    pub dirs: Vec<String>,
    /// More environment variables, each as `NAME` or `NAME=VALUE`.
    pub variables: Vec<String>,
    /// An absolute path of this machine, and the one at which steps see that folder.
    pub mapping: Option<(String, String)>,
    /// The rules and outputs of more steps that run on this machine.
    pub local: Vec<String>,
    /// How many steps may run on this machine at once.
    pub local_jobs: usize,
    /// Whether console steps write only to standard error.
    pub spares_stdout: bool,
    /// Files and folders that are never sent, such as the cluster's credential.
    pub private: Vec<PathBuf>,
    /// Where edited outputs are saved before they are made again.
    pub edits_folder: Option<PathBuf>,
}

/// What a build tells its user as it goes.
#[derive(Debug)]
pub enum Event<'a> {
    /// A step has ended, or would be run but for [`Options::is_dry_run`].
    Step(StepReport<'a>),
    /// Files are being sent to the cluster.
    Sending {
        /// How much of the image has been read.
        read_bytes: u64,
    },
    /// The cluster has accepted the steps.
    Submitted(JobId),
    /// A sentence about something that does not fail the build.
    Warning(String),
}

/// How a step ended.
#[derive(Debug)]
pub struct StepReport<'a> {
    /// How many have ended, with this one.
    pub number: usize,
    /// How many are expected to.
    pub total: usize,
    /// The build file's words for it, which may be empty.
    pub description: &'a str,
    /// Its line for the shell.
    pub command: &'a str,
    /// Those that it declares.
    pub outputs: Vec<&'a str>,
    /// Whether it has the terminal. Such a step is reported as it starts, and again if it fails.
    pub has_console: bool,
    /// What it printed.
    pub messages: &'a [u8],
    /// Why it failed, a sentence at a time. This is empty if it succeeded.
    pub failure: &'a [String],
}

/// How much a build has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// The last job that it sent.
    pub job: Option<JobId>,
    /// How many commands the targets need.
    pub steps: usize,
    /// How many of those were run.
    pub ran: usize,
    /// How many had a result already, in the build folder or on the cluster.
    pub reused: usize,
}
