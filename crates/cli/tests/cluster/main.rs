//! Drives real node processes through the real command and the client library.
#![allow(clippy::unwrap_used)]

mod browser;
mod configuration;
mod crashes;
mod handles;
mod harness;
mod hostile;
mod jobs;
mod load;
mod maintenance;
mod metrics;
mod nesting;
mod objects;
mod operating;
mod refusals;
mod replay;
mod reuse;
mod scaling;
mod sharing;
mod storage;
mod strangers;
mod trace;
mod watching;
mod web;
mod wild;
