//! Which nodes run native commands, and what those can learn of them.

use serde::{Deserialize, Serialize};
use std::fmt;
/// The label of a node that runs native commands. Every native command requires it.
pub const NATIVE_LABEL: &str = "kiln:native";

/// No node has this label. A job whose root asks for it is run by the client that submits it.
pub const CLIENT_LABEL: &str = "kiln:client";

/// A class of machines that look the same to a native command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Platform(pub u64);

impl fmt::Display for Platform {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
