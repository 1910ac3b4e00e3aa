//! Runs on a farm the steps that it is handed, and says whether each result may be used.
#![allow(unused, reason = "the signatures come first")]

use std::time::Duration;

use futures::future::LocalBoxFuture;
use kiln_client::Client;
use kiln_ninja::EdgeId;
use kiln_types::JobId;

use crate::{
    Options,
    error::Result,
    project::{Project, Step},
};

/// Connects to the farm, or says why it cannot. It is first polled once a step has been sent.
pub type Connect<'a> = LocalBoxFuture<'a, Result<Client, String>>;

/// Where a step may run. The caller has already kept console, generator and `--local` steps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Placement {
    /// It is no compile, link or archive, and `--remote` does not name it.
    Here,
    /// It would go, but for this reason, such as `-march=native`.
    Kept(String),
    /// It may be sent.
    Anywhere,
}

/// A stale step whose inputs are all on disk. The caller has made its outputs' folders and written
/// its response file, as for a step that runs here.
pub struct Ready<'a> {
    pub step: Step<'a>,
    /// What its depfile named when it last ran, from the build folder or absolute.
    pub deps: Vec<&'a str>,
    /// About how long it takes, and how long the longest path after it does. These are only hints.
    pub cost: Duration,
    pub cost_after: Duration,
}

/// What the farm has to say.
pub enum News {
    /// This much of the image has been read.
    Sending { read_bytes: u64 },
    /// A batch has become a job.
    Submitted(JobId),
    /// A sentence for the user, such as of a missing edge.
    Warning(String),
    /// Each step that is sent gets exactly one of these.
    Answer(EdgeId, Answer),
}

/// What became of a step on the farm.
pub enum Answer {
    /// It succeeded, and did what it would have done here.
    Accepted(Accepted),
    /// Nothing here has changed, and the step is to run here. Under `--image` it is to fail instead.
    Discarded {
        /// A clause, such as "it exited with 1".
        reason: String,
        /// What it printed, if it failed.
        messages: Vec<u8>,
    },
}

/// A result whose files have been downloaded. Dropping it deletes them.
pub struct Accepted {
    /// What the step printed.
    pub messages: Vec<u8>,
    /// Whether this is an earlier result.
    pub is_reused: bool,
    /// How long it ran.
    pub duration: Duration,
}

/// The farm, as one build uses it. A regenerated build file needs a new one.
pub struct Farm<'a> {
    connect: Connect<'a>,
}

impl<'a> Farm<'a> {
    /// Checks the options. It neither connects nor reads a source.
    pub fn new(options: &Options, project: &Project, connect: Connect<'a>) -> Result<Self> {
        Ok(Self { connect })
    }

    /// Judges a step by its command. `is_named` says that `--remote` matches it.
    pub fn placement(&mut self, step: Step, is_named: bool) -> Placement {
        Placement::Here
    }

    /// Takes a step whose placement is [`Placement::Anywhere`], and returns at once. Steps that are
    /// sent close together become one job.
    pub fn send(&mut self, project: &Project, ready: Ready) {}

    /// Waits for news, for ever if no step is out. It is safe to cancel, and must be polled while
    /// steps are out. A farm that is down or stalls gives [`Answer::Discarded`].
    pub async fn next(&mut self, project: &Project) -> News {
        std::future::pending().await
    }

    /// Renames a step's outputs, depfile and side files into place. The caller then goes on as after
    /// a step that ran here. After an error, which is a reason as for `Discarded`, it is to run here.
    pub fn install(&mut self, accepted: &mut Accepted) -> Result<(), String> {
        Ok(())
    }

    /// Notes that a step of any kind has succeeded here, and what its depfile named.
    pub fn ran_here(&mut self, project: &Project, step: Step, deps: &[&str]) {}

    /// Cancels the steps that are still out, and waits a moment for the jobs to end. Call it however
    /// the build ends.
    pub async fn close(self) {}

    /// The absolute paths of the files that would be sent for these steps, in order. It does not connect.
    pub fn would_send(&mut self, project: &Project, steps: &[Ready]) -> Vec<String> {
        Vec::new()
    }
}
