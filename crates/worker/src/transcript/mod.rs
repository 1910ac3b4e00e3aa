//! Shows a parent that has started again what its earlier attempts saw, and notes what it sees next.
//!
//! A guest's spec decides all that it does, but for what its waits report and what its clocks say. Those go
//! into its task's *transcript*, which is sent to the ledger with each spawn or cancel, and as `pace.rs` says. The
//! next attempt is given the same answers, so it makes the same spawns and cancels, and goes on from there.
//!
//! An attempt that asks or does something else has *departed*. It then gets real answers, though it still
//! hears of ends in the earlier order. If it has yet to repeat a cancel, it must give way to another
//! attempt, for which the ledger renews the cancelled child. `drift.rs` spares it that if only its timing differs.

mod clock;
mod drift;
mod order;
mod pace;
mod step;
#[cfg(test)]
mod tests;
mod ticks;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use bytes::{Buf, Bytes};
use kiln_protocol::{
    events::{MAX_TRANSCRIPT_BYTES, TranscriptPart},
    session::Replay,
};
use kiln_types::{ClockKind, TaskId};
use tokio::time::Instant;

use self::{
    clock::TaskClock,
    drift::Leeway,
    order::EarlierOrder,
    pace::Pace,
    step::{Step, TaskKey, shorten},
    ticks::Ticks,
};

/// A guest that reads clocks this often without waiting, spawning or cancelling is spinning on them.
const MAX_READINGS_IN_A_ROW: u32 = 131_072;
/// Clocks' readings stop here, which leaves the rest of a transcript for the order of ends.
const MAX_TIMED_BYTES: usize = MAX_TRANSCRIPT_BYTES / 2;
/// About what a task takes in one of the maps here.
const ENTRY_BYTES: usize = 64;

pub(crate) struct Transcript {
    /// The earlier attempts' steps that this one has yet to repeat.
    ahead: Bytes,
    is_binding: bool,
    /// The length of the steps that it has repeated or sent.
    offset: usize,
    unsent: Vec<u8>,
    /// Whether `unsent` has more than spawns, which follow from what came before them.
    has_news: bool,
    /// How far it is into a [`Step::Idled`].
    idle_count: u32,
    /// Whether the steps so far have all that the guest has observed.
    is_exact: bool,
    leeway: Option<Leeway>,
    /// While it drifts, the reports that it has passed and the guest has yet to be given.
    overtaken: Option<VecDeque<Vec<TaskKey>>>,
    must_give_way: bool,
    /// The tasks that it waits for, while there are steps ahead.
    awaited: BTreeMap<TaskKey, TaskId>,
    order: EarlierOrder,
    /// `None` if the guest may read no clock, or has read them too often.
    readings_in_a_row: Option<u32>,
    ticks: Ticks,
    last_wall_ns: i64,
    last_monotonic_ns: i64,
    clock: TaskClock,
    pace: Pace,
    /// Whether it may have timers from an earlier attempt, and has yet to make a wait of its own.
    is_back_from_away: bool,
    /// How many tasks the guest has yet to hear of.
    open_count: usize,
}

impl Transcript {
    pub(crate) fn new(Replay { steps, is_binding, clock }: Replay, has_clocks: bool) -> Self {
        Self {
            // The ledger must learn when the clock began, even if the guest reads it only later.
            has_news: has_clocks && steps.is_empty(),
            ahead: steps,
            is_binding,
            offset: 0,
            unsent: Vec::new(),
            idle_count: 0,
            is_exact: true,
            leeway: None,
            overtaken: None,
            must_give_way: false,
            awaited: BTreeMap::new(),
            order: EarlierOrder::default(),
            readings_in_a_row: has_clocks.then_some(0),
            ticks: Ticks::default(),
            last_wall_ns: 0,
            last_monotonic_ns: 0,
            clock: TaskClock::new(is_binding.then_some(clock)),
            pace: Pace::default(),
            is_back_from_away: has_clocks && is_binding,
            open_count: 0,
        }
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        let earlier_bytes = if self.ahead.is_empty() { 0 } else { self.offset + self.ahead.len() };
        let entry_count = self.awaited.len() + self.order.len();
        (earlier_bytes + self.unsent.len() + ENTRY_BYTES * entry_count) as u64
    }

