//! The entries in which a node records what it has told a parent.

use std::time::Duration;

use bytes::{Buf, Bytes};
use kiln_types::ClockKind;
use serde::{Deserialize, Serialize};

/// The answer to one or more of a guest's calls. Markers are stored in the ledger, so their encoding is
/// part of the disk format. Numbers are given as changes, which takes a few bytes for most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Marker {
    /// This many calls in a row told it nothing new: a wait reported no end, a clock had not moved,
    /// or a timer began with the last and was as long.
    Unchanged(u32),
    /// A wait reported this many ends. The last had a number that was higher by `advance` than that of
    /// the last one before.
    Heard { count: u32, advance: i64 },
    /// The wall clock had moved by this many nanoseconds.
    Wall(i64),
    /// The same for the monotonic clock.
    Monotonic(i64),
    /// The same for the processor's clock.
    Processor(i64),
    /// A timer began this many nanoseconds after the last, by the shard's clock. A replay must ask for the
    /// same duration, or a shorter timer would count from a call that was not its own.
    TimerStart { change_ns: i64, duration: Duration },
    /// A wait reported the earliest `timer_count` timers, and ends as for [`Self::Heard`], if `count` is not zero.
    Fired { timer_count: u32, count: u32, advance: i64 },
}

impl Marker {
    pub(super) fn of_reading(clock: ClockKind, change_ns: i64) -> Self {
        match clock {
            ClockKind::Wall => Self::Wall(change_ns),
            ClockKind::Monotonic => Self::Monotonic(change_ns),
            ClockKind::Processor => Self::Processor(change_ns),
        }
    }

    /// How far `clock` has moved, unless this is the answer to another sort of call.
    pub(super) fn change_of(self, clock: ClockKind) -> Option<i64> {
        match (self, clock) {
            (Self::Unchanged(_), _) => Some(0),
            (Self::Wall(change_ns), ClockKind::Wall)
            | (Self::Monotonic(change_ns), ClockKind::Monotonic)
            | (Self::Processor(change_ns), ClockKind::Processor) => Some(change_ns),
            _ => None,
        }
    }

    pub(super) fn append_to(self, bytes: &mut Vec<u8>) {
        *bytes =
            postcard::to_extend(&self, std::mem::take(bytes)).expect("plain data always encodes");
    }

    /// Takes the first marker off `bytes`, unless they do not begin with one.
    pub(super) fn take_from(bytes: &mut Bytes) -> Option<Self> {
        let (marker, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes.advance(bytes.len() - rest.len());
        Some(marker)
    }
}
