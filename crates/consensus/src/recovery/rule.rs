//! The decisions of the recovery rule, without its I/O.
//!
//! `tests/model` compiles this very file and checks it in every interleaving, so it imports nothing.
//! `Position` is the end of a log, in the order by which Raft compares logs.

/// How many times a restarted replica probes the others. Between one voter's answer and the next's,
/// a leader could count an acknowledgement from before the restart, and then crash before it has
/// fsynced the entry itself. One round would miss that entry, and leave it on a single disk.
pub(crate) const ROUNDS: usize = 2;

/// The most that a replica can have promised before it restarted.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Floor<Position> {
    /// It casts no new vote in this term or before, and follows no leader from before it.
    pub term: u64,
    /// It votes for no candidate, itself included, whose log ends before this.
    pub log: Position,
}

impl<Position: Ord> Floor<Position> {
    /// The floor that covers both.
    pub fn max(self, other: Self) -> Self {
        Self { term: self.term.max(other.term), log: self.log.max(other.log) }
    }

    /// The term in which a replica must start as if it had voted, because it may have forgotten such
    /// a vote. `None` if the vote on its disk, which is of `saved_term`, is late enough.
    pub fn forgotten_term(&self, saved_term: Option<u64>) -> Option<u64> {
        (self.term > saved_term.unwrap_or(0)).then_some(self.term)
    }
}

/// Whether a replica may vote for a candidate, which may be itself.
pub(crate) fn may_vote<Position: Ord>(floor_log: Position, candidate_log: Position) -> bool {
    candidate_log >= floor_log
}

/// How many voters' answers a round may lack.
///
/// With an even number of voters, any two majorities have at least two voters in common. So a voter
/// that has forgotten a promise is never the only one in both, and each commit is on an intact
/// replica that did answer. With an odd number they may have just one in common, and every answer
/// is needed.
pub(crate) fn may_be_silent(voter_count: usize) -> usize {
    usize::from(voter_count >= 4 && voter_count.is_multiple_of(2))
}