    /// Whether the attempt has departed before a cancel that the ledger has let stand.
    pub(crate) fn must_give_way(&self) -> bool {
        self.must_give_way
    }

    /// Call this as the guest starts.
    pub(crate) fn start_clock(&mut self) {
        self.clock.start();
    }

    /// Is true once, for the first new wait of a parent whose timers may have run out while it was away.
    pub(crate) fn take_return(&mut self) -> bool {
        mem::take(&mut self.is_back_from_away)
    }

    /// How long ago the guest first came to where it is.
    pub(crate) fn lag(&self) -> Duration {
        self.clock.lag()
    }

    /// If it drifts, for how much longer it may.
    pub(crate) fn drift_left(&self) -> Option<Duration> {
        self.overtaken.as_ref().and(self.leeway).map(|it| it.deadline - Instant::now())
    }

    pub(crate) fn note_awaited(&mut self, task: TaskId) {
        self.open_count += 1;
        match self.ahead.is_empty() {
            true => self.order.note_awaited(task),
            false => _ = self.awaited.insert(shorten(task), task),
        }
    }

    pub(crate) fn note_spawn(&mut self, child: TaskId, first_id: TaskId) {
        self.repeat_or_add(Step::Spawned(shorten(first_id)), self.readings_in_a_row.is_some());
        self.note_awaited(child);
    }

    pub(crate) fn note_cancel(&mut self, first_id: TaskId) {
        self.repeat_or_add(Step::Cancelled(shorten(first_id)), true);
    }

    /// The tasks whose ends this wait reported in an earlier attempt, if one came so far.
    pub(crate) fn repeat_wait(&mut self, limit: Option<Duration>) -> Option<Vec<TaskId>> {
        let may_idle = limit.is_some_and(|it| self.is_binding || it.is_zero());
        let repeated = match self.peek() {
            Some((Step::Heard(keys), len))
                if keys.iter().all(|it| self.awaited.contains_key(it)) =>
            {
                let tasks = self.hear_again(&keys);
                self.pass(len);
                Some(tasks)
            }
            _ if self.repeat_idling(may_idle) => Some(Vec::new()),
            _ => self.wait_adrift(limit),
        };
        repeated.inspect(|tasks| self.open_count = self.open_count.saturating_sub(tasks.len()))
    }

    fn hear_again(&mut self, keys: &[TaskKey]) -> Vec<TaskId> {
        let tasks = Vec::from_iter(keys.iter().filter_map(|it| self.awaited.remove(it)));
        tasks.iter().for_each(|&it| self.order.note_heard(it));
        self.end_row_of_readings();
        tasks
    }

    fn wait_adrift(&mut self, limit: Option<Duration>) -> Option<Vec<TaskId>> {
        self.drift_or_depart();
        while let Some(keys) = self.overtaken.as_mut()?.pop_front() {
            let tasks = self.hear_again(&keys);
            if !tasks.is_empty() {
                return Some(tasks);
            }
        }
        if limit.is_none() {
            self.depart();
        }
        limit.map(|_| Vec::new())
    }

    /// The tasks whose ends a wait that is no repeat must report, if earlier attempts heard of any.
    pub(crate) fn next_in_order(&self) -> Option<Vec<TaskId>> {
        self.order.next_report()
    }

    /// Notes what a wait that is no repeat has reported.
    pub(crate) fn note_wait(&mut self, limit: Option<Duration>, tasks: &[TaskId]) {
        self.open_count = self.open_count.saturating_sub(tasks.len());
        if !tasks.is_empty() || limit != Some(Duration::ZERO) {
            self.ticks.end_spin();
        }
        self.note_heard(tasks);
    }

    fn note_heard(&mut self, tasks: &[TaskId]) {
        self.end_row_of_readings();
        if tasks.is_empty() {
            (self.idle_count, self.has_news) = (self.idle_count.saturating_add(1), true);
        } else {
            tasks.iter().for_each(|&it| self.order.note_heard(it));
            self.pace.note_end();
            self.add(&Step::Heard(tasks.iter().map(|&it| shorten(it)).collect()));
        }
    }

    /// Notes a sleep, and says whether an earlier attempt has slept it already.
    pub(crate) fn has_slept(&mut self) -> bool {
        let has_slept = self.repeat_idling(self.is_binding);
        if !has_slept && !self.drift_or_depart() {
            self.ticks.end_spin();
            self.note_heard(&[]);
        }
        has_slept
    }

