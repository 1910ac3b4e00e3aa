//! Spaces a busy shard's commits out, by a time that its tasks will not notice.
//!
//! A commit costs every replica messages, wake-ups and an fsync, however little it holds. Tasks that run for
//! seconds lose nothing if their events wait a few milliseconds to share one, but short tasks would. So the
//! gap is a small part of the length of the shortest tasks that have lately ended (`journal/commit-gap.md`).

use std::time::Duration;

use tokio::time::Instant;

/// The gap is chosen again after each period.
const PERIOD: Duration = Duration::from_millis(500);
/// If fewer tasks end in a period, few commits would be shared.
const LEAST_TASKS: usize = 32;
/// Only the first tasks of a period are noted.
const MOST_TASKS: usize = 1_024;
/// One task in this many may be shorter than the length that the gap goes by.
const TASKS_PER_SHORTER: usize = 10;
/// That length is this many gaps.
const GAPS_PER_TASK: u32 = 64;
/// A shorter gap is left out, since Tokio's timer would add a millisecond to it.
const LEAST_GAP: Duration = Duration::from_millis(2);
const LONGEST_GAP: Duration = Duration::from_millis(10);

pub(super) struct CommitPace {
    period_ends: Instant,
    /// How long the tasks took that have ended in this period.
    lengths: Vec<Duration>,
    gap: Duration,
}

impl CommitPace {
    pub(super) fn new(now: Instant) -> Self {
        Self { period_ends: now + PERIOD, lengths: Vec::new(), gap: Duration::ZERO }
    }

    /// Notes how long a task took, from its assignment to its end.
    pub(super) fn note(&mut self, length: Duration) {
        if self.lengths.len() < MOST_TASKS {
            self.lengths.push(length);
        }
    }

    /// How far apart small commits are to be.
    pub(super) fn gap(&mut self, now: Instant) -> Duration {
        if self.period_ends <= now {
            self.period_ends = now + PERIOD;
            self.lengths.sort_unstable();
            let count = self.lengths.len();
            let short =
                self.lengths.get(count / TASKS_PER_SHORTER).filter(|_| count >= LEAST_TASKS);
            let gap = short.map(|&it| it / GAPS_PER_TASK).filter(|&it| it >= LEAST_GAP);
            self.gap = gap.unwrap_or_default().min(LONGEST_GAP);
            self.lengths.clear();
        }
        self.gap
    }
}

#[test]
fn commits_wait_only_while_many_tasks_end_and_hardly_any_is_short() {
    let (mut pace, mut now) = (CommitPace::new(Instant::now()), Instant::now());
    let mut gap_ms_after = |counts_and_lengths_ms: &[(usize, u64)]| {
        for &(count, length_ms) in counts_and_lengths_ms {
            (0..count).for_each(|_| pace.note(Duration::from_millis(length_ms)));
        }
        now += PERIOD;
        pace.gap(now).as_millis()
    };
    assert_eq!(gap_ms_after(&[(100, 2_000)]), 10);
    assert_eq!(gap_ms_after(&[]), 0);
    assert_eq!(gap_ms_after(&[(100, 320)]), 5);
    assert_eq!(gap_ms_after(&[(100, 30)]), 0);
    assert_eq!(gap_ms_after(&[(10, 2_000)]), 0);
    assert_eq!(gap_ms_after(&[(100, 2_000), (5, 1)]), 10);
    assert_eq!(gap_ms_after(&[(100, 2_000), (25, 1)]), 0, "a chain of short steps is held up");
}
