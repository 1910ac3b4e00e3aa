//! What the jobs of format 12 keep that later jobs do not, and how the live jobs of format 13 go on.

use std::collections::BTreeSet;

use kiln_types::{Cap, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Job, Ledger, TaskState, history::CommandDetails};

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

impl Ledger {
    /// Call this on a ledger that was converted from format 13, which kept timers here. An open job gets a new
    /// lease. A parked parent that may have had a timer starts again, and begins a new try if it had.
    pub fn replace_timers_after_upgrade(&mut self) {
        self.deadlines.retain(|(_, id)| id.is_root());
        for id in Vec::from_iter(self.live_jobs.iter().map(|it| it.1)) {
            if self.awaits_client(id) {
                self.renew_lease(id);
            }
            let parked = self.jobs[&id].tasks.scan(0).filter(|it| it.state == TaskState::Parked);
            let timed =
                Vec::from_iter(parked.filter(|it| it.spec.caps.allows(Cap::Clock)).map(|it| it.id));
            timed.into_iter().for_each(|it| self.unpark(it));
        }
        self.update_history(CommandDetails::default());
        // The first leader begins from the state, and needs no effects.
        self.effects.clear();
    }
}
