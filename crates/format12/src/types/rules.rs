//! The gate that keeps a log's entries under the rules that they were written under.

use serde::{Deserialize, Serialize};

/// Whose rules apply to the next entry of a shard's log. The ledger and the catalog each hold one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is named after its format")]
pub enum Rules {
    Format8,
    Format9,
    Format10,
    Format11,
    #[default]
    Format12,
}

impl Rules {
    /// The rules of a format's entries. Format 7 has a state machine of its own.
    pub fn of_format(format: u32) -> Self {
        match format {
            ..=8 => Self::Format8,
            9 => Self::Format9,
            10 => Self::Format10,
            11 => Self::Format11,
            12.. => Self::Format12,
        }
    }

    /// Those of a state that was stored before it said which.
    pub fn unstated() -> Self {
        Self::Format8
    }
}
