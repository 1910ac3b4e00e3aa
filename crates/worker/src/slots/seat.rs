//! Where one attempt is: in a slot, in its job's queue, or away.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use kiln_types::{Phase, Phases};
use tokio::time::Instant;

use crate::signal::Signal;

/// Why an attempt does not hold a slot, and is not asking for one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Absence {
    /// It waits for data, so the node should not be sent other work in its place.
    Brief,
    /// It waits for other tasks, or has been stopped.
    Long,
    /// Its guest has ended.
    Done,
}

pub(super) struct Seat {
    pub(super) signal: Arc<Signal>,
    pub(super) place: Place,
    /// When it took that place.
    pub(super) since: Instant,
    /// Its time in earlier places.
    pub(super) spent: Phases<Duration>,
    /// How long it held a slot in an earlier build, or zero.
    pub(super) expected: Duration,
    pub(super) has_held: bool,
    /// It carries on from an earlier attempt, whose children have not all ended.
    pub(super) resumes: bool,
    /// When it came, until it first asks for a slot.
    pub(super) fetching_since: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    Absent(Absence),
    Queued(Ticket),
    Holding,
}

impl Place {
    pub(super) fn phase(self) -> Phase {
        match self {
            Self::Absent(Absence::Brief) => Phase::Fetching,
            Self::Absent(Absence::Long) => Phase::Waiting,
            Self::Absent(Absence::Done) => Phase::Storing,
            Self::Queued(_) => Phase::Queueing,
            Self::Holding => Phase::Computing,
        }
    }

    pub(super) fn is_demand(self) -> bool {
        !matches!(self, Self::Absent(Absence::Long | Absence::Done))
    }
}

/// Orders a job's queue: by reason, then the longest first, and then by the order of asking.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket {
    pub(super) reason: Reason,
    pub(super) expected: Reverse<Duration>,
    pub(super) number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    /// It gave up its slot to wait, and the wait is over.
    Woken,
    Preempted,
    /// It has never run.
    Fresh,
}
