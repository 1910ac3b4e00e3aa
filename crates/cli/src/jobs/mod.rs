//! The commands that start jobs, wait for them and stop them.

mod arguments;
pub mod join;
mod outputs;
pub mod run;
pub mod submit;
