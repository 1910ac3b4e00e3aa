//! What a task is allowed to do. Everything is denied unless it is declared.

use serde::{Deserialize, Serialize};
use std::{fmt, ops::BitOr};
/// The right to make one family of host calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Cap {
    /// Spawn children, and join and cancel them.
    Spawn,
    /// Join a task whose handle came in the arguments.
    Join,
    /// Read blobs and trees.
    Read,
    /// Make blobs and trees.
    Write,
    /// Give an object a name among the job's outputs.
    Publish,
    /// Write log lines.
    Log,
    /// Read the clocks, and sleep.
    Clock,
    /// Be a native command. A task that starts one must be able to grant this.
    Native,
}

impl Cap {
    /// Every capability.
    pub const ALL: [Self; 8] = [
        Self::Spawn,
        Self::Join,
        Self::Read,
        Self::Write,
        Self::Publish,
        Self::Log,
        Self::Clock,
        Self::Native,
    ];
}

impl fmt::Display for Cap {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// A set of capabilities.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caps(u8);

impl Caps {
    /// Whether the set holds `cap`.
    pub fn allows(self, cap: Cap) -> bool {
        self.0 & 1 << cap as u8 != 0
    }

    /// The members of the set.
    pub fn iter(self) -> impl Iterator<Item = Cap> {
        Cap::ALL.into_iter().filter(move |&cap| self.allows(cap))
    }
}

impl BitOr for Caps {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<Cap> for Caps {
    /// `spawn` brings `join` with it.
    fn from_iter<I: IntoIterator<Item = Cap>>(caps: I) -> Self {
        let caps = Self(caps.into_iter().fold(0, |bits, cap| bits | 1 << cap as u8));
        Self(caps.0 | u8::from(caps.allows(Cap::Spawn)) << Cap::Join as u8)
    }
}

impl fmt::Display for Caps {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let names: Vec<_> = self.iter().map(|cap| cap.to_string()).collect();
        write!(f, "caps({})", names.join(", "))
    }
}
