//! Which nodes run native commands, and what those can learn of them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::NodeInfo;

/// The label of a node that runs native commands. Every native command requires it.
pub const NATIVE_LABEL: &str = "kiln:native";
/// No node has this label. A job whose root asks for it is run by the client that submits it.
pub const CLIENT_LABEL: &str = "kiln:client";
/// A native node also has a label of this and its [`Platform`].
const PLATFORM_LABEL: &str = "kiln:platform:";
/// What runs on a farm's further platforms is not reused.
const MAX_PLATFORMS: usize = 32;

/// A class of machines that look the same to a native command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Platform(pub u64);

impl Platform {
    /// No machine's. Among a job's platforms, it says that the job's client reads tables of hard links,
    /// which one of format 9 takes for folders. There it reaches every command, and is in their keys.
    pub const WITH_LINK_TABLES: Self = Self(0);

    /// The labels that a node of this class has if it runs native commands.
    pub fn labels(self) -> [String; 2] {
        [NATIVE_LABEL.into(), format!("{PLATFORM_LABEL}{self}")]
    }

    /// The platforms on which these nodes run native commands, in order.
    pub fn of_nodes<'a>(nodes: impl Iterator<Item = &'a NodeInfo>) -> Vec<Self> {
        let labels = nodes.filter(|node| node.slots > 0).flat_map(|node| &node.labels);
        let parse = |it: &String| u64::from_str_radix(it.strip_prefix(PLATFORM_LABEL)?, 16).ok();
        let all = std::collections::BTreeSet::from_iter(labels.filter_map(parse));
        all.into_iter().take(MAX_PLATFORMS).map(Self).collect()
    }
}

impl fmt::Display for Platform {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
