//! Follows jobs, and explains where their time went and why they failed.
//!
//! Leaders only return raw facts, a page at a time. All the analysis happens here, in the client.
//! The command line and the web page both show what this crate finds.
//!
//! Labels, messages and logs come from guests. Whoever shows them must make them safe to show.

mod critical;
mod exit;
mod failure;
pub mod json;
mod label;
mod log_tail;
mod logs;
mod misses;
mod queries;
mod released;
mod selector;
mod tasks;
mod trace;
mod usage;
mod why;

#[cfg(test)]
mod testing;

pub use critical::{PathStep, TimeSplit, critical_path};
pub use exit::is_failed_command;
pub use failure::{failure_path, path_to_cause};
pub use kiln_protocol::watch::{
    AttemptRecord, Fate, JobView, LogStream, PEEK_BYTES, Select, TaskStatus, TaskView, TasksPage,
};
pub use kiln_protocol::{
    CauseTotal, MissCause, Misses,
    search::{JobFilter, JobState, Pattern},
};
pub use label::{fate_word, job_word, label, task_word, time};
pub use log_tail::{LogTail, log_tail};
pub use logs::{LogFollower, LogLine};
pub use misses::{cause_text, misses, misses_json};
pub use queries::{
    JobList, ids_beginning_with, jobs, jobs_between, latest_job, one_task, page, peek, rerun,
    search,
};
pub use released::Released;
pub use selector::TaskSelector;
pub use tasks::Tasks;
pub use trace::write_trace;
pub use usage::{EntrypointUse, SlotUse};
pub use why::{WaitReason, reason};
