//! What the ledger does when time has passed: it rings tasks' alarms, and fails jobs at their deadlines.
//!
//! Each entry of the log carries a reading of the *shard's clock* (`shard/clock.rs`), which never runs faster
//! than real time, and each task's end is stamped with it. A parent's timers are times on that clock, which its
//! node keeps (`worker/history/timers.rs`). The node may report one once no task can end before it, so it sets the
//! task's *alarm* for the earliest. The ledger thus holds one time for each task, however many timers that has.

use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use kiln_types::{Failure, FailureKind, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Effect, Ledger, history::CommandDetails};

/// One entry rings no more than this many, so that it cannot stall the shard. The rest ring with the next.
const MAX_RUNG_AT_ONCE: usize = 4_096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Alarms {
    #[serde(deserialize_with = "kiln_types::decode_map")]
    by_task: OrdMap<TaskId, Duration>,
    by_time: OrdSet<(Duration, TaskId)>,
}

impl Alarms {
    pub(crate) fn is_set(&self, task: TaskId) -> bool {
        self.by_task.contains_key(&task)
    }

    pub(crate) fn first(&self) -> Option<(Duration, TaskId)> {
        self.by_time.get_min().copied()
    }

    pub(crate) fn set(&mut self, task: TaskId, time: Duration) {
        self.clear(task);
        self.by_task.insert(task, time);
        self.by_time.insert((time, task));
    }

    pub(crate) fn clear(&mut self, task: TaskId) {
        if self.is_set(task)
            && let Some(time) = self.by_task.remove(&task)
        {
            self.by_time.remove(&(time, task));
        }
    }

    #[cfg(test)]
    pub(crate) fn iter(&self) -> impl Iterator<Item = (Duration, TaskId)> {
        self.by_time.iter().copied()
    }
}

impl Ledger {
    /// Whether the task has set an alarm that has yet to ring.
    pub fn has_alarm(&self, task: TaskId) -> bool {
        self.alarms.is_set(task)
    }

    /// The shard's clock at the latest entry.
    pub fn clock(&self) -> Duration {
        self.clock
    }

    /// When the next alarm, deadline or pulse is due, by that clock. It takes effect only if the log gets an entry then.
    pub fn next_deadline(&self) -> Option<Duration> {
        self.alarms.first().map(|it| it.0).into_iter().chain(self.next_pulse()).min()
    }

    /// Acts on all that is due by `clock`. Call this before applying each entry, with its clock.
    pub fn advance_clock(&mut self, clock: Duration, effects: &mut Vec<Effect>) {
        self.leave_out_outage(clock);
        self.clock = self.clock.max(clock);
        self.fail_overdue_jobs();
        self.ring_alarms();
        self.review_seats(None);
        self.update_history(CommandDetails::default());
        effects.append(&mut self.effects);
    }

    pub(crate) fn fail_for_deadline(&mut self, root: TaskId) {
        let allowed = self.live_job_mut(root.job).options.deadline.unwrap_or_default();
        let message = format!("the job had not ended after {} s", allowed.as_secs_f64());
        self.end(root, Failure::new(FailureKind::Deadline, message).into());
        self.review_room();
    }

    /// An alarm for a time that has passed rings at once.
    pub(crate) fn set_alarm(&mut self, task: TaskId, time: Duration) {
        match time <= self.clock {
            true => self.ring(task),
            false => self.alarms.set(task, time),
        }
    }

    fn ring_alarms(&mut self) {
        for _ in 0..MAX_RUNG_AT_ONCE {
            let first = self.alarms.by_time.get_min().filter(|it| it.0 <= self.clock);
            let Some(&(_, task)) = first else { return };
            self.ring(task);
        }
    }

    fn ring(&mut self, id: TaskId) {
        self.alarms.clear(id);
        let Some(task) = self.task_mut(id) else { return };
        task.note_progress();
        let nodes = Vec::from_iter(task.live().iter().map(|it| it.node));
        self.effects.extend(nodes.into_iter().map(Effect::Alarm));
        self.unpark(id);
    }
}
