//! The decisions that keep a bad disk from losing a commit, without their I/O: how a replica recovers,
//! when the voters may change, when one rack could commit alone, and when a forced recovery may lose something.
//!
//! `tests/model` compiles this very file and checks it in every interleaving, so it imports only `std`.
//! `Position` is the end of a log, in the order by which Raft compares logs.

use std::collections::BTreeSet;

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

/// Whether a replica may take a log that ends at `lent` in place of its own, from a peer that does not
/// lead. A log that ends later has every commit that rests on an acknowledgement of this replica's.
pub(crate) fn may_borrow<Position: Ord>(
    own: Position,
    lent: Position,
    floor_log: Position,
) -> bool {
    own < lent && lent <= floor_log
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

/// What the node of a member has said in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    Silent,
    /// It no longer has that replica.
    Lost,
    Present,
}

/// Whether a membership is the one under which a newcomer catches up. It has the same voters twice,
/// which changes no majority. No change of voters begins from it, so its learner cannot be leading.
pub(crate) fn is_provisional<Id: PartialEq>(sets: &[BTreeSet<Id>]) -> bool {
    matches!(sets, [one, other] if one == other)
}

/// A member that must answer before a round gives a floor, if there is one. `sets` has the voters,
/// or the old and the new ones of a joint membership.
///
/// A voter is spared only if every set that has it is even. A learner is spared if every set is, or
/// the membership [is provisional](is_provisional). Any other is about to join or has just left, so it
/// may be a voter, and even a leader, by a membership that no other answer has. Nobody is spared beside a
/// lost voter: that may have been wiped after its own replacement, and been the only other to know of it.
///
/// `is_led` says whether a replica that answered takes itself to lead. Even if it has been deposed, it may
/// yet go on to the odd set of a joint membership, so no voter is spared until it [resigns](must_resign).
pub(crate) fn missing_answer<Id: Copy + PartialEq>(
    sets: &[BTreeSet<Id>],
    learners: &BTreeSet<Id>,
    is_led: bool,
    answer: impl Fn(Id) -> Answer,
) -> Option<Id> {
    let is_silent = |&id: &Id| answer(id) == Answer::Silent;
    let has_odd_set = sets.iter().any(|voters| may_be_silent(voters.len()) == 0);
    sets.iter().find_map(|voters| {
        let is_whole = voters.iter().all(|&id| answer(id) != Answer::Lost);
        let spared =
            if is_whole && !(is_led && has_odd_set) { may_be_silent(voters.len()) } else { 0 };
        let spares_learners = spared > 0 || is_whole && is_provisional(sets);
        let learner = learners.iter().copied().find(is_silent).filter(|_| !spares_learners);
        voters.iter().copied().filter(is_silent).nth(spared).or(learner)
    })
}

/// Whether a leader that has lost its quorum under the voters `sets` must give up its term, so that
/// restarted replicas can do without an answer.
pub(crate) fn must_resign<Id>(sets: &[BTreeSet<Id>]) -> bool {
    matches!(sets, [old, new] if may_be_silent(old.len()) != may_be_silent(new.len()))
}

/// A lost voter that keeps a round from giving a floor, if there is one.
///
/// A voter that has been replaced may be wiped, and then looks just like one whose disk has failed. So
/// its answer does not show that `sets` are still the voters. A majority of them knows of any later ones.
/// That majority may include the asker, whose disk may be old, so the lost must not be all the rest of it.
pub(crate) fn lost_witness<Id: Copy>(
    sets: &[BTreeSet<Id>],
    answer: impl Fn(Id) -> Answer,
) -> Option<Id> {
    sets.iter().find_map(|voters| {
        let tolerated = (voters.len() / 2).saturating_sub(1);
        voters.iter().copied().filter(|&id| answer(id) == Answer::Lost).nth(tolerated)
    })
}

/// Whether a leader may append the joint membership of `old` and `new`. Once it has, the change is
/// neither undone nor held up.
///
/// `holds` says whether a voter has the leader's log up to an entry of the leader's own term, which is
/// no earlier than the one that announced the newcomer. The voter that leaves may be wiped, and one
/// that stays may come back with an old disk. So two that stay must know to ask the newcomer.
pub(crate) fn may_begin_change<Id: Copy + Ord>(
    old: &BTreeSet<Id>,
    new: &BTreeSet<Id>,
    holds: impl Fn(Id) -> bool,
) -> bool {
    let staying = old & new;
    let needed = if old.len() > 2 { 2 } else { staying.len() };
    staying.iter().filter(|&&id| holds(id)).count() >= needed
}

/// The rack or machine that has more than half of some voters, given each voter's. It could commit by
/// itself, and take those commits with it when it is lost.
pub(crate) fn majority_domain<Domain: Copy + PartialEq>(voters: &[Domain]) -> Option<Domain> {
    let count = |domain| voters.iter().filter(|&&it| it == domain).count();
    voters.iter().copied().find(|&domain| 2 * count(domain) > voters.len())
}

/// Whether `leader` may append the membership that ends a joint one. It must hand over if it is no
/// voter in that, since floors leave out the logs of learners.
pub(crate) fn may_finish_change<Id: Ord>(new: &BTreeSet<Id>, leader: Id) -> bool {
    new.contains(&leader)
}

/// Whether the newest membership in a round has too few voters to give a floor. A shard that was forced
/// down to one may have grown since, and its disk have gone back to before that.
pub(crate) fn has_nobody_to_ask(voter_count: usize, planned_count: usize) -> bool {
    voter_count == 1 && planned_count > 1
}

/// Whether a commit may be on none of the voters that a forced recovery keeps. Either set of a joint
/// membership may have gone on to commit by itself.
pub(crate) fn may_lose_commits<Id: Copy>(
    sets: &[BTreeSet<Id>],
    is_kept: impl Fn(Id) -> bool,
) -> bool {
    sets.iter().any(|voters| 2 * voters.iter().filter(|&&id| !is_kept(id)).count() > voters.len())
}
