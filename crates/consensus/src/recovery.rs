//! How a replica rejoins without trusting its disk. `journal/recovery.md` has the argument, and
//! `tests/model` checks it.
//!
//! A replica cannot tell that its disk is old. But whatever it promised, it promised to another
//! voter. So before it takes any part in Raft it asks *every* other voter how far it has got,
//! twice over, and takes the furthest answers as its [`Floor`]. Replicas answer even while they
//! are recovering themselves, so all of them can restart at once.
//!
//! A shard of four may do without one answer: see [`may_be_silent`].

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use kiln_net::NetError;
use kiln_types::NodeId;

use crate::{
    peers::{
        self, CallError,
        wire::{Holding, Probe, Standing},
    },
    raft::{LogId, Member, Membership, ReplicaId, Vote, is_voter},
    replica::Seat,
};

const SURVEY_PATIENCE: Duration = Duration::from_secs(1);
const LAST_ANSWER_PATIENCE: Duration = Duration::from_millis(250);

/// The most that a replica can have promised before it restarted.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Floor {
    /// It casts no new vote in this term or before, and follows no leader from before it.
    pub term: u64,
    /// It votes for no candidate, itself included, whose log ends before this.
    pub log: Option<LogId>,
}

impl Floor {
    pub fn max(self, other: Self) -> Self {
        Self { term: self.term.max(other.term), log: self.log.max(other.log) }
    }

    /// The vote to start from. One for itself stands in for any that it has forgotten. None is
    /// marked as having won, since Raft would then wait out a lease that Kiln never relies on.
    pub fn vote(self, own: &Standing) -> Option<Vote> {
        match own.vote.map(|vote| vote.leader_id) {
            Some(cast) if cast.term >= self.term => Some(Vote::new(cast.term, cast.voted_for)),
            _ => (self.term > 0).then(|| Vote::new(self.term, own.id)),
        }
    }
}

/// Why a round of answers does not give a floor.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Doubt {
    #[error("it knows of no other replica yet")]
    NoMembers,
    #[error("it must hear from the replica at {0} to be sure that its own disk is not old")]
    Silent(SocketAddr),
    #[error("most of the shard's replicas have lost their disks")]
    MostLost,
}

/// What the replicas said when each was asked once, the one that asked included.
#[derive(Default)]
pub(crate) struct Round {
    pub answers: BTreeMap<NodeId, Holding>,
    /// Nodes whose process is dead.
    pub refused: BTreeSet<NodeId>,
    pub dismissed: bool,
}

