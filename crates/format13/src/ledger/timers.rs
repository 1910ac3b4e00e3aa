//! Parents' timers. The ledger ends them, so the log decides whether a child or its timeout came first.
//!
//! Each entry of the log carries a reading of the *shard's clock* (`shard/clock.rs`), which never runs
//! faster than real time. A timer counts from the entry that started it, and fires just before the first
//! entry at or past its deadline. So it is never early, and whatever ends later has a higher number.
//! A job's deadline is kept in the same way, under its root's id.

use crate::ledger::{Effect, Ledger, history::CommandDetails};
use crate::types::{AttemptId, Failure, FailureKind, TaskId};
use serde::{Deserialize, Serialize};
use std::time::Duration;
/// What a timer takes of the ledger.
pub(crate) const TIMER_BYTES: u64 = 96;

/// One entry fires no more than this many, so that a flood of timers cannot stall the shard.
const MAX_FIRED_AT_ONCE: usize = 1 << 18;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Timer {
    /// It is listed in `Ledger::deadlines`.
    Running { owner: TaskId, deadline: Duration },
    /// It was the `number`th of its job's tasks and timers to end.
    Fired { owner: TaskId, number: u64 },
}

impl Timer {
    pub(crate) fn owner(&self) -> TaskId {
        let (Self::Running { owner, .. } | Self::Fired { owner, .. }) = self;
        *owner
    }
}

impl Ledger {
    /// Fires the timers that are due by `clock`. Call this before applying each entry, with its clock.
    pub fn advance_clock(&mut self, clock: Duration, effects: &mut Vec<Effect>) {
        self.clock = self.clock.max(clock);
        let due = self.deadlines.iter().take_while(|&&(deadline, _)| deadline <= self.clock);
        for (deadline, id) in Vec::from_iter(due.take(MAX_FIRED_AT_ONCE).copied()) {
            match self.deadlines.remove(&(deadline, id)) {
                // Its job has just failed for its own deadline.
                false => {}
                true if id.is_root() => self.fail_for_deadline(id),
                true => self.fire(id),
            }
        }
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

    fn fire(&mut self, id: TaskId) {
        let job = self.live_job_mut(id.job);
        let (owner, number) = (job.timers[&id].owner(), job.number_end());
        job.timers.insert(id, Timer::Fired { owner, number });
        let task = &mut job.tasks[&owner];
        task.running_timers -= 1;
        if task.spec.options.is_for_client() {
            return self.fail_for_lease(id.job);
        }
        task.note_progress();
        let node = task.live().first().map(|it| it.node);
        self.effects.extend(node.map(|node| Effect::NotifyParent { child: id, node }));
        self.unpark(owner);
    }

    /// Starts the timer that the attempt's latest command names.
    pub(crate) fn start_timer(&mut self, attempt: AttemptId, duration: Duration) {
        let owner = attempt.task;
        if !self.charge_history(owner, TIMER_BYTES) {
            return;
        }
        let deadline = self.clock.saturating_add(duration);
        let job = self.live_job_mut(owner.job);
        let task = &mut job.tasks[&owner];
        let id = task.present_try(owner).timer(task.commands.count);
        task.running_timers += 1;
        job.timers.insert(id, Timer::Running { owner, deadline });
        self.deadlines.insert((deadline, id));
    }

    /// Forgets one of `owner`'s timers. Its guest has not heard of it, so no replay will.
    pub(crate) fn stop_timer(&mut self, owner: TaskId, id: TaskId) {
        let job = self.live_job_mut(owner.job);
        let Some(&timer) = job.timers.get(&id).filter(|it| it.owner() == owner) else { return };
        job.timers.remove(&id);
        if let Timer::Running { deadline, .. } = timer {
            job.tasks[&owner].running_timers -= 1;
            let was_listed = self.deadlines.remove(&(deadline, id));
            debug_assert!(was_listed, "the running timer {id} had no deadline");
        }
        self.refund(owner, TIMER_BYTES);
    }

    /// Forgets some of the timers of `owner`'s present try.
    pub(crate) fn drop_timers(&mut self, owner: TaskId, is_dropped: impl Fn(&Timer) -> bool) {
        let job = self.live_job_mut(owner.job);
        if job.timers.is_empty() {
            return;
        }
        let of = job.tasks[&owner].present_try(owner);
        let own = job.timers.range(of.timer(0)..=of.timer(u64::MAX));
        let dropped = Vec::from_iter(own.filter(|it| is_dropped(it.1)).map(|it| *it.0));
        dropped.into_iter().for_each(|id| self.stop_timer(owner, id));
    }
}
