//! The conversions of specs, outcomes and the other types that many crates share.

use super::{Change, Conversion};

pub(super) const CONVERSIONS: &[Conversion] = &[
    // `step_towards` in `shard/replicated.rs` marks these nodes in the roster.
    Conversion { format: 14, of: "ShardState.given_up", change: Change::Remove },
];
