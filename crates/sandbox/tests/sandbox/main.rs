//! Runs real guests against a fake node.
#![allow(clippy::unwrap_used, reason = "tests")]

mod authority;
mod data;
mod dry_run;
mod fake;
mod fuzz;
mod hostile;
mod lines;
mod modules;
mod observation;
mod preemption;
mod tasks;
mod wasi;
