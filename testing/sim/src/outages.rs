//! Works out how much time a shard's clock is allowed to lose: only what a new leader did not see pass.
//!
//! A replica that applies an entry learns that the shard's clock is behind the true time by no more than some
//! *lag*. If it is elected, it must go on from the least lag that it has seen in the last term since it started.

use std::{collections::BTreeMap, time::Duration};

use kiln_types::ShardId;

use crate::{now, tap};

/// A follower gives up one part in this many of the time that it counts.
const DRIFT_PARTS: u32 = 2_000;
/// For the simulation's steps, and for the time between the tap and its shard.
const MARGIN: Duration = Duration::from_millis(10);

/// No time of day may decide anything, so it jumps back or forth by up to an hour every few seconds.
pub(crate) fn wall_clock_error(at_secs: u64) -> Duration {
    Duration::from_secs(tap::hash(at_secs / 3) % 3_600)
}

/// A leadership whose first entry has yet to show where it resumed its shard's clock.
pub(crate) struct Resumption {
    pub term: u64,
    pub at: Duration,
    pub most_lag: Duration,
}

impl Resumption {
    /// Whether an entry of this leadership has a `clock` that lags by no more than is allowed. A leader reads the
    /// time of day once, soon after it begins, so `stamp` is the true time plus the error of that reading.
    pub fn allows(&self, stamp: Duration, clock: Duration) -> bool {
        let errors = (self.at.as_secs()..=now().as_secs()).map(wall_clock_error);
        let mut lags = errors.filter_map(|error| (stamp + MARGIN).checked_sub(error + clock));
        lags.any(|lag| lag <= self.most_lag + 2 * MARGIN)
    }
}

/// What one run of one replica has seen of its shard's clock.
pub(crate) struct SeenClock {
    term: u64,
    lag: Duration,
    since: Duration,
    /// The reading in the latest entry, which a snapshot carries.
    pub latest: Duration,
}

impl SeenClock {
    pub fn at(latest: Duration) -> Self {
        Self { term: 0, lag: now().saturating_sub(latest), since: now(), latest }
    }

    pub fn on_entry(&mut self, term: u64, clock: Duration) {
        if term != self.term || now().saturating_sub(clock) < self.most_lag() {
            *self = Self { term, ..Self::at(clock) };
        }
        self.latest = clock;
    }

    pub fn most_lag(&self) -> Duration {
        self.lag + (now() - self.since) / DRIFT_PARTS
    }
}

/// When each of a shard's leaderships began, and the lag that it was allowed.
#[derive(Default)]
pub(crate) struct Outages(BTreeMap<ShardId, Vec<(Duration, Duration)>>);

impl Outages {
    pub fn on_leadership(&mut self, shard: ShardId, seen: &SeenClock) {
        self.0.entry(shard).or_default().push((now(), seen.most_lag()));
    }

    /// The most that the shard's clock may have lost since `time`. It is zero unless its leader has changed.
    pub fn most_lost_since(&self, shard: ShardId, time: Duration) -> Duration {
        let all = &self.0[&shard];
        let (before, after) = all.split_at(all.partition_point(|it| it.0 <= time));
        let lag_before = before.last().map_or(Duration::ZERO, |it| it.1);
        let lag_after = after.iter().map(|it| it.1 + MARGIN).max();
        lag_after.unwrap_or_default().saturating_sub(lag_before)
    }
}
