//! A node's right to start and to run one shard's guests, timed on its own clock.

use std::{
    ops::RangeInclusive,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use kiln_protocol::session::{RUN_LEASE, START_PERMIT};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Notify;

/// A clock that never goes back, and that keeps counting while the machine is suspended.
pub trait LeaseClock: Send + Sync + 'static {
    /// The time since some fixed moment.
    fn now(&self) -> Duration;
}

/// The time since the machine booted. Setting the wall clock does not move it.
pub struct BootClock;

impl LeaseClock for BootClock {
    fn now(&self) -> Duration {
        let time = clock_gettime(ClockId::Boottime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
}

/// A leader's clock is taken to gain no more than one part in this many on a node's.
const DRIFT_PARTS: u32 = 2_000;

#[derive(Default)]
pub(crate) struct Lease {
    /// When the latest granted renewal was *sent*, plus one, or zero before the first grant.
    /// Counting from then makes the lease end no later than the leader assumes.
    asked_at_ns: AtomicU64,
    pub(crate) renewed: Notify,
    latest_reading: Mutex<ShardClockReading>,
}

/// What the shard's clock said at some moment between two readings of the node's [`LeaseClock`].
#[derive(Clone, Copy, Default)]
pub(crate) struct ShardClockReading {
    pub(crate) clock: Duration,
    pub(crate) earliest: Duration,
    pub(crate) latest: Duration,
}

impl Lease {
    /// Call this before [`Self::renew`], so that a guest which may start has a recent reading.
    pub(crate) fn note_shard_clock(&self, reading: ShardClockReading) {
        let mut kept = self.latest_reading.lock();
        // A slow grant says little. The shard's clock runs no faster than time, so the last bound may be better,
        // unless this reading shows that the node's own clock is slow.
        let since = reading.earliest.saturating_sub(kept.earliest);
        let most = kept.clock + since + since / DRIFT_PARTS;
        let needless = reading.clock.saturating_sub(most);
        let is_better =
            kept.latest > Duration::ZERO && reading.earliest + needless <= reading.latest;
        let earliest = reading.earliest + if is_better { needless } else { Duration::ZERO };
        *kept = ShardClockReading { earliest, ..reading };
    }

    /// The least and the most that the shard's clock can say now.
    pub(crate) fn shard_clock(&self, own: &dyn LeaseClock) -> RangeInclusive<Duration> {
        let ShardClockReading { clock, earliest, latest } = *self.latest_reading.lock();
        let now = own.now();
        clock + now.saturating_sub(latest)..=clock + now.saturating_sub(earliest)
    }

    pub(crate) fn renew(&self, asked_at: Duration) {
        self.asked_at_ns.fetch_max(asked_at.as_nanos() as u64 + 1, SeqCst);
        self.renewed.notify_waiters();
    }

    pub(crate) fn lets_start(&self, now: Duration) -> bool {
        self.lasts(START_PERMIT, now)
    }

    pub(crate) fn lets_run(&self, now: Duration) -> bool {
        self.lasts(RUN_LEASE, now)
    }

    /// When guests must stop, unless it is renewed.
    pub(crate) fn end(&self) -> Duration {
        self.end_of(RUN_LEASE)
    }

    fn lasts(&self, length: Duration, now: Duration) -> bool {
        now < self.end_of(length)
    }

    fn end_of(&self, length: Duration) -> Duration {
        let asked_at_ns = self.asked_at_ns.load(SeqCst).checked_sub(1);
        asked_at_ns.map_or(Duration::ZERO, |ns| Duration::from_nanos(ns) + length)
    }
}

#[test]
fn a_slow_grant_does_not_make_a_node_overrate_the_shards_clock() {
    struct At(Duration);
    impl LeaseClock for At {
        fn now(&self) -> Duration {
            self.0
        }
    }
    let most_ms_after = |clock_ms| {
        let lease = Lease::default();
        for times_ms in [[100_000, 1_000, 1_002], [clock_ms, 1_500, 5_000]] {
            let [clock, earliest, latest] = times_ms.map(Duration::from_millis);
            lease.note_shard_clock(ShardClockReading { clock, earliest, latest });
        }
        lease.shard_clock(&At(Duration::from_secs(5))).end().as_millis()
    };
    // The request was held up, or the shard lost time, or the node's clock is far too slow.
    assert_eq!([103_999, 90_000, 200_000].map(most_ms_after), [104_000, 93_500, 203_500]);
}
