//! The status of one attempt: holding a slot, queued for one, or away.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use kiln_types::{Phase, Phases};
use tokio::time::Instant;

use crate::signal::AttemptSignal;

/// The level in its queue of an attempt that is not a parent, and has not just woken.
pub(super) const LEAF: u32 = u32::MAX;

/// Why an attempt neither holds a slot nor is queued for one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AwayReason {
    /// It waits for data and will soon be back, so it still counts towards the node's load.
    Fetching,
    /// It waits for its leader's permit to start, and counts towards the load in the same way.
    Permit,
    /// It waits for other tasks, or has been stopped.
    Waiting,
    /// Its guest has ended, and its result is being stored.
    Storing,
}

pub(super) struct SlotEntry {
    pub(super) signal: Arc<AttemptSignal>,
    pub(super) status: SlotStatus,
    /// When its status last changed.
    pub(super) since: Instant,
    /// The time that it spent in each phase before that.
    pub(super) spent: Phases<Duration>,
    /// How much of its time in the queue came before it last had a slot for long.
    pub(super) forgiven_wait: Duration,
    /// The longest path from its start to its job's end, or zero if that is unknown.
    pub(super) expected: Duration,
    /// How many steps longer it counts as a victim, because its job is likely to be waiting for it.
    pub(super) urgency: u8,
    /// Whether it has ever held a slot and given it up.
    pub(super) has_held: bool,
    /// It carries on from an earlier attempt, and other tasks may be unable to end until it has run.
    pub(super) resumes: bool,
    /// It came for a slot, and not for the queue. If it has to wait, that is because it was outranked.
    pub(super) was_promised_slot: bool,
    /// How many ancestors its task has.
    pub(super) depth: u32,
    /// Whether it has a child that it has not seen end.
    pub(super) is_parent: bool,
    /// Whether it is a parent that is lending its slot, and so queues as a leaf.
    pub(super) lends: bool,
    /// Whether it has ever done so. It may then take a slot back from a leaf at any depth.
    pub(super) has_lent: bool,
    /// How many cores it computes on, besides that of its slot.
    pub(super) extra_cores: usize,
    /// When it arrived. This is cleared when it first requests a slot.
    pub(super) fetching_since: Option<Instant>,
}

impl SlotEntry {
    /// All the time that it has spent in `phase`, until now.
    pub(super) fn time_in(&self, phase: Phase) -> Duration {
        let is_current = self.status.phase() == phase;
        self.spent[phase] + if is_current { self.since.elapsed() } else { Duration::ZERO }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum SlotStatus {
    Away(AwayReason),
    Queued(QueueKey),
    Holding,
}

impl SlotStatus {
    pub(super) fn phase(self) -> Phase {
        match self {
            Self::Away(AwayReason::Fetching | AwayReason::Permit) => Phase::Fetching,
            Self::Away(AwayReason::Waiting) => Phase::Waiting,
            Self::Away(AwayReason::Storing) => Phase::Storing,
            Self::Queued(_) => Phase::Queueing,
            Self::Holding => Phase::Computing,
        }
    }

    /// Adds a time in this status to `spent`. A wait for a permit is in no phase, like all other time
    /// that an attempt loses to its leader.
    pub(super) fn count(self, lasted: Duration, spent: &mut Phases<Duration>) {
        if self != Self::Away(AwayReason::Permit) {
            spent[self.phase()] += lasted;
        }
    }

    /// Whether an attempt with this status counts towards the node's load.
    pub(super) fn is_demand(self) -> bool {
        !matches!(self, Self::Away(AwayReason::Waiting | AwayReason::Storing))
    }
}

/// Orders a job's queue: parents and woken attempts first, from the root down, then by reason, then
/// longest path first, and then in the order of the requests.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueKey {
    pub(super) level: u32,
    pub(super) reason: QueueReason,
    path_s: Reverse<u64>,
    pub(super) number: u64,
}

impl QueueKey {
    /// Paths are compared in whole seconds. With a finer order, newcomers keep overtaking a slightly
    /// shorter attempt, until it is overdue and has to be handed back.
    pub(super) fn new(level: u32, reason: QueueReason, path: Duration, number: u64) -> Self {
        Self { level, reason, path_s: Reverse(path.as_secs()), number }
    }
}

/// Why an attempt is queued, in order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QueueReason {
    /// It gave up its slot to wait, and the wait is over.
    Woken,
    Preempted,
    /// It has never run.
    Fresh,
}
