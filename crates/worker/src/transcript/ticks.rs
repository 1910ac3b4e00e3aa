//! Makes the clocks of a parent that spins on them move in ticks, so that its transcript has room for them.

use std::time::Duration;

use tokio::time::Instant;

/// A task's first readings are all exact.
const EXACT_READINGS: u32 = 65_536;
/// A tick is this fraction of the time for which the parent has been spinning, within these bounds.
const TICKS_PER_SPIN: u32 = 4_096;
const SHORTEST_TICK: Duration = Duration::from_millis(1);
const LONGEST_TICK: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Ticks {
    reading_count: u32,
    /// For the monotonic and the wall clock: when it was first read in this spin, and when it last moved.
    spins: [Option<(Instant, Instant)>; 2],
}

impl Ticks {
    /// Counts a reading, and says whether it is past the exact ones.
    pub(super) fn count_reading(&mut self) -> bool {
        self.reading_count = self.reading_count.saturating_add(1);
        self.reading_count > EXACT_READINGS
    }

    /// Call this when the guest has waited, slept, heard of an end, spawned or cancelled.
    pub(super) fn end_spin(&mut self) {
        self.spins = [None; 2];
    }

    /// Whether this clock is to move now.
    pub(super) fn take_tick(&mut self, is_wall: bool) -> bool {
        let (spin, now) = (&mut self.spins[usize::from(is_wall)], Instant::now());
        let began = spin.map_or(now, |it| it.0);
        let tick = ((now - began) / TICKS_PER_SPIN).clamp(SHORTEST_TICK, LONGEST_TICK);
        let is_due = spin.is_none_or(|(_, moved)| now >= moved + tick);
        if is_due {
            *spin = Some((began, now));
        }
        is_due
    }
}
