//! Shrinks every node's windows while the log has a backlog of their events.
//!
//! Each user has a window of events on each node, and all of those together may be far more than the
//! log can commit promptly. Only the leader sees their sum. A user who sends little never fills even a
//! small window, so only a flood is held back, and only while the log has enough to do.

use kiln_protocol::session::RENEW_EVERY;
use tokio::time::Instant;

/// The windows shrink while the backlog is above the first, and grow while it is below the second.
const HIGH_BYTES: usize = 4 << 20;
const LOW_BYTES: usize = 1 << 20;
/// This leaves room for a few events.
const MAX_HALVINGS: u8 = 8;

#[derive(Default)]
pub(super) struct Backpressure {
    halvings: u8,
    changed_at: Option<Instant>,
}

impl Backpressure {
    /// How many times a node must halve its windows. Nodes hear of it with their grants, so it
    /// changes no more often than they renew.
    pub(super) fn window_halvings(&mut self, backlog_bytes: usize) -> u8 {
        let wanted = match backlog_bytes {
            HIGH_BYTES.. => self.halvings + 1 + (backlog_bytes / HIGH_BYTES).ilog2() as u8,
            LOW_BYTES.. => self.halvings,
            _ => self.halvings.saturating_sub(1),
        };
        if wanted != self.halvings && self.changed_at.is_none_or(|at| at.elapsed() >= RENEW_EVERY) {
            (self.halvings, self.changed_at) = (wanted.min(MAX_HALVINGS), Some(Instant::now()));
        }
        self.halvings
    }
}

#[tokio::test(start_paused = true)]
async fn the_windows_shrink_only_for_a_backlog_and_grow_back_once_it_has_gone() {
    let (mut backpressure, mut halvings) = (Backpressure::default(), Vec::new());
    for backlog_mib in [0, 3, 5, 20, 2, 0, 0, 0, 0] {
        halvings.push(backpressure.window_halvings(backlog_mib << 20));
        tokio::time::sleep(RENEW_EVERY).await;
    }
    assert_eq!(halvings, [0, 0, 1, 4, 4, 3, 2, 1, 0]);
}
