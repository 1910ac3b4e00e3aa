//! Runs the commands that Ninja would, some of them on a farm.

mod build;
mod error;
mod farm;
mod logs;
mod options;
mod project;
pub mod tools;

pub use build::{Build, PROGRAM_NAME};
pub use error::Error;
use kiln_types::JobId;
pub use options::{Options, Strategy};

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
