//! The commands that start jobs, wait for them and stop them.

mod arguments;
pub mod delete;
pub mod exec;
mod hard_links;
pub mod join;
mod modes;
pub mod options;
pub mod outputs;
mod overlaps;
pub mod rerun;
pub mod run;
mod stdin;
pub mod submit;
mod times;
mod write_back;

pub use arguments::parse_with_numbers;
