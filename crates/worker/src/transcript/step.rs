//! The steps of which a transcript consists.
//!
//! Ledgers store these bytes, and a node of the next release will read them. So only add variants, at the end.

use kiln_types::TaskId;
use serde::{Deserialize, Serialize};

/// Enough of a task's id to tell it from the others that one parent waits for.
pub(super) type TaskKey = [u8; 8];
/// Enough of a child's first id to notice that an attempt is doing something else.
pub(super) type Check = [u8; 4];

pub(super) fn shorten<const N: usize>(id: TaskId) -> [u8; N] {
    std::array::from_fn(|at| id.key()[at])
}

/// One thing that a guest has observed or done.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Step {
    /// A wait reported the ends of these tasks.
    Heard(Vec<TaskKey>),
    /// This many sleeps, waits or readings of a clock in a row reported nothing new.
    Idled(u32),
    /// It read the time of day, which had moved by this many nanoseconds since it last did.
    ReadWall(i64),
    /// The same for the monotonic clock.
    ReadMonotonic(i64),
    /// What format 11 wrote in place of [`Step::Inexact`].
    ReadProcessor,
    /// It has read clocks too often. No more readings follow.
    ReadTooOften,
    Spawned(Check),
    Cancelled(Check),
    /// The monotonic clock had reached this many nanoseconds, though the guest did not read it.
    Reached(u64),
    /// An attempt departed here from earlier ones, which had gone on to hear of these ends.
    Departed(Vec<Vec<TaskKey>>),
    /// From here on it observed more than the steps say, such as its processor time. Its cancels still stand,
    /// so a node of format 11 must give way, as it does at any step that it cannot read.
    Inexact,
}

impl Step {
    /// The first step in `bytes`, and its length.
    pub(super) fn first_in(bytes: &[u8]) -> Option<(Self, usize)> {
        let (step, rest) = postcard::take_from_bytes(bytes).ok()?;
        Some((step, bytes.len() - rest.len()))
    }

    pub(super) fn append_to(&self, bytes: &mut Vec<u8>) {
        postcard::to_io(self, bytes).expect("plain data always encodes");
    }
}
