//! Tells a leader that is late from a connection that is dead.
//!
//! Dialling again cures only the second. It costs a late leader a hello, voids the grants that it was about to
//! send, and releases the attempts that were on their way. So a node hangs up only if no byte has come on either
//! connection, not even the answer to a ping, which the leader's process gives without asking the leader.

use std::time::Duration;

use kiln_net::Patience;

/// A node stops renewing after this many renewals in silence. If it could send but not receive, and kept sending
/// until it hung up, its leader would notice only then, and replace its attempts late.
const MAX_UNANSWERED: u32 = 2;

/// What a session should send when a renewal is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    Renew,
    /// It takes the renewal's place, and costs the leader less.
    Ping,
    /// The ping is still unanswered.
    Wait,
}

pub(super) struct Silence {
    heard_bytes: u64,
    /// How many renewals have been due since anything came.
    turn_count: u32,
    /// Only its clock is used, which leaves out a stall of this process.
    clock: Patience,
}

impl Silence {
    pub(super) fn new() -> Self {
        Self { heard_bytes: 0, turn_count: 0, clock: Patience::new(Duration::MAX) }
    }

    /// Takes the count of all bytes that have come. Returns whether that ends a silence in which a renewal was
    /// left out.
    pub(super) fn note(&mut self, heard_bytes: u64) -> bool {
        if std::mem::replace(&mut self.heard_bytes, heard_bytes) == heard_bytes {
            return false;
        }
        self.clock.renew();
        std::mem::take(&mut self.turn_count) > MAX_UNANSWERED
    }

    /// Nothing has been asked of the leader, so it has not been silent.
    pub(super) fn excuse(&self) {
        self.clock.renew();
    }

    pub(super) fn length(&self) -> Duration {
        self.clock.spent()
    }

    /// Whether anything has come since the last renewal.
    pub(super) fn is_answered(&self) -> bool {
        self.turn_count == 0
    }

    /// Whether the node may be unable to hear, and so must say nothing that would put its suspicion off.
    pub(super) fn may_be_deaf(&self) -> bool {
        self.turn_count > MAX_UNANSWERED
    }

    pub(super) fn next_turn(&mut self) -> Turn {
        self.turn_count = self.turn_count.saturating_add(1);
        match self.turn_count.saturating_sub(MAX_UNANSWERED) {
            0 => Turn::Renew,
            1 => Turn::Ping,
            _ => Turn::Wait,
        }
    }
}
