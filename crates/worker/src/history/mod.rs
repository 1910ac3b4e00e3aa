//! The node's side of a parent's event history, which `ledger/event_history.rs` describes.
//!
//! A guest's spec decides all that it does, but for what its waits report, what its clocks say and
//! when its timers begin. An attempt
//! first *replays*: it gives the guest those answers from the markers that earlier attempts recorded. When
//! the markers run out it is *live*: it gives real answers, and records them. They reach the ledger before
//! any command that follows from them, so what a lost node had yet to send has changed nothing.
//!
//! This knows nothing of any guest's language or SDK, and does no I/O. `attempt/replay.rs` drives it.

mod clock;
mod marker;
#[cfg(test)]
mod tests;
mod timers;

use std::{mem, ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use kiln_protocol::{
    events::{ClockAnchor, Commands, Markers},
    session::Replay,
};
use kiln_types::{ClockKind, TaskId, TryId};
use serde::Serialize;
use tokio::time::Instant;

pub(crate) use self::timers::Timer;
use self::{
    clock::{TaskClock, Ticks},
    marker::Marker,
    timers::Timers,
};

/// A reading is sent within this time even if no command follows it. If it were lost, the next attempt would
/// read a later time in its place, and measure too little from there.
pub(crate) const SEND_READINGS_WITHIN: Duration = Duration::from_millis(100);
/// Markers are sent once they take this much, whatever they are.
const MAX_UNSENT_BYTES: usize = 64 << 10;

/// The guest has asked for something other than what its history has next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Diverged;

/// What a guest can do that outlasts its attempt.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) enum Command {
    Spawn(TaskId),
    Cancel(TaskId),
}

/// What a wait must report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WaitAnswer {
    /// No end, as it did before.
    Nothing,
    /// The `count` awaited ends whose numbers are at most `through`, and the earliest `timer_count` timers, as
    /// it did before.
    Ends { count: usize, through: u64, timer_count: usize },
    /// Whatever ends have come. No earlier attempt has recorded this wait.
    Live,
}

pub(crate) struct EventHistory {
    of: TryId,
    /// The commands that the earlier attempts have made, and those that this one has.
    recorded: Commands,
    commands: Commands,
    /// The markers that it has yet to replay, after the rest of a [`Marker::Unchanged`].
    ahead: Bytes,
    unchanged_ahead: u32,
    /// The length of the markers that the ledger has, or has been sent.
    sent_bytes: u64,
    /// The markers that follow those, before an unfinished [`Marker::Unchanged`].
    unsent: Vec<u8>,
    unchanged_unsent: u32,
    /// When the first reading among them was made.
    unsent_since: Option<Instant>,
    /// Whether a command has come since the last reading was sent. The next is then likely to begin the
    /// measuring of a child, and is sent at once.
    has_new_command: bool,
    /// The number of the last end that the guest heard of.
    last_heard: u64,
    /// What the guest last read on each [`ClockKind`].
    readings_ns: [i64; 3],
    /// How much more processor time earlier attempts had used than this one, to get equally far.
    processor_lead_ns: i64,
    /// Where the earlier attempts left the monotonic clock.
    anchor: Option<ClockAnchor>,
    clock: TaskClock,
    /// Whether the guest may read clocks, and the ledger has yet to be told when they began.
    owes_anchor: bool,
    ticks: Ticks,
    timers: Timers,
}

impl EventHistory {
    pub(crate) fn new(replay: Replay, has_clocks: bool) -> Self {
        Self {
            of: replay.of,
            recorded: replay.commands,
            commands: Commands::default(),
            ahead: replay.markers,
            unchanged_ahead: 0,
            sent_bytes: replay.markers_len_bytes,
            unsent: Vec::new(),
            unchanged_unsent: 0,
            unsent_since: None,
            has_new_command: false,
            last_heard: 0,
            readings_ns: [0; 3],
            processor_lead_ns: 0,
            anchor: replay.clock,
            clock: TaskClock::start(None, &(Duration::ZERO..=Duration::ZERO)),
            owes_anchor: has_clocks && replay.clock.is_none(),
            ticks: Ticks::new(),
            timers: Timers::default(),
        }
    }

    pub(crate) fn of(&self) -> TryId {
        self.of
    }

    /// Before the guest starts, this gives the first page of markers if there are more.
    pub(crate) fn incomplete_markers(&self) -> Option<(Bytes, u64)> {
        ((self.ahead.len() as u64) < self.sent_bytes).then(|| (self.ahead.clone(), self.sent_bytes))
    }

    pub(crate) fn complete_markers(&mut self, markers: Bytes) {
        debug_assert_eq!(markers.len() as u64, self.sent_bytes);
        self.ahead = markers;
    }

    /// Call this as the guest starts.
    pub(crate) fn start_clock(&mut self, shard_clock: &RangeInclusive<Duration>) {
        self.clock = TaskClock::start(self.anchor, shard_clock);
        // The next attempt must count from here even if this one never reads the clock.
        self.unsent_since = self.owes_anchor.then(Instant::now);
    }

