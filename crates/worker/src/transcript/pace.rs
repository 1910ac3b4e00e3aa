//! Decides when the ledger gets readings of the monotonic clock that no spawn or cancel has followed.
//!
//! They say when a timer began, and who won its race. Without them, a later attempt would run that race again
//! at a later time. Most races are decided soon after a spawn or an end, so the gaps begin short then, and grow.

use std::time::Duration;

use tokio::time::Instant;

const SHORTEST_GAP: Duration = Duration::from_millis(50);
const LONGEST_GAP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Pace {
    /// It is `None` until the task has spawned.
    due: Option<Instant>,
    gap: Duration,
    has_unsent_reading: bool,
}

impl Pace {
    /// The next reading is often the start of that child's timeout, so it goes at once.
    pub(super) fn note_spawn_or_cancel(&mut self) {
        *self = Self { due: Some(Instant::now()), gap: SHORTEST_GAP, has_unsent_reading: false };
    }

    pub(super) fn note_end(&mut self) {
        self.due = self.due.min(Some(Instant::now() + SHORTEST_GAP));
        self.gap = SHORTEST_GAP;
    }

    pub(super) fn note_reading(&mut self) {
        self.has_unsent_reading = true;
    }

    pub(super) fn note_sent(&mut self) {
        if std::mem::take(&mut self.has_unsent_reading) {
            self.due = Some(Instant::now() + self.gap);
            self.gap = LONGEST_GAP.min(2 * self.gap);
        }
    }

    pub(super) fn is_due_within(&self, time: Duration) -> bool {
        self.has_unsent_reading && self.due.is_some_and(|it| it - Instant::now() <= time)
    }
}
