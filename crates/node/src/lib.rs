//! Wires the parts of Kiln into one process.

mod config;

pub use config::{Config, ConfigError};
