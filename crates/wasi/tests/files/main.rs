//! Calls preview 1 as a guest would, with objects in memory and no WebAssembly.
#![allow(clippy::unwrap_used, reason = "tests")]

mod against_linux;
mod guest;
mod host;
mod limits;
mod mounts;
mod observations;
mod wild_calls;
