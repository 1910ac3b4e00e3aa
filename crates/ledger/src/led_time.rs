//! *Led time* is the shard's clock without the time in which the shard had no leader. Jobs' deadlines, open
//! jobs' leases and timed pins run on it, since nobody can finish a job, renew a lease or extend a pin then.
//!
//! No replica knows when a leader stopped being one, but only a leader can add to the log. So while anything
//! runs on led time, the leader adds an entry at least once a *pulse*, and a much longer gap between two entries
//! was an outage. See `journal/led-time.md`.

use std::time::Duration;

use crate::Ledger;

const PULSE: Duration = Duration::from_secs(1);
/// Pins last for months, and are worth fewer writes.
const PULSE_FOR_PINS: Duration = Duration::from_secs(5);
/// A gap counts in full if it is no longer than a pulse and this, so that a busy leader loses no time.
const SLACK: Duration = Duration::from_secs(1);

impl Ledger {
    /// Led time at the latest entry.
    pub fn led_time(&self) -> Duration {
        self.clock.saturating_sub(self.leaderless)
    }

    /// Call this before the shard's clock is moved to `clock`.
    pub(crate) fn leave_out_outage(&mut self, clock: Duration) {
        if let Some(pulse) = self.pulse() {
            self.leaderless += clock.saturating_sub(self.clock).saturating_sub(pulse + SLACK);
        }
    }

    /// Fails the jobs whose deadlines or leases have passed.
    pub(crate) fn fail_overdue_jobs(&mut self) {
        let now = self.led_time();
        while let Some(&(due, root)) = self.deadlines.first().filter(|it| it.0 <= now) {
            self.deadlines.remove(&(due, root));
            self.fail_for_deadline(root);
        }
        while let Some((_, root)) = self.leases.first().filter(|it| it.0 <= now) {
            self.leases.clear(root);
            if self.awaits_client(root.job) {
                self.fail_for_lease(root.job);
            }
        }
    }

    /// When led time next needs an entry, by the shard's clock.
    pub(crate) fn next_pulse(&self) -> Option<Duration> {
        let left = self.first_due().map_or(Duration::MAX, |it| it.saturating_sub(self.led_time()));
        Some(self.clock.saturating_add(self.pulse()?.min(left)))
    }

    fn pulse(&self) -> Option<Duration> {
        self.first_due().map(|_| PULSE).or(self.pins().may_have_timed().then_some(PULSE_FOR_PINS))
    }

    fn first_due(&self) -> Option<Duration> {
        self.deadlines.first().copied().into_iter().chain(self.leases.first()).map(|it| it.0).min()
    }
}
