//! What a client asks a batch to run. The client compiles this file too.

use serde::{Deserialize, Serialize};

/// Commands that do not depend on each other.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// The commands, in the order in which to start them.
    pub commands: Vec<Command>,
}

/// One line for a shell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Command {
    /// The name of its task, of at most 128 bytes. No other command in its plan has the same.
    pub name: String,
    /// What `/bin/sh -c` is given.
    pub line: String,
    /// Its working folder.
    pub cwd: String,
    /// Its variables, on top of the image's.
    pub env: Vec<(String, String)>,
    /// Each is a path, and the folder of the batch's root file system to mount there.
    pub mounts: Vec<(String, String)>,
    /// Whether its mounts have the modes in the batch's table.
    pub sees_modes: bool,
    /// Whether they have the times in the batch's other table too.
    pub sees_times: bool,
    /// Whether an earlier result will do.
    pub may_reuse: bool,
    /// Whether it is declared shared between users.
    pub is_shared: bool,
    /// How many cores it has.
    pub cores: u32,
    /// Its limit on memory.
    pub memory_bytes: u64,
    /// Its limit on time, if it has one.
    pub time_limit_ms: Option<u64>,
    /// About how long it takes.
    pub cost_ms: u64,
    /// About how long the work that waits for it takes.
    pub cost_after_ms: u64,
}
