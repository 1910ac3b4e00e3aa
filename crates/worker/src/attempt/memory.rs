//! How an attempt reports its memory use. Any growth may cause it, or another attempt, to be
//! evicted.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use kiln_types::Stopped;
use tokio::time::{Instant, sleep};

use super::Attempt;
use crate::{slots::AwayReason, state::Footprint};

/// An attempt that cannot reserve its memory in this time is released, since another node may have
/// room.
const RESERVE_WITHIN: Duration = Duration::from_secs(1);
/// A task that has been put out this many times may fit on no node. It asks for a turn and waits longer,
/// and the node reports a problem.
const STARVED_AFTER: u8 = 15;
const STARVED_RESERVE_WITHIN: Duration = Duration::from_secs(10);
const RESERVE_EVERY: Duration = Duration::from_millis(100);

impl Attempt {
    /// Whether [`Self::reserve_memory`] may have to wait.
    pub fn must_reserve_memory(&self) -> bool {
        self.unreserved_bytes.load(Relaxed) > 0
    }

    /// If an earlier attempt was evicted, waits until this one can be sure of as much memory.
    pub async fn reserve_memory(&self) -> Result<(), Stopped> {
        let size_bytes = self.unreserved_bytes.swap(0, Relaxed);
        if size_bytes == 0 {
            return self.check_live();
        }
        let (began, is_starved) = (Instant::now(), self.times_put_out >= STARVED_AFTER);
        let time_limit = if is_starved { STARVED_RESERVE_WITHIN } else { RESERVE_WITHIN };
        let (mut problem, mut has_turn) = (None, false);
        loop {
            let is_reserved = self.with_state(|state| {
                has_turn =
                    is_starved && state.take_memory_turn(self.id, size_bytes, self.turns_outlasted);
                let is_reserved = match has_turn {
                    true => state.reserve_for_turn(),
                    false => state.reserve_memory(self.id, size_bytes),
                };
                state.attempts.entry(self.id).and_modify(|it| it.awaits_memory = !is_reserved);
                is_reserved
            });
            if is_reserved {
                return self.check_live();
            }
            if is_starved && problem.is_none() {
                problem = Some(self.shared.leaders.network().problems().raise(format_args!(
                    "a task waits for {} MiB of memory, and other tasks never leave that much; \
                     give it a larger node, or one of its own by a label",
                    size_bytes >> 20
                )));
            }
            if !has_turn && began.elapsed() >= time_limit {
                self.give_up();
            }
            // A turn can be long, and must not keep small tasks from the node's slots.
            self.release_slot(if has_turn { AwayReason::Waiting } else { AwayReason::Fetching });
            self.unless_stopped(sleep(RESERVE_EVERY)).await?;
        }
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
        state.reclaim_memory();
    }
}
