//! What a build tells its user.

use kiln_types::JobId;

/// What a build tells its user as it goes.
#[derive(Debug)]
pub enum Event<'a> {
    /// A step has been given the terminal, and keeps it until it is reported again.
    ConsoleTaken(StepReport<'a>),
    /// A step has ended, or would be run but for a dry run.
    Step(StepReport<'a>),
    /// A step is about to run.
    Stale {
        /// Its first output.
        step: &'a str,
        /// Which of Ninja's rules makes it stale.
        reason: &'a str,
    },
    /// A step that might have run on the farm runs on this machine.
    RunsHere {
        /// Its first output.
        step: &'a str,
        /// A clause, such as "it exited with 1".
        reason: &'a str,
    },
    /// Files are being sent to the farm.
    Sending {
        /// How much of the image has been read.
        read_bytes: u64,
    },
    /// The build has become a job.
    Submitted(JobId),
    /// A sentence about something that does not fail the build.
    Warning(String),
    /// Some lines, at the end of a build, that say how more of it could use the farm.
    Advice(String),
}

/// A step, and how it ended.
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
    /// Whether it has the terminal.
    pub has_console: bool,
    /// What it printed.
    pub messages: &'a [u8],
    /// Whether it printed that on another machine.
    pub is_remote: bool,
    /// Why it failed, if it did.
    pub failure: Option<&'a str>,
}

/// How much a build has done. Regenerating the build file does not count.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// Its job, if it has one.
    pub job: Option<JobId>,
    /// Whether that job is known to have the build's outcome.
    pub is_recorded: bool,
    /// How many commands the targets need.
    pub steps: usize,
    /// How many of those were up to date in the build folder.
    pub up_to_date: usize,
    /// How many ended on this machine, with those that failed or fell back.
    pub ran_here: usize,
    /// How many ran on the farm, and had their results used.
    pub ran_on_farm: usize,
    /// How many had an earlier result on the farm.
    pub reused_on_farm: usize,
    /// How many were sent to the farm in vain, and were then started on this machine.
    pub fell_back: usize,
}

impl Counts {
    /// How many steps have ended.
    pub fn ended(&self) -> usize {
        self.ran_here + self.ran_on_farm + self.reused_on_farm
    }
}
