//! Gives the log an entry whenever a task's alarm or a job's deadline is due. `ledger/alarms.rs` acts on it.

use std::time::Duration;

use kiln_ledger::Ledger;

use super::{AfterCommit, Finished, Leader};

/// A deadline that is further off than this is left to a later tick.
const ALARM_WITHIN: Duration = Duration::from_millis(100);

impl Leader {
    /// Call this at the end of each round.
    pub(super) fn attend_to_timers(&mut self, ledger: &Ledger) {
        let Some(deadline) = ledger.next_deadline() else { return };
        let left = deadline.saturating_sub(self.proposals.clock());
        if left.is_zero() && !self.proposals.will_reach(deadline) {
            self.proposals.propose(Vec::new(), AfterCommit::Nothing);
        } else if !left.is_zero()
            && left < ALARM_WITHIN
            && self.alarm.replace(deadline) != Some(deadline)
        {
            self.io.spawn(async move {
                tokio::time::sleep(left).await;
                Finished::Alarm
            });
        }
    }
}
