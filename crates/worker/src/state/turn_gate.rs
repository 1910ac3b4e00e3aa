//! Which of other users' new attempts may start during a task's turn at memory.
//!
//! A user who is within their share loses no attempt to a turn, so an attempt that would not fit beside the task
//! has to wait before it starts. It is taken to need as much as its user's tasks lately have.
//!
//! A small job must not wait for long, and any new job may be small. So after a short wait it *jumps* the gate,
//! and the turn's task is evicted if they do not both fit. Streams of long jobs could starve the task like that.
//! So a user whose jumper has turned out to be long jumps no more until a later turn has run its course.

use std::{collections::BTreeMap, time::Duration};

use kiln_types::AttemptId;
use tokio::time::Instant;

use super::{AttemptState, WorkerState, memory_turn::Turn};

/// No turn holds up a job of an age in this range.
const JUMPING_AGES: std::ops::Range<Duration> =
    Duration::from_millis(2_500)..Duration::from_secs(30);
/// An attempt that lasts longer than this is no part of a small job.
const LONGEST_SMALL: Duration = Duration::from_secs(5);
const PEAK_LASTS: Duration = Duration::from_secs(60);
const LONG_JUMP_LASTS: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct TurnGate {
    /// For each user, the most memory that one of their leaves has lately had, and when.
    peaks: BTreeMap<u64, (u64, Instant)>,
    /// For each user who has had a long jumper, when that last ran.
    long_jumps: BTreeMap<u64, Instant>,
}

impl TurnGate {
    /// A turn that `began` then has not been cut short, which makes up for the jumps before it.
    pub(super) fn forgive_jumps(&mut self, began: Instant) {
        self.long_jumps.retain(|_, &mut at| at >= began);
    }
}

/// How an attempt has passed the gate.
#[derive(Clone, Copy)]
pub(super) struct Pass {
    expected_bytes: u64,
    jumped_at: Option<Instant>,
}

impl AttemptState {
    fn expected_bytes(&self) -> u64 {
        let pass = self.pass.filter(|_| !self.has_open_tasks());
        self.memory_bytes().max(pass.map_or(0, |pass| pass.expected_bytes))
    }
}

impl WorkerState {
    /// Whether the attempt may start. It needs `known_bytes`, unless that is zero, and at most `limit_bytes`.
    pub(crate) fn pass_turn_gate(
        &mut self,
        id: AttemptId,
        (known_bytes, limit_bytes): (u64, u64),
        job_age: Duration,
    ) -> bool {
        let (Some(turn), Some(record)) = (self.memory_turns.current, self.attempts.get(&id)) else {
            return true;
        };
        let (user, own) = (record.user, self.attempts.get(&turn.id).map(|it| it.user));
        if own == Some(user) {
            return true;
        }
        let expected_bytes =
            if known_bytes > 0 { known_bytes } else { self.peak_bytes(user).min(limit_bytes) };
        let fits = self
            .bytes_beside(turn, job_age < JUMPING_AGES.end)
            .is_none_or(|left_bytes| expected_bytes <= left_bytes);
        let may_jump = !self.turn_gate.long_jumps.contains_key(&user);
        let passes = fits || JUMPING_AGES.contains(&job_age) && may_jump;
        let pass = passes.then(|| Pass { expected_bytes, jumped_at: (!fits).then(Instant::now) });
        self.attempts.entry(id).and_modify(|record| record.pass = pass);
        passes
    }

    /// What is left for other users' new attempts. `None` while attempts from before the turn are in its
    /// way, since they may never end, and it would then be no use to hold anything back.
    ///
    /// A young job is also let into the margin of the reservation, once the task has grown to about its
    /// earlier size. Then fewer have to jump.
    fn bytes_beside(&self, turn: Turn, is_young: bool) -> Option<u64> {
        let large = self.attempts.get(&turn.id)?;
        let guest_bytes = large.footprint.guest_bytes;
        let has_grown = guest_bytes + guest_bytes / 4 >= turn.size_bytes;
        let size_bytes = if is_young && has_grown { guest_bytes } else { turn.size_bytes };
        let (mut earlier_bytes, mut later_bytes) = (0, 0);
        for (&id, record) in &self.attempts {
            if record.arrival > turn.last_arrival {
                later_bytes += if record.user == large.user { 0 } else { record.expected_bytes() };
            } else if id != turn.id && !turn.may_evict(id, record) {
                earlier_bytes += record.memory_bytes();
            }
        }
        let left_bytes = self.memory.hard_limit_bytes().checked_sub(size_bytes + earlier_bytes);
        Some(left_bytes?.saturating_sub(later_bytes))
    }

    fn peak_bytes(&self, user: u64) -> u64 {
        let leaves = self.attempts.values().filter(|it| it.user == user && !it.has_open_tasks());
        let earlier_bytes = self.turn_gate.peaks.get(&user).map(|&(bytes, _)| bytes);
        leaves.map(AttemptState::memory_bytes).chain(earlier_bytes).max().unwrap_or(0)
    }

    /// Call this when an attempt may have grown.
    pub(crate) fn note_peak(&mut self, id: AttemptId) {
        let Some(record) = self.attempts.get(&id).filter(|it| !it.has_open_tasks()) else { return };
        let (bytes, peaks) = (record.memory_bytes(), &mut self.turn_gate.peaks);
        if peaks.get(&record.user).is_none_or(|&(peak_bytes, _)| bytes >= peak_bytes) {
            peaks.insert(record.user, (bytes, Instant::now()));
        }
    }

    pub(super) fn review_turn_gate(&mut self) {
        let (now, gate) = (Instant::now(), &mut self.turn_gate);
        for record in self.attempts.values() {
            if record
                .pass
                .and_then(|pass| pass.jumped_at)
                .is_some_and(|at| now > at + LONGEST_SMALL)
            {
                gate.long_jumps.insert(record.user, now);
            }
        }
        // During a turn the gate itself holds back the tasks that would renew a peak.
        if self.memory_turns.current.is_none() {
            gate.peaks.retain(|_, &mut (_, at)| now < at + PEAK_LASTS);
        }
        gate.long_jumps.retain(|_, &mut at| now < at + LONG_JUMP_LASTS);
    }
}
