//! The conversions of the ledger, and of archived jobs.

use super::{Change, Conversion};

pub(super) const CONVERSIONS: &[Conversion] = &[
    // `Ledger::convert_from_format_7` takes this from the original task, and ends every trial.
    Conversion { format: 8, of: "RecomputeTarget.disowned", change: Change::Remove },
    Conversion { format: 8, of: "Task.company", change: Change::Remove },
    Conversion { format: 8, of: "Shortage.idle_waits", change: Change::Remove },
    Conversion { format: 8, of: "TaskRestarts.own_evictions", change: Change::Remove },
    Conversion { format: 13, of: "ShardState.format", change: Change::Remove },
];
