//! Where an attempt's time went.

use serde::{Deserialize, Serialize};
use std::{ops, time::Duration};

const TICK_US: u64 = 100;

/// A length of time that is small enough to keep for every task. It counts in tenths of a
/// millisecond, and stops at almost five days.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span(u32);

impl Span {
    /// The longest.
    pub const MAX: Self = Self(u32::MAX);

    /// Multiplies the span by `part / whole`, rounding down. A ratio above 1 counts as 1.
    pub fn times(self, part: Self, whole: Self) -> Self {
        let ticks = u64::from(self.0) * u64::from(part.min(whole).0);
        Self(ticks.checked_div(whole.0.into()).unwrap_or(0) as u32)
    }

    /// In milliseconds.
    pub fn ms(self) -> f64 {
        (u64::from(self.0) * TICK_US) as f64 / 1e3
    }
}

impl From<Duration> for Span {
    fn from(duration: Duration) -> Self {
        let ticks = (duration.as_micros() + u128::from(TICK_US / 2)) / u128::from(TICK_US);
        Self(ticks.try_into().unwrap_or(u32::MAX))
    }
}

impl From<Span> for Duration {
    fn from(span: Span) -> Self {
        Self::from_micros(u64::from(span.0) * TICK_US)
    }
}

/// Saturates.
impl ops::Add for Span {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl ops::AddAssign for Span {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl std::iter::Sum for Span {
    fn sum<I: Iterator<Item = Self>>(spans: I) -> Self {
        spans.fold(Self::default(), ops::Add::add)
    }
}

/// Saturates.
impl ops::Sub for Span {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

/// What an attempt is doing on its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It wants a slot.
    Queueing,
    /// It waits for the store: for its module, its inputs, or room for what it writes.
    Fetching,
    /// It holds a slot.
    Computing,
    /// It waits for other tasks, or for a timer.
    Waiting,
    /// Its guest has ended, and its result waits for its second copy.
    Storing,
}

/// How long an attempt has spent in each [`Phase`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phases<T = Span>(pub [T; 5]);

impl<T> ops::Index<Phase> for Phases<T> {
    type Output = T;

    fn index(&self, phase: Phase) -> &T {
        &self.0[phase as usize]
    }
}

impl<T> ops::IndexMut<Phase> for Phases<T> {
    fn index_mut(&mut self, phase: Phase) -> &mut T {
        &mut self.0[phase as usize]
    }
}