    /// What the guest is to read on a clock that really says `now`.
    pub(crate) fn read(&mut self, clock: ClockKind, now: Duration) -> Duration {
        if clock == ClockKind::Processor {
            self.peek();
            if self.is_exact {
                self.depart();
                self.note_inexact();
            }
            return now;
        }
        let is_wall = clock == ClockKind::Wall;
        if self.stands_still(is_wall) {
            let last_ns = if is_wall { self.last_wall_ns } else { self.last_monotonic_ns };
            return Duration::from_nanos(last_ns as u64);
        }
        self.readings_in_a_row = self.readings_in_a_row.map(|it| it + 1);
        match (self.peek(), is_wall) {
            (Some((Step::ReadWall(by_ns), len)), true) if self.is_binding => {
                self.pass(len);
                return advance(&mut self.last_wall_ns, by_ns);
            }
            (Some((Step::ReadMonotonic(by_ns), len)), false) if self.is_binding => {
                self.pass(len);
                return self.clock.repeat(advance(&mut self.last_monotonic_ns, by_ns));
            }
            _ => {}
        }
        let is_adrift = self.drift_or_depart();
        let now = if is_wall { now } else { self.clock.read() };
        if !is_adrift {
            self.add_reading(is_wall, now.as_nanos() as i64);
        }
        now
    }

    /// Whether this reading is to be the same as the last. If so, it is noted like a wait that reports nothing.
    fn stands_still(&mut self, is_wall: bool) -> bool {
        if !self.ticks.count_reading() || self.open_count == 0 || self.readings_in_a_row.is_none() {
            return false;
        }
        if let Some((step, _)) = self.peek() {
            return matches!(step, Step::Idled(_)) && self.repeat_idling(self.is_binding);
        }
        let stands_still = !self.ticks.take_tick(is_wall);
        self.idle_count = self.idle_count.saturating_add(stands_still.into());
        stands_still
    }

    /// What the ledger must have along with the spawn or cancel that has just been noted.
    pub(crate) fn take_part(&mut self) -> Option<TranscriptPart> {
        if !mem::take(&mut self.has_news) {
            return None;
        }
        self.pace.note_sent();
        let (offset, steps) = (self.offset as u32, Bytes::from(mem::take(&mut self.unsent)));
        self.offset += steps.len();
        let part = TranscriptPart { offset, steps, is_complete: true, clock: self.clock.read() };
        (self.offset <= MAX_TRANSCRIPT_BYTES).then_some(part)
    }

    /// Whether the ledger must have a part before this much more time has passed.
    pub(crate) fn is_part_due_within(&self, time: Duration) -> bool {
        self.pace.is_due_within(time)
    }

    fn note_inexact(&mut self) {
        if mem::take(&mut self.is_exact) {
            self.add(&Step::Inexact);
        }
    }

    fn len_bytes(&self) -> usize {
        self.offset + self.unsent.len()
    }

    fn end_row_of_readings(&mut self) {
        self.readings_in_a_row = self.readings_in_a_row.and(Some(0));
    }

    fn add_reading(&mut self, is_wall: bool, now_ns: i64) {
        let Some(count) = self.readings_in_a_row else { return };
        let since = |last_ns: &mut i64| now_ns.wrapping_sub(mem::replace(last_ns, now_ns));
        let step = if count > MAX_READINGS_IN_A_ROW || self.len_bytes() > MAX_TIMED_BYTES {
            self.readings_in_a_row = None;
            self.note_inexact();
            Step::ReadTooOften
        } else if is_wall {
            Step::ReadWall(since(&mut self.last_wall_ns))
        } else {
            self.pace.note_reading();
            Step::ReadMonotonic(since(&mut self.last_monotonic_ns))
        };
        self.add(&step);
    }

    fn repeat_idling(&mut self, may_repeat: bool) -> bool {
        let Some((Step::Idled(count), len)) = self.peek().filter(|_| may_repeat) else {
            return false;
        };
        self.end_row_of_readings();
        self.idle_count += 1;
        if self.idle_count >= count {
            self.idle_count = 0;
            self.pass(len);
        }
        true
    }

