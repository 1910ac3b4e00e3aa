//! Runs real guests against a fake node.
#![allow(clippy::unwrap_used, reason = "tests")]

mod authority;
mod data;
mod fake;
mod fuzz;
mod hostile;
mod modules;
mod preemption;
mod tasks;
