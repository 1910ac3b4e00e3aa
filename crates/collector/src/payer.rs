//! Says whose storage quota something is charged to, and why.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The placeholder payer of objects whose cost several users share. No user has this name.
pub(crate) const NOBODY: &str = "";

/// Why a user is charged for an object. If several reasons apply, the earliest in this list counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum ChargeReason {
    Pinned,
    Finished,
    Running,
    /// A live job needs it only for tasks that a restarted parent has not spawned again.
    Leftover,
    /// The user has held it recently, or uploaded it and it has not been collected yet.
    Recent,
}

/// The part of a user's account that something is charged to.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Payer {
    pub reason: ChargeReason,
    pub user: Arc<str>,
}