    fn repeat_or_add(&mut self, step: Step, is_timed: bool) {
        self.end_row_of_readings();
        self.ticks.end_spin();
        self.pace.note_spawn_or_cancel();
        if self.peek().is_none_or(|it| it.0 != step) {
            self.drift_or_depart();
        }
        if let Some((_, len)) = self.peek().filter(|it| it.0 == step) {
            self.pass(len);
            // The times that follow the last cancel are earlier than those that it has read.
            if self.overtaken.is_some() && self.leeway.is_some_and(|it| it.offset <= self.offset) {
                self.depart();
            }
            return;
        }
        self.depart();
        self.add(&step);
        if self.has_news && is_timed {
            let reached = Step::Reached(self.clock.read().as_nanos() as u64);
            self.add(&reached);
        }
    }

    /// Call this when the guest has not taken the next step. Returns whether it drifts.
    fn drift_or_depart(&mut self) -> bool {
        if self.leeway.is_none_or(|it| it.offset <= self.offset || it.deadline <= Instant::now()) {
            self.depart();
            return false;
        }
        self.overtaken.get_or_insert_default();
        self.idle_count = 0;
        self.peek();
        true
    }

    fn add(&mut self, step: &Step) {
        if self.len_bytes() > MAX_TRANSCRIPT_BYTES {
            return;
        }
        if self.idle_count > 0 {
            Step::Idled(mem::take(&mut self.idle_count)).append_to(&mut self.unsent);
        }
        step.append_to(&mut self.unsent);
        self.has_news |= !matches!(step, Step::Spawned(_));
    }

    /// The next step that the guest should take, and its length.
    fn peek(&mut self) -> Option<(Step, usize)> {
        loop {
            let (step, len) = Step::first_in(&self.ahead)?;
            match step {
                Step::Reached(ns) if self.is_binding => {
                    self.clock.note_reached(Duration::from_nanos(ns));
                }
                Step::Reached(_) => {}
                Step::Inexact | Step::ReadProcessor => {
                    if mem::take(&mut self.is_exact) && self.is_binding {
                        self.leeway = Leeway::of(&self.ahead, self.offset);
                    }
                }
                Step::Departed(reports) => self.order = EarlierOrder::new(reports),
                Step::Spawned(_) | Step::Cancelled(_) => return Some((step, len)),
                _ if self.overtaken.is_none() => return Some((step, len)),
                Step::Heard(keys) => self.overtaken.get_or_insert_default().push_back(keys),
                Step::ReadWall(by_ns) => _ = advance(&mut self.last_wall_ns, by_ns),
                Step::ReadMonotonic(by_ns) => _ = advance(&mut self.last_monotonic_ns, by_ns),
                Step::Idled(_) | Step::ReadTooOften => {}
            }
            self.pass(len);
        }
    }

    fn pass(&mut self, len: usize) {
        self.ahead.advance(len);
        self.offset += len;
        if self.ahead.is_empty() && self.overtaken.is_none() {
            self.stop_repeating();
        }
    }

    fn stop_repeating(&mut self) {
        self.ahead = Bytes::new();
        mem::take(&mut self.awaited).into_values().for_each(|it| self.order.note_awaited(it));
    }

    /// Gives up the steps ahead, if there are any, but for the order of the ends in them.
    pub(crate) fn depart(&mut self) {
        self.peek();
        let mut reports = Vec::from(self.overtaken.take().unwrap_or_default());
        self.leeway = None;
        if self.ahead.is_empty() && reports.is_empty() {
            return self.stop_repeating();
        }
        while let Some((step, len)) = Step::first_in(&self.ahead) {
            self.ahead.advance(len);
            match step {
                Step::Heard(keys) => reports.push(keys),
                Step::Departed(earlier) => reports.extend(earlier),
                Step::Cancelled(_) => self.must_give_way |= self.is_binding,
                _ => {}
            }
        }
        // A later release may have written steps that this one cannot read.
        self.must_give_way |= self.is_binding && !self.ahead.is_empty();
        reports.extend(self.order.reports());
        self.order = EarlierOrder::new(reports);
        self.stop_repeating();
        self.add(&Step::Departed(self.order.reports()));
    }
}

fn advance(clock_ns: &mut i64, by_ns: i64) -> Duration {
    *clock_ns = clock_ns.wrapping_add(by_ns);
    Duration::from_nanos(*clock_ns as u64)
}
