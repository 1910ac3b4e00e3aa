//! Lets a parent whose timing cannot be repeated reach its earlier cancels all the same.
//!
//! One that goes by its processor time, or whose readings had no room, may poll more or less often than
//! before. It then *drifts*: it reads real clocks, and is held only to the same spawns and cancels. It hears
//! of no end but those that came before the next of these, so a child that it has yet to cancel again just
//! seems slow. If it turns out to wait for that child, it departs.

use std::time::Duration;

use tokio::time::Instant;

use super::step::Step;

/// A parent may drift for this long, and twice as long as it first took to make its cancels.
const LEAST_PATIENCE: Duration = Duration::from_secs(10);

/// How far an attempt may drift.
#[derive(Clone, Copy)]
pub(super) struct Leeway {
    /// Where in the transcript the last cancel ends.
    pub(super) offset: usize,
    pub(super) deadline: Instant,
}

impl Leeway {
    /// It is `None` if there is no cancel in `steps`, which begin at `offset`.
    pub(super) fn of(mut steps: &[u8], mut offset: usize) -> Option<Self> {
        let (mut last_cancel, mut took) = (None, Duration::ZERO);
        while let Some((step, len)) = Step::first_in(steps) {
            match step {
                Step::Cancelled(_) => last_cancel = Some(offset + len),
                Step::Reached(ns) if last_cancel == Some(offset) => took = Duration::from_nanos(ns),
                _ => {}
            }
            (steps, offset) = (&steps[len..], offset + len);
        }
        Some(Self { offset: last_cancel?, deadline: Instant::now() + LEAST_PATIENCE + 2 * took })
    }
}