    /// Whether an earlier attempt is known to have got further than this one has.
    pub(crate) fn is_replaying(&self) -> bool {
        self.has_markers_ahead() || self.commands.count < self.recorded.count
    }

    fn has_markers_ahead(&self) -> bool {
        self.unchanged_ahead > 0 || !self.ahead.is_empty()
    }

    /// Starts a timer while the shard's clock says at most `shard_clock`, unless an earlier attempt has started it.
    pub(crate) fn start_timer(
        &mut self,
        duration: Duration,
        shard_clock: Duration,
    ) -> Result<TaskId, Diverged> {
        let latest = self.timers.latest_start;
        let latest_ns = latest.unwrap_or_default().as_nanos() as i64;
        let is_as_long = self.timers.latest_duration == duration;
        let start = match self.replay()? {
            Some(Marker::TimerStart { change_ns, duration: recorded }) if recorded == duration => {
                Duration::from_nanos(latest_ns.wrapping_add(change_ns) as u64)
            }
            Some(Marker::Unchanged(_)) if is_as_long => latest.ok_or(Diverged)?,
            Some(_) => return Err(Diverged),
            None => {
                let start = self.timers.start_for(shard_clock);
                let change_ns = start.as_nanos() as i64 - latest_ns;
                match latest == Some(start) && is_as_long {
                    true => self.record_unchanged(),
                    false => self.record(Marker::TimerStart { change_ns, duration }),
                }
                self.unsent_since.get_or_insert_with(Instant::now);
                start
            }
        };
        self.ticks.note_progress();
        Ok(self.timers.start(self.of, start, self.reading(ClockKind::Monotonic), duration))
    }

    pub(crate) fn stop_timer(&mut self, timer: TaskId) {
        self.timers.stop(timer);
    }

    /// When its earliest timer is due, by the shard's clock.
    pub(crate) fn next_deadline(&self) -> Option<Duration> {
        self.timers.next_deadline()
    }

    pub(crate) fn count_timers_due_by(&self, shard_clock: Duration) -> usize {
        self.timers.count_due_by(shard_clock)
    }

    /// Takes the earliest timers, which the guest is about to hear of, whether that is replayed or live.
    pub(crate) fn fire_timers(&mut self, count: usize) -> Result<Vec<Timer>, Diverged> {
        let fire = |_| {
            let timer = self.timers.take_earliest().ok_or(Diverged)?;
            self.clock.catch_up_to_shard(timer.deadline);
            // The leader's clock may run faster than this node's.
            self.clock.catch_up_to(timer.least_reading);
            Ok(timer)
        };
        (0..count).map(fire).collect()
    }