impl Round {
    /// Asks `contacts`, the members that `own` names, and the members that their answers name,
    /// until all have answered or timed out, or the answers so far are `enough`.
    pub async fn ask(
        seat: &Seat,
        own: &Standing,
        contacts: &[Member],
        patience: Duration,
        enough: impl Fn(&Self) -> bool,
    ) -> Self {
        let probe = &Probe { shard: seat.shard(), from: Some((own.id, seat.peers.me.clone())) };
        let members_of = |standing: &Standing| -> Vec<Member> {
            standing.members.nodes().map(|(_, member)| member.clone()).collect()
        };
        let mut unasked = members_of(own);
        unasked.extend(contacts.iter().cloned().chain(seat.last_caller()));
        let (mut asked, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
        let mut round = Self::default();
        round.answers.insert(seat.peers.me.node, Holding::Replica(own.clone()));
        while !round.dismissed && !enough(&round) {
            for member in unasked.drain(..).filter(|member| member.node != seat.peers.me.node) {
                // Either may be the newer: where it last called from, or where this answer says.
                for address in [seat.peers.address(&member), member.address] {
                    if asked.insert((member.node, address)) {
                        let call = peers::call(&seat.peers.network, address, probe, patience);
                        calls.push(call.map(move |reply| (member.node, reply)));
                    }
                }
            }
            match calls.next().await {
                None => break,
                Some((node, Ok(report))) if report.from.node == node => {
                    seat.peers.note(node, report.from.address);
                    unasked.extend(report.holding.standing().into_iter().flat_map(members_of));
                    round.dismissed |= report.dismissed;
                    round.answers.insert(node, report.holding);
                }
                Some((node, Err(CallError::Net(NetError::Refused)))) => {
                    _ = round.refused.insert(node)
                }
                Some(_) => {}
            }
        }
        round
    }

    pub fn standings(&self) -> impl Iterator<Item = &Standing> {
        self.answers.values().filter_map(Holding::standing)
    }

    /// The furthest of the answers, whether or not they are all there.
    pub fn furthest(&self) -> Floor {
        let floor = |standing: &Standing| Floor {
            term: standing.term(),
            // No commit rests on a learner's log, and a learner could never be elected for it.
            log: standing.last.filter(|_| is_voter(&standing.members, standing.id)),
        };
        self.standings().map(floor).fold(Floor::default(), Floor::max)
    }

    /// The furthest of the answers, provided that enough voters have given one. A node that has lost
    /// its replica counts as having answered: that is the one bad disk allowed for.
    pub fn floor(&self, own: &Standing) -> Result<Floor, Doubt> {
        let newest = self.standings().max_by_key(|it| it.last).unwrap_or(own);
        let members = &newest.members;
        if members.voter_ids().next().is_none() {
            return Err(Doubt::NoMembers);
        }
        let lost = self.lost(members)?;
        if members
            .get_joint_config()
            .iter()
            .any(|set| set.intersection(&lost).count() * 2 >= set.len())
        {
            return Err(Doubt::MostLost);
        }
        let floor = self.furthest();
        // A voter that is still in an earlier membership could elect a member of that one, unless
        // its own floor forbids it.
        for other in self.standings().filter(|it| it.id != own.id && it.floor < floor.log) {
            if is_voter(members, other.id) {
                self.lost(&other.members)?;
            }
        }
        Ok(floor)
    }

    /// The voters whose node no longer has them, provided that enough voters' nodes have answered.
    fn lost(&self, members: &Membership) -> Result<BTreeSet<ReplicaId>, Doubt> {
        let mut lost = BTreeSet::new();
        for voters in members.get_joint_config() {
            let mut silent = Vec::new();
            for (&id, member) in members.nodes().filter(|(id, _)| voters.contains(id)) {
                match self.holding(member) {
                    None => silent.push(member.address),
                    Some(holding) => lost.extend(holding.lacks(id).then_some(id)),
                }
            }
            // One that has erased itself might have been the only other to know of its replacement.
            let allowed = if voters.is_disjoint(&lost) { may_be_silent(voters.len()) } else { 0 };
            if let Some(&address) = silent.get(allowed) {
                return Err(Doubt::Silent(address));
            }
        }
        Ok(lost)
    }

    fn holding(&self, member: &Member) -> Option<&Holding> {
        self.answers.get(&member.node).filter(|holding| !matches!(holding, Holding::Unknown))
    }

    /// Whether every voter that any answer names has answered too, or is dead.
    fn is_whole(&self) -> bool {
        self.standings().all(|Standing { members, .. }| {
            let mut voters = members.voter_ids().filter_map(|id| members.get_node(&id));
            voters.all(|it| self.holding(it).is_some() || self.refused.contains(&it.node))
        })
    }
}

/// Of an even number of voters, any two majorities share two. So one that has forgotten a promise
/// is never the only link between them, and each commit is on a sound replica that did answer.
/// Of an odd number they may share just one, and no answer can be spared.
fn may_be_silent(voter_count: usize) -> usize {
    usize::from(voter_count >= 4 && voter_count.is_multiple_of(2))
}

/// Finds out which nodes are at the configured contacts' addresses now.
pub(crate) async fn seek(seat: &Seat) -> Vec<Member> {
    let (peers, probe) = (&seat.peers, &Probe { shard: seat.shard(), from: None });
    let ask = |&address| peers::call(&peers.network, address, probe, SURVEY_PATIENCE);
    let reports = join_all(seat.config.contacts.iter().map(ask)).await.into_iter().flatten();
    let found: Vec<_> = reports.map(|report| report.from).collect();
    found.iter().for_each(|member| peers.note(member.node, member.address));
    found
}

/// Whether the shard has a leader, and no longer any use for a replica on this node.
pub(crate) async fn is_unwanted(seat: &Seat, known: &[Member]) -> bool {
    let nobody = Standing {
        id: 0,
        vote: None,
        last: None,
        floor: None,
        members: Default::default(),
        led: false,
    };
    let contacts = [known, &seek(seat).await].concat();
    let round = Round::ask(seat, &nobody, &contacts, SURVEY_PATIENCE, |_| false).await;
    let mut members = round.standings().flat_map(|standing| standing.members.nodes());
    round.dismissed && members.all(|(_, member)| member.node != seat.peers.me.node)
}

/// What came of asking around.
pub(crate) enum Survey {
    Floor(Floor),
    Dismissed,
    /// With the best that could be learnt.
    Doubt(Doubt, Floor),
}

/// Asks twice. Between one voter's answer and the next's, a leader could count an acknowledgement
/// from before the restart, and then crash before it has fsynced the entry itself. One round would
/// miss that entry, and leave it on a single disk.
pub(crate) async fn survey(seat: &Seat, own: &Standing, contacts: &[Member]) -> Survey {
    let mut floor = Floor::default();
    for _ in 0..2 {
        let round = ask_for_floor(seat, own, contacts).await;
        match round.floor(own) {
            _ if round.dismissed => return Survey::Dismissed,
            Ok(found) => floor = floor.max(found),
            Err(doubt) => return Survey::Doubt(doubt, floor.max(round.furthest())),
        }
    }
    Survey::Floor(floor)
}

/// An answer that could be spared is still worth a short wait: see the journal's assumptions.
async fn ask_for_floor(seat: &Seat, own: &Standing, contacts: &[Member]) -> Round {
    let has_floor = |round: &Round| round.floor(own).is_ok();
    let has_all = |round: &Round| round.is_whole() && has_floor(round);
    match Round::ask(seat, own, contacts, LAST_ANSWER_PATIENCE, has_all).await {
        round if round.dismissed || has_floor(&round) => round,
        _ => Round::ask(seat, own, contacts, SURVEY_PATIENCE, has_floor).await,
    }
}

#[cfg(test)]
mod tests {
    use openraft::type_config::alias::CommittedLeaderIdOf;

    use super::*;
    use crate::raft::{Types, members_for_tests};

    #[test]
    fn a_learner_that_is_ahead_of_every_voter_does_not_raise_the_floor() {
        let node = |id: u64| NodeId(id.to_le_bytes());
        let members = members_for_tests(4);
        let standing = |id| {
            let last = Some(LogId::new(CommittedLeaderIdOf::<Types>::new(1), id));
            Standing { id, vote: None, last, floor: None, members: members.clone(), led: false }
        };
        let answers = (1..=4).map(|id| (node(id), Holding::Replica(standing(id)))).collect();
        let round = Round { answers, ..Round::default() };
        assert_eq!(round.floor(&standing(1)).unwrap().log, standing(3).last);
    }
}
