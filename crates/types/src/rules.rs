//! The format in which a job was submitted, as far as that still matters.

use serde::{Deserialize, Serialize};

/// The rules under which a job began, which decide its guests' random bytes and how its results are reused.
/// No log entry's effect depends on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is named after its format")]
pub enum Rules {
    Format8,
    Format9,
    Format10,
    Format11,
    /// Format 13 changed neither.
    Format12,
    #[default]
    Format14,
}

impl Rules {
    /// Those of a job that was stored before it said which.
    pub fn unstated() -> Self {
        Self::Format8
    }
}
