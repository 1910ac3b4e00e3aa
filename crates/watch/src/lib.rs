//! Follows jobs, and explains where their time went and why they failed.
//!
//! Leaders only copy facts out, a page at a time. All that is worked out from them is worked out
//! here, in the client. The command line and the web page both show what this crate finds.
//!
//! Labels, messages and logs come from guests. Whoever shows them must make them safe to show.

mod ask;
mod critical;
mod failure;
pub mod json;
mod label;
mod logs;
mod tasks;
mod trace;
mod why;

#[cfg(test)]
mod testing;

pub use ask::{jobs, one_task, page, rerun};
pub use critical::{Split, Step, critical_path};
pub use failure::failure_path;
pub use kiln_protocol::watch::{AttemptRecord, Fate, JobView, Select, Status, TaskView, TasksPage};
pub use label::{fate_word, job_word, label, status_word, time};
pub use logs::{Line, Logs, log_tail};
pub use tasks::Tasks;
pub use trace::write_trace;
pub use why::{Reason, reason};
