//! Wires the parts of Kiln into one process.
//!
//! `run` builds and connects them. `runner` is an attempt's life on the node, from its inputs to its
//! durable result, and `host` answers its guest's calls from the worker and the store.

mod check;
mod config;
mod contacts;
mod crowding;
mod facilities;
mod folder;
mod host;
mod inputs;
mod logs;
mod modules;
mod outside;
mod run;
mod runner;
mod setbacks;
mod spawns;
mod stop;
mod trace;
mod trust;

pub use check::check;
pub use config::{Config, ConfigError, Log, LogFormat, parse_size};
pub use run::run;
pub use trust::write_private;
