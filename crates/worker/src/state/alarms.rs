//! Wakes a waiting parent once its earliest timer may be reported.
//!
//! That is when the ledger's clock has reached the timer's deadline, since no task can then end before it. The
//! node learns that clock from each end that it is sent, and otherwise from an alarm (`ledger/alarms.rs`).

use std::time::Duration;

use kiln_protocol::events::Action;
use kiln_types::{AttemptId, ShardId};

use super::WorkerState;

impl WorkerState {
    /// The ledger's clock, as far as the attempt's node has heard. While [`Self::has_ends_in_order`], it has been
    /// sent every awaited end that came earlier.
    pub(crate) fn ledger_clock(&self, id: AttemptId) -> Duration {
        self.outboxes[usize::from(self.shard_of(id).0)].ledger_clock
    }

    /// Says until when, by the shard's clock, the attempt now waits at most.
    pub(crate) fn await_deadline(&mut self, id: AttemptId, deadline: Option<Duration>) {
        let Some(record) = self.attempts.get_mut(&id) else { return };
        record.deadline = deadline;
        // An alarm that is too early is left to ring, which costs less than moving it for each stopped timer.
        let Some(time) = deadline.filter(|&it| record.alarm.is_none_or(|alarm| it < alarm)) else {
            return;
        };
        let later = record.alarm.replace(time);
        let alarms = &mut self.outbox_of(id).alarms;
        later.inspect(|&it| _ = alarms.remove(&(it, id)));
        alarms.insert((time, id));
        self.send_event(id, Action::SetAlarm(time));
    }

    pub(crate) fn on_ledger_clock(&mut self, shard: ShardId, clock: Duration) {
        let outbox = self.outbox(shard);
        outbox.ledger_clock = outbox.ledger_clock.max(clock);
        while let Some(&(time, id)) = self.outbox(shard).alarms.first().filter(|it| it.0 <= clock) {
            self.outbox(shard).alarms.remove(&(time, id));
            let Some(record) = self.attempts.get_mut(&id) else { continue };
            record.alarm = None;
            match record.deadline {
                Some(deadline) if deadline <= clock => {
                    record.signal.wake();
                    self.stop_waiting(id);
                }
                deadline => self.await_deadline(id, deadline),
            }
        }
    }
}
