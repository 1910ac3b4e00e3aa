//! A guest's timers, whose ends `wait` reports as it does those of tasks.
//!
//! A task that can join others may race them against a timer, and the log must decide that, so its timers are
//! in its event history. A leaf has nothing to race, and its timers run here.

use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use kiln_types::{Cap, Outcome, TaskId};
use wasmtime::Result;

use super::Guest;

/// A timer's id has this bit set. No guest has the memory to hold so many tasks that theirs would.
const TIMER_BIT: u32 = 1 << 31;
/// Roughly what a timer costs the node.
const TIMER_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Timers {
    /// Those that the guest has neither stopped nor heard the end of.
    by_id: HashMap<u32, Timer>,
    logged: HashMap<TaskId, u32>,
    local: BTreeSet<(Duration, u32)>,
    started_count: u64,
}

#[derive(Clone, Copy)]
enum Timer {
    /// The host runs it, and it is listed in `Timers::logged`.
    Logged(TaskId),
    /// It fires at this time since the guest started, and is listed in `Timers::local`.
    Local(Duration),
    /// Its end is queued for the guest.
    Fired,
}

pub(super) fn is_timer(id: u32) -> bool {
    id & TIMER_BIT != 0
}

impl Timers {
    pub(super) fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    /// Whether `id` is that of a timer which the guest has started, even if that is over.
    pub(super) fn has_started(&self, id: u32) -> bool {
        is_timer(id) && u64::from(id & !TIMER_BIT) <= self.started_count
    }

    /// Whether `id` is that of a timer which the guest has stopped.
    pub(super) fn is_stopped(&self, id: u32) -> bool {
        is_timer(id) && !self.by_id.contains_key(&id)
    }

    /// If the host has reported the end of a timer, this gives the guest's id for that.
    pub(super) fn end_logged(&mut self, timer: TaskId) -> Option<u32> {
        let id = self.logged.remove(&timer)?;
        self.by_id.insert(id, Timer::Fired);
        Some(id)
    }

    fn add(&mut self, timer: Timer) -> u32 {
        loop {
            self.started_count += 1;
            if let Entry::Vacant(free) = self.by_id.entry(self.started_count as u32 | TIMER_BIT) {
                return *free.insert_entry(timer).key();
            }
        }
    }
}

impl Guest {
    pub(super) async fn start_timer(&mut self, duration_ns: u64) -> Result<u32> {
        self.handles.memory.grow(TIMER_BYTES)?;
        let duration = Duration::from_nanos(duration_ns);
        if self.spec.caps.allows(Cap::Join) {
            let timer = self.host.start_timer(duration)?;
            let id = self.timers.add(Timer::Logged(timer));
            self.timers.logged.insert(timer, id);
            return Ok(id);
        }
        let deadline = self.checkpoint.since_start().saturating_add(duration);
        let id = self.timers.add(Timer::Local(deadline));
        self.timers.local.insert((deadline, id));
        Ok(id)
    }

    /// Forgets a timer, because the guest has stopped it or is being told of its end.
    pub(super) fn remove_timer(&mut self, id: u32) -> Result<()> {
        let Some(timer) = self.timers.by_id.remove(&id) else { return Ok(()) };
        self.handles.memory.shrink(TIMER_BYTES as u64);
        match timer {
            Timer::Logged(timer) => {
                self.timers.logged.remove(&timer);
                self.host.stop_timer(timer);
            }
            Timer::Local(deadline) => _ = self.timers.local.remove(&(deadline, id)),
            Timer::Fired => {}
        }
        Ok(())
    }

    /// How long the guest may wait before one of the timers that run here is due.
    pub(super) fn time_to_local_timer(&self) -> Option<Duration> {
        let &(deadline, _) = self.timers.local.first()?;
        Some(deadline.saturating_sub(self.checkpoint.since_start()))
    }

    pub(super) fn fire_local_timers(&mut self) {
        while self.time_to_local_timer() == Some(Duration::ZERO)
            && let Some((_, id)) = self.timers.local.pop_first()
        {
            self.timers.by_id.insert(id, Timer::Fired);
            self.queue_end(id, Outcome::Succeeded(Arc::default()));
        }
    }
}
