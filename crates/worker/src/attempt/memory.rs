//! How an attempt reports its memory use. Any growth may cause it, or another attempt, to be
//! evicted.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use kiln_protocol::session::Start;
use kiln_types::Stopped;
use tokio::time::{Instant, sleep};

use super::Attempt;
use crate::{
    slots::AwayReason,
    state::{Footprint, WorkerState},
};

/// An attempt that cannot reserve its memory in this time is released, since another node may have
/// room.
const RESERVE_WITHIN: Duration = Duration::from_secs(1);
/// A task that has been put out this many times may fit on no node. It asks for a turn and waits longer,
/// and the node reports a problem.
const STARVED_AFTER: u8 = 15;
const STARVED_RESERVE_WITHIN: Duration = Duration::from_secs(10);
const RESERVE_EVERY: Duration = Duration::from_millis(100);
/// A displaced task that has been put out this many times, which takes about two minutes, is reinstated.
const REINSTATED_AFTER: u8 = 26;
/// A task that is evicted for a reinstated one waits about this many times as long as that did. So
/// whichever of them does end is left long enough in the end.
const DISPLACEMENT_FACTOR: u32 = 4;
/// An attempt that another's turn keeps out is handed back at once this many times, after which its
/// leader prefers any other node.
const QUICK_RELEASES: u8 = 2;

/// What an attempt must wait for before it starts, as far as memory goes.
pub(super) struct MemoryClaim {
    /// Whether it may have to wait, and has not done so yet.
    is_pending: AtomicBool,
    size_bytes: u64,
    times_put_out: u8,
    turns_outlasted: u8,
    displacement: u8,
    job_age: Duration,
    received: Instant,
}

impl MemoryClaim {
    /// `is_in_a_turn` says whether the attempt has come during some task's turn at memory.
    pub(super) fn new(start: &Start, is_in_a_turn: bool) -> Self {
        Self {
            is_pending: (start.reserved_memory_bytes > 0 || is_in_a_turn).into(),
            size_bytes: start.reserved_memory_bytes,
            times_put_out: start.times_put_out,
            turns_outlasted: start.turns_outlasted,
            displacement: start.displacement,
            job_age: start.job_age,
            received: Instant::now(),
        }
    }

    fn is_starved(&self) -> bool {
        self.size_bytes > 0 && self.times_put_out >= STARVED_AFTER
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Reservation {
    Made,
    NoRoom,
    /// It has a turn, and room is being made.
    InTurn,
    /// Another user's task has a turn.
    Gated,
}

impl Attempt {
    /// Whether [`Self::reserve_memory`] may have to wait.
    pub fn must_reserve_memory(&self) -> bool {
        self.claim.is_pending.load(Relaxed)
    }

    /// If an earlier attempt was evicted, waits until this one can be sure of as much memory. It may
    /// also wait for another task's turn.
    pub async fn reserve_memory(&self) -> Result<(), Stopped> {
        let claim = &self.claim;
        if !claim.is_pending.swap(false, Relaxed) {
            return self.check_live();
        }
        let (began, mut problem) = (Instant::now(), None);
        loop {
            let reservation = self.with_state(|state| {
                let reservation = self.try_to_reserve(state);
                let is_made = reservation == Reservation::Made;
                state.attempts.entry(self.id).and_modify(|it| it.awaits_memory = !is_made);
                reservation
            });
            let time_limit = match reservation {
                Reservation::Made => return self.check_live(),
                Reservation::Gated if claim.times_put_out < QUICK_RELEASES => Duration::ZERO,
                _ if claim.is_starved() => {
                    let steps = claim.displacement.saturating_sub(1).into();
                    STARVED_RESERVE_WITHIN * DISPLACEMENT_FACTOR.saturating_pow(steps)
                }
                _ => RESERVE_WITHIN,
            };
            if claim.is_starved() && problem.is_none() {
                problem = Some(self.shared.leaders.network().problems().raise(format_args!(
                    "a task waits for {} MiB of memory, and other tasks never leave that much; \
                     give it a larger node, or one of its own by a label",
                    claim.size_bytes >> 20
                )));
            }
            let has_turn = reservation == Reservation::InTurn;
            if !has_turn && began.elapsed() >= time_limit {
                self.give_up();
            }
            // A turn can be long, and must not keep small tasks from the node's slots.
            self.release_slot(if has_turn { AwayReason::Waiting } else { AwayReason::Fetching });
            self.unless_stopped(sleep(RESERVE_EVERY)).await?;
        }
    }

    fn try_to_reserve(&self, state: &mut WorkerState) -> Reservation {
        let (id, claim @ &MemoryClaim { size_bytes, .. }) = (self.id, &self.claim);
        let sizes = (size_bytes, self.spec.options.limits.memory_bytes);
        if !state.pass_turn_gate(id, sizes, claim.job_age + claim.received.elapsed()) {
            return Reservation::Gated;
        }
        if size_bytes == 0 {
            return Reservation::Made;
        }
        let is_overdue = claim.displacement > 0 && claim.times_put_out >= REINSTATED_AFTER;
        if is_overdue && state.reinstate(id, size_bytes, claim.displacement) {
            state.end_memory_turn(id);
        } else if claim.is_starved()
            && state.take_memory_turn(id, size_bytes, claim.turns_outlasted)
        {
            return if state.reserve_for_turn() { Reservation::Made } else { Reservation::InTurn };
        }
        if state.reserve_memory(id, size_bytes) { Reservation::Made } else { Reservation::NoRoom }
    }

    /// Sets the size of the guest's memory or, once the guest has ended, of its report.
    pub fn set_memory(&self, size_bytes: u64) {
        self.resize(|footprint| footprint.guest_bytes = size_bytes);
    }

    /// Sets the size of the buffers that the store holds for the attempt.
    pub fn set_buffered(&self, size_bytes: u64) {
        self.resize(|footprint| footprint.buffered_bytes = size_bytes);
    }

    pub(super) fn free_guest_memory(&self) {
        self.resize(|footprint| (footprint.guest_bytes, footprint.reserved_bytes) = (0, 0));
    }

    fn resize(&self, change: impl FnOnce(&mut Footprint)) {
        let mut state = self.shared.state.lock();
        state.resize(self.id, |record| change(&mut record.footprint));
        state.note_peak(self.id);
        state.reclaim_memory();
    }
}
