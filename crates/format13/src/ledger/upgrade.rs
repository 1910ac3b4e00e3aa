//! Carries the live jobs of format 12 over, once. That format kept no event histories, so no parent can replay.

use crate::ledger::{Ledger, history::CommandDetails, tries::Setback};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
/// What a job of format 12 knew of its tasks besides their records. `summarize_renewals` in
/// `upgrade/conversions/ledger.rs` fills it in, and it is empty in a later job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inherited {
    /// Whether a client had cancelled one of its tasks, if it was live.
    pub(crate) has_cancelled_step: bool,
    /// The keys of the cancelled tasks whose records had been dropped. A client may have joined one.
    pub(crate) forgotten: BTreeSet<[u8; 16]>,
}

impl Ledger {
    /// Call this on a ledger that was converted from format 12. Each live job that has spawned begins a new
    /// try, or fails if a client has cancelled one of its steps. Tasks that have ended stay as they are.
    pub fn begin_tries_after_upgrade(&mut self) {
        for id in Vec::from_iter(self.live_jobs.iter().map(|it| it.1)) {
            let job = self.live_job_mut(id);
            // A new try can await none of the tasks that have ended but those which stand in for its arguments.
            for given in job.tasks[&id.root()].spec.args.tasks.clone() {
                if job.tasks.contains_key(&given) {
                    job.tasks[&given].end_number = job.number_end();
                }
            }
            let root = &mut job.tasks[&id.root()];
            let has_spawned = root.has_children() || !job.inherited.forgotten.is_empty();
            if has_spawned && root.decided().is_none() {
                root.has_cancelled_step = job.inherited.has_cancelled_step;
                self.try_again(id.root(), Setback::Upgrade);
            }
        }
        self.review_room();
        self.update_history(CommandDetails::default());
        // The first leader begins from the state, and needs no effects.
        self.effects.clear();
    }
}