    /// Adds a command to the running hash, which the ledger checks.
    pub(crate) fn note_command(&mut self, command: Command) -> Result<Commands, Diverged> {
        if self.commands.count >= self.recorded.count && self.has_markers_ahead() {
            return Err(Diverged);
        }
        let mut encoded = [0; 64];
        let encoded = postcard::to_slice(&(self.commands.hash, command), &mut encoded);
        let hash = blake3::hash(encoded.expect("a command is short"));
        let hash = u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]));
        self.commands = Commands { count: self.commands.count + 1, hash };
        self.ticks.note_progress();
        self.has_new_command = true;
        Ok(self.commands)
    }

    /// The answer that an earlier attempt gave to the guest's next call, if one got so far.
    fn replay(&mut self) -> Result<Option<Marker>, Diverged> {
        if !self.has_markers_ahead() {
            // Every answer that came before a recorded command was recorded with it.
            return if self.is_replaying() { Err(Diverged) } else { Ok(None) };
        }
        if self.unchanged_ahead == 0 {
            let marker = Marker::take_from(&mut self.ahead).ok_or(Diverged)?;
            if self.ahead.is_empty() {
                // That frees them.
                self.ahead = Bytes::new();
            }
            let Marker::Unchanged(count @ 1..) = marker else { return Ok(Some(marker)) };
            self.unchanged_ahead = count;
        }
        self.unchanged_ahead -= 1;
        Ok(Some(Marker::Unchanged(1)))
    }

    fn record(&mut self, marker: Marker) {
        self.end_unchanged();
        marker.append_to(&mut self.unsent);
    }

    fn record_unchanged(&mut self) {
        self.unchanged_unsent += 1;
        if self.unchanged_unsent == u32::MAX {
            self.end_unchanged();
        }
    }

    fn end_unchanged(&mut self) {
        if self.unchanged_unsent > 0 {
            Marker::Unchanged(mem::take(&mut self.unchanged_unsent)).append_to(&mut self.unsent);
        }
    }

    /// Call this for each wait, and then [`Self::record_wait`] if the answer is [`WaitAnswer::Live`].
    pub(crate) fn replay_wait(&mut self, has_limit: bool) -> Result<WaitAnswer, Diverged> {
        match self.replay()? {
            None => Ok(WaitAnswer::Live),
            Some(Marker::Unchanged(_)) if has_limit => Ok(WaitAnswer::Nothing),
            Some(Marker::Heard { count, advance }) => {
                self.last_heard = self.last_heard.wrapping_add_signed(advance);
                Ok(WaitAnswer::Ends {
                    count: count as usize,
                    through: self.last_heard,
                    timer_count: 0,
                })
            }
            Some(Marker::Fired { timer_count, count, advance }) => {
                self.last_heard = self.last_heard.wrapping_add_signed(advance);
                let (count, timer_count) = (count as usize, timer_count as usize);
                Ok(WaitAnswer::Ends { count, through: self.last_heard, timer_count })
            }
            Some(_) => Err(Diverged),
        }
    }

    /// Records the numbers of the ends that a live wait reports, in order, and how many timers it reports.
    pub(crate) fn record_wait(&mut self, numbers: &[u64], timer_count: usize) {
        let through = numbers.last().copied().unwrap_or(self.last_heard);
        let advance = through.wrapping_sub(mem::replace(&mut self.last_heard, through)) as i64;
        match (numbers.len() as u32, timer_count as u32) {
            (0, 0) => return self.record_unchanged(),
            (count, 0) => self.record(Marker::Heard { count, advance }),
            (count, timer_count) => self.record(Marker::Fired { timer_count, count, advance }),
        }
        self.ticks.note_progress();
    }

    /// Notes the time of an end that the guest is about to hear of, whether that is replayed or live.
    pub(crate) fn note_heard(&mut self, shard_clock: Duration) {
        self.clock.catch_up_to_shard(shard_clock);
    }

    fn reading(&self, clock: ClockKind) -> Duration {
        Duration::from_nanos(self.readings_ns[clock as usize] as u64)
    }

    /// What the guest is to read on a clock. `now` is what the node's own says, for this attempt.
    pub(crate) fn read(&mut self, clock: ClockKind, now: Duration) -> Result<Duration, Diverged> {
        let (last_ns, now_ns) = (self.readings_ns[clock as usize], now.as_nanos() as i64);
        if let Some(marker) = self.replay()? {
            let read_ns = last_ns.wrapping_add(marker.change_of(clock).ok_or(Diverged)?);
            self.readings_ns[clock as usize] = read_ns;
            if clock == ClockKind::Processor {
                self.processor_lead_ns = read_ns.wrapping_sub(now_ns);
            }
            return Ok(self.reading(clock));
        }
        let read_ns = match clock {
            ClockKind::Wall => now_ns,
            ClockKind::Monotonic => last_ns.max(self.clock.now().as_nanos() as i64),
            ClockKind::Processor => last_ns.max(now_ns.wrapping_add(self.processor_lead_ns)),
        };
        if read_ns != last_ns && self.ticks.shows(Duration::from_nanos(read_ns.abs_diff(last_ns))) {
            self.record(Marker::of_reading(clock, read_ns.wrapping_sub(last_ns)));
            self.readings_ns[clock as usize] = read_ns;
        } else {
            self.record_unchanged();
        }
        // Even if the clock has not moved, the next attempt must not read a later time here.
        self.unsent_since.get_or_insert_with(Instant::now);
        Ok(self.reading(clock))
    }

    /// Call this before a sleep, or a wait with a timeout. Returns how much of `duration` is left.
    ///
    /// A long one counts from when the first attempt came to it, which is recorded as a reading. Otherwise a
    /// parent that kept being restarted would never get past it.
    pub(crate) fn time_left(&mut self, duration: Duration) -> Result<Duration, Diverged> {
        if duration.is_zero() {
            return Ok(duration);
        }
        self.ticks.note_progress();
        if duration < SEND_READINGS_WITHIN {
            return Ok(duration);
        }
        let began = self.read(ClockKind::Monotonic, Duration::ZERO)?;
        Ok(duration.saturating_sub(self.clock.now().saturating_sub(began)))
    }

    fn is_sending_due(&self, time: Duration) -> bool {
        let is_late = |since: Instant| {
            self.has_new_command || since.elapsed().saturating_add(time) >= SEND_READINGS_WITHIN
        };
        self.unsent.len() >= MAX_UNSENT_BYTES || self.unsent_since.is_some_and(is_late)
    }

    /// Whether the ledger has been sent any of it.
    pub(crate) fn has_begun(&self) -> bool {
        self.commands.count > 0 || self.sent_bytes > 0
    }

    /// Takes the markers, if they must be sent before the guest is out of reach for `time`.
    pub(crate) fn take_due_markers(&mut self, time: Duration) -> Option<Markers> {
        if !self.is_sending_due(time) {
            return None;
        }
        self.has_new_command = false;
        self.take_markers()
    }

    /// Takes the markers that the ledger has yet to be sent, if there are any.
    pub(crate) fn take_markers(&mut self) -> Option<Markers> {
        self.end_unchanged();
        if !mem::take(&mut self.owes_anchor) && self.unsent.is_empty() {
            return None;
        }
        let (offset, bytes) = (self.sent_bytes, Bytes::from(mem::take(&mut self.unsent)));
        (self.sent_bytes, self.unsent_since) = (offset + bytes.len() as u64, None);
        Some(Markers { offset, bytes, clock: self.clock.anchor() })
    }
}
