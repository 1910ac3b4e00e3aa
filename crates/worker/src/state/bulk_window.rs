//! Congestion control for large arguments and results on their way into a shard's log.
//!
//! A user has a window on every node, and other users' commands wait behind all of them together.
//! No node knows how many others are sending. So, as in TCP's slow start, the window begins small,
//! doubles while it is full and the log answers promptly, and otherwise halves.

use std::time::Duration;

/// Only the part of a spec or a report beyond this is *bulk*, so ordinary spawns are never held back.
pub(super) const ORDINARY_BYTES: usize = 2 << 10;
const LEAST_BYTES: usize = 48 << 10;
/// A round trip is prompt unless it is this much longer than the shortest, which may itself be long
/// if the replicas' disks are slow.
const MAX_QUEUEING: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct BulkWindow {
    doublings: u32,
    shortest_round_trip: Option<Duration>,
}

impl BulkWindow {
    /// A user who has this many bulk bytes in flight must wait.
    pub(super) fn size_bytes(&self) -> usize {
        LEAST_BYTES << self.doublings
    }

    /// `used_bytes` is the most that any one user had in flight as the round trip ended.
    pub(super) fn on_round_trip(&mut self, took: Duration, used_bytes: usize) {
        let shortest = self.shortest_round_trip.map_or(took, |it| it.min(took));
        self.shortest_round_trip = Some(shortest);
        if took > shortest + MAX_QUEUEING || used_bytes < self.size_bytes() / 4 {
            self.doublings = self.doublings.saturating_sub(1);
        } else if used_bytes >= self.size_bytes() {
            self.doublings += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window, in multiples of the least, after each round trip of so many milliseconds in which
    /// it was full or empty.
    fn sizes(round_trips: &[(u64, bool)]) -> Vec<usize> {
        let mut window = BulkWindow::default();
        let step = |&(took_ms, is_full): &(u64, bool)| {
            let used_bytes = if is_full { window.size_bytes() } else { 0 };
            window.on_round_trip(Duration::from_millis(took_ms), used_bytes);
            window.size_bytes() / LEAST_BYTES
        };
        round_trips.iter().map(step).collect()
    }

    #[test]
    fn it_grows_while_the_log_is_prompt_and_shrinks_once_it_queues() {
        let round_trips = [2, 5, 27, 28, 200, 200, 200].map(|took_ms| (took_ms, true));
        assert_eq!(sizes(&round_trips), [2, 4, 8, 4, 2, 1, 1]);
    }

    #[test]
    fn a_log_that_is_always_slow_is_not_taken_for_congested() {
        assert_eq!(sizes(&[(300, true), (310, true), (305, true)]), [2, 4, 8]);
    }

    #[test]
    fn a_window_that_is_not_used_shrinks() {
        assert_eq!(sizes(&[(2, true), (2, true), (2, false), (2, false)]), [2, 4, 2, 1]);
    }
}
