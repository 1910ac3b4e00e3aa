//! The gate that keeps a log's entries under the rules that they were written under.

use serde::{Deserialize, Serialize};

/// Whose rules apply to the next entry of a shard's log. The ledger and the catalog each hold one, which
/// `ShardState::enter_format` in `shard/state.rs` sets. A leader always runs under the latest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is named after its format")]
pub enum Rules {
    Format8,
    #[default]
    Format9,
}

impl Rules {
    /// The rules of a format's entries. Format 7 has a state machine of its own.
    pub fn of_format(format: u32) -> Self {
        if format <= 8 { Self::Format8 } else { Self::Format9 }
    }

    /// Those of a state that was stored before it said which.
    pub fn unstated() -> Self {
        Self::Format8
    }
}
