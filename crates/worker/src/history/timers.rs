//! A parent's timers, which are times on its shard's clock.
//!
//! A timer is due its duration after the guest's call, whenever the ledger hears of that. Each task's end is
//! stamped with the same clock, so the two are merged by time, and a replay merges them alike.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use kiln_types::{TaskId, TryId};

/// A timer that is due, or has yet to be.
#[derive(Clone, Copy)]
pub(crate) struct Timer {
    pub(crate) id: TaskId,
    /// By the shard's clock.
    pub(crate) deadline: Duration,
    /// The least that the guest's monotonic clock may say once it has fired.
    pub(super) least_reading: Duration,
}

/// Timers with one deadline fire in the order in which they were started.
type Place = (Duration, u64);

/// The timers that the guest has neither stopped nor heard of.
#[derive(Default)]
pub(super) struct Timers {
    running: BTreeMap<Place, Timer>,
    places: HashMap<TaskId, Place>,
    started_count: u64,
    /// When the latest began, by the shard's clock.
    pub(super) latest_start: Option<Duration>,
    pub(super) latest_duration: Duration,
}

impl Timers {
    /// Timers that begin within this time of each other share one marker, so a loop cannot fill its history.
    const GRAIN: Duration = Duration::from_micros(100);

    /// When a timer begins that is started while the shard's clock says at most `now`.
    pub(super) fn start_for(&self, now: Duration) -> Duration {
        // A node's idea of that clock can go back a little, which must not let a timer overtake an earlier one.
        let is_kept = |&start: &Duration| {
            start >= now && (start <= now + Self::GRAIN || !self.running.is_empty())
        };
        self.latest_start.filter(is_kept).unwrap_or(now + Self::GRAIN)
    }

    pub(super) fn start(
        &mut self,
        of: TryId,
        start: Duration,
        reading: Duration,
        duration: Duration,
    ) -> TaskId {
        self.started_count += 1;
        (self.latest_start, self.latest_duration) = (Some(start), duration);
        let (id, deadline) = (of.timer(self.started_count), start.saturating_add(duration));
        let timer = Timer { id, deadline, least_reading: reading.saturating_add(duration) };
        self.running.insert((deadline, self.started_count), timer);
        self.places.insert(id, (deadline, self.started_count));
        id
    }

    pub(super) fn stop(&mut self, id: TaskId) {
        self.places.remove(&id).inspect(|place| _ = self.running.remove(place));
    }

    pub(super) fn next_deadline(&self) -> Option<Duration> {
        self.running.keys().next().map(|place| place.0)
    }

    pub(super) fn count_due_by(&self, time: Duration) -> usize {
        self.running.range(..=(time, u64::MAX)).count()
    }

    pub(super) fn take_earliest(&mut self) -> Option<Timer> {
        let (_, timer) = self.running.pop_first()?;
        self.places.remove(&timer.id);
        Some(timer)
    }
}
