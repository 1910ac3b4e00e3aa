//! Wires the parts of Kiln into one process.
//!
//! - `process` starts a node from its `config`, and shuts it down.
//! - `attempt` runs the attempts that the worker is given, and answers their guests' host calls.
//! - `shard_backend` gives the node's shard replicas access to the store and the sandbox.
//! - `modules`, `hints`, `observation`, `reuse` and `health` are the services that those two use.

mod attempt;
mod budget;
mod config;
mod health;
mod hints;
mod inputs;
mod kv_values;
mod modules;
mod observation;
mod process;
mod reuse;
mod shard_backend;
mod threads;

pub use config::{ConfigError, LogConfig, LogFormat, NodeConfig, parse_size};
pub use process::{
    NATIVE_HELPER_COMMAND, check, has_run_elsewhere, may_have_moved, record_move,
    revocations_beside, run, start_native_runner, write_private,
};
