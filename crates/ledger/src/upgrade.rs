//! What the jobs of format 12 keep that later jobs do not.

use std::collections::BTreeSet;

use kiln_types::TaskId;
use serde::{Deserialize, Serialize};

use crate::Job;

/// What a job of format 12 knew of its tasks besides their records. `summarize_renewals` in
/// `upgrade/conversions/ledger.rs` fills it in, and it is empty in a later job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inherited {
    /// Whether a client had cancelled one of its tasks. Only `format13/ledger/upgrade.rs` acts on it.
    has_cancelled_step: bool,
    /// The keys of the cancelled tasks whose records had been dropped. A client may have joined one.
    pub(crate) forgotten: BTreeSet<[u8; 16]>,
}

impl Job {
    /// Whether it has had this task, of which all that is left is that it was cancelled.
    pub fn has_forgotten(&self, id: TaskId) -> bool {
        self.inherited.forgotten.contains(&id.key())
    }
}
