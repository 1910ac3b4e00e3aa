//! Calls preview 1 as a guest would, with objects in memory and no WebAssembly.
#![allow(clippy::unwrap_used, reason = "tests")]

mod against_linux;
mod devices;
mod guest;
mod host;
mod limits;
mod mounts;
mod observations;
mod times;
mod wild_calls;
