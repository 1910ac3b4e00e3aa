//! How a replica rejoins without trusting its disk. `journal/recovery.md` has the argument, and
//! `tests/model` checks the decisions in [`rule`].
//!
//! A replica cannot tell whether its disk has been rolled back. But every vote or acknowledgement
//! that it gave went to another voter. So before it takes any part in Raft, it asks *every* other
//! voter for its term and the end of its log, in two rounds, and takes the highest answers as its
//! [`Floor`]. Replicas answer even while they are recovering themselves, so all of them can restart
//! at once.
//!
//! "Every other voter" means those of the newest membership that any answer has, in a log or in a
//! [note](MembersNote). [`rule::missing_answer`] says which answers it may do without.

pub(crate) mod lending;
pub(crate) mod rule;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use kiln_net::NetError;
use kiln_types::NodeId;

use self::rule::{Answer, ROUNDS, has_nobody_to_ask, lost_witness, missing_answer};
use crate::{
    lineage::{Lineage, MembersNote},
    peers::{
        self, CallError, PROBE_TIMEOUT, ask_around,
        wire::{DiskState, KnownCommit, Probe, ReplicaProgress},
    },
    raft::{LogId, Membership, RaftMember, ReplicaId, Vote, is_voter},
    replica::ReplicaHandle,
};

const LAST_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

pub(crate) type Floor = rule::Floor<Option<LogId>>;

impl Floor {
    /// The vote to start from. A vote for itself replaces any vote that it may have forgotten. The
    /// vote is never marked as committed, since Raft would then wait out a leader lease that Kiln
    /// does not rely on.
    pub fn vote(self, own: &ReplicaProgress) -> Option<Vote> {
        let saved = own.vote.map(|vote| vote.leader_id);
        match self.forgotten_term(saved.map(|vote| vote.term)) {
            Some(term) => Some(Vote::new(term, own.id)),
            None => saved.map(|vote| Vote::new(vote.term, vote.voted_for)),
        }
    }
}

pub(crate) const MUST_HEAR: &str = "it must hear from the replica at";
pub(crate) const MISSES_LOST: &str = "it cannot be sure that its own disk is not old, without";

/// Why a round of answers does not give a floor.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum NoFloor {
    #[error("it knows of no other replica yet")]
    NoMembers,
    #[error("{MUST_HEAR} {0} to be sure that its own disk is not old")]
    Silent(SocketAddr),
    #[error("{MISSES_LOST} the replica that is lost at {0}")]
    Lost(SocketAddr),
    #[error("it has been its shard's only voter since a forced recovery, so it has nobody to ask")]
    Alone,
}

/// A node at one address. A node that has moved may be a member at two.
type Place = (NodeId, SocketAddr);

fn place(member: &RaftMember) -> Place {
    (member.node, member.address)
}

/// The answers to one round of probes, including the asking replica's own state.
#[derive(Clone, Default)]
pub(crate) struct ProbeRound {
    answers: BTreeMap<Place, DiskState>,
    /// The nodes that refused the connection, which means that their process is dead.
    refused: BTreeSet<Place>,
    /// The newest note in any answer, if the asker's log does not reach it.
    note: Option<MembersNote>,
    /// The members, if a leader has said that the asker is no longer one.
    pub removal: Option<MembersNote>,
}

impl ProbeRound {
    /// Asks `contacts`, the members that `own` names, and the members that their answers name,
    /// until all have answered or timed out, or the answers so far are `enough`.
    pub async fn ask(
        handle: &ReplicaHandle,
        own: &ReplicaProgress,
        contacts: &[RaftMember],
        time_limit: Duration,
        enough: impl Fn(&Self) -> bool,
    ) -> Self {
        let me = &handle.peers.me;
        let (asker, from, commit) = (Some(own.id), Some(me.clone()), own.known_commit());
        let probe = &Probe { shard: handle.shard(), asker, from, commit };
        let mut round = Self::default();
        let mut unasked = round.add(own, place(me), DiskState::Replica(own.clone()), handle.note());
        unasked.extend(contacts.iter().chain(&handle.last_caller()).map(place));
        let (mut asked, mut calls) = (BTreeSet::from([place(me)]), FuturesUnordered::new());
        while round.removal.is_none() && !enough(&round) {
            for at @ (_, address) in unasked.drain(..).filter(|&it| asked.insert(it)) {
                let call = peers::call(&handle.peers.network, address, probe, time_limit);
                calls.push(call.map(move |reply| (at, reply)));
            }
            match calls.next().await {
                None => break,
                Some((at, Ok(reply))) if reply.from.node == at.0 => {
                    handle.look_for_descendant(&reply, &own.lineage);
                    unasked = round.add(own, at, reply.state_in(&own.lineage), reply.note);
                    round.removal = reply.removal.filter(|it| it.lineage == own.lineage);
                }
                Some((at, Err(CallError::Net(NetError::Refused)))) => _ = round.refused.insert(at),
                Some(_) => {}
            }
        }
        round
    }

    /// Takes one answer, and returns the members that it names.
    fn add(
        &mut self,
        own: &ReplicaProgress,
        at: Place,
        state: DiskState,
        note: Option<MembersNote>,
    ) -> Vec<Place> {
        let known = self.note.as_ref().map_or(own.last, |it| it.committed);
        let note = note.filter(|it| it.lineage == own.lineage && it.committed > known);
        let lists = state
            .progress()
            .map(|it| &it.members)
            .into_iter()
            .chain(note.iter().map(|it| &it.members));
        let named = lists.flat_map(|it| it.nodes()).map(|(_, member)| place(member)).collect();
        self.note = note.or(self.note.take());
        self.answers.insert(at, state);
        named
    }

    pub fn replicas(&self) -> impl Iterator<Item = &ReplicaProgress> {
        self.answers.values().filter_map(DiskState::progress)
    }

    fn is_led(&self) -> bool {
        self.replicas().any(|it| it.led)
    }

    /// Whether no other node has answered.
    pub fn is_alone(&self) -> bool {
        self.answers.len() == 1
    }

    /// Whether the node of `member` has answered, or is known to be dead.
    pub fn is_accounted_for(&self, member: &RaftMember) -> bool {
        self.answers.contains_key(&place(member)) || self.refused.contains(&place(member))
    }

    /// Whether every member that `own` names has answered, but for the one on `node`.
    pub fn lacks_only(&self, own: &ReplicaProgress, node: NodeId) -> bool {
        own.members.nodes().all(|(_, it)| it.node == node || self.answers.contains_key(&place(it)))
    }

    /// The node whose log is the longest, if that is longer than `own`.
    pub fn furthest_ahead_of(&self, own: &ReplicaProgress) -> Option<NodeId> {
        let logs = self.answers.iter().filter_map(|(at, it)| Some((it.progress()?.last, at.0)));
        logs.filter(|&(last, _)| last > own.last).max().map(|(_, node)| node)
    }

    /// The highest term and log end among the answers, even if some answers are missing.
    fn furthest(&self) -> Floor {
        let floor = |progress: &ReplicaProgress| Floor {
            term: progress.term(),
            // No commit rests on a learner's log, and a learner could never be elected for it.
            log: progress.last.filter(|_| is_voter(&progress.members, progress.id)),
        };
        let noted = Floor { term: 0, log: self.note.as_ref().and_then(|it| it.committed) };
        self.replicas().map(floor).fold(noted, Floor::max)
    }

    /// The highest term and log end among the answers, provided that enough voters have answered, and
    /// enough of those still have their replicas.
    pub fn floor(&self, own: &ReplicaProgress) -> Result<Floor, NoFloor> {
        let newest = self.replicas().max_by_key(|it| it.last).unwrap_or(own);
        let note = self.note.as_ref().filter(|it| it.committed > newest.last);
        let members = note.map_or(&newest.members, |it| &it.members);
        if members.voter_ids().next().is_none() {
            return Err(NoFloor::NoMembers);
        }
        if has_nobody_to_ask(members.voter_ids().count(), own.planned_count) {
            return Err(NoFloor::Alone);
        }
        let (sets, learners) =
            (members.get_joint_config(), members.non_write_voter_ids().collect());
        let answer = |id| self.answer(members, id);
        let address = |id| members.get_node(&id).map(|it| it.address).ok_or(NoFloor::NoMembers);
        if let Some(id) = missing_answer(sets, &learners, self.is_led(), answer) {
            return Err(NoFloor::Silent(address(id)?));
        }
        match lost_witness(sets, answer) {
            Some(id) => Err(NoFloor::Lost(address(id)?)),
            None => Ok(self.furthest()),
        }
    }

    /// Whether the round would give a floor if `node` had been silent.
    fn has_floor_without(&self, own: &ReplicaProgress, node: NodeId) -> bool {
        let mut rest = self.clone();
        rest.answers.retain(|at, _| at.0 != node);
        rest.floor(own).is_ok()
    }

    fn answer(&self, members: &Membership, id: ReplicaId) -> Answer {
        match members.get_node(&id).and_then(|member| self.answers.get(&place(member))) {
            None | Some(DiskState::Unknown) => Answer::Silent,
            Some(state) if state.lacks(id) => Answer::Lost,
            Some(_) => Answer::Present,
        }
    }

    /// Whether every voter that any answer names has answered too, or is dead.
    fn is_whole(&self) -> bool {
        self.replicas().all(|ReplicaProgress { members, .. }| {
            let is_dead =
                |id| members.get_node(&id).is_some_and(|it| self.refused.contains(&place(it)));
            members.voter_ids().all(|id| self.answer(members, id) != Answer::Silent || is_dead(id))
        })
    }
}

/// Finds out which nodes are at the configured contacts' addresses, for a replica whose peers may all
/// have been replaced.
pub(crate) async fn probe_contacts(handle: &ReplicaHandle) -> Vec<RaftMember> {
    let probe = &Probe::anonymous(handle.shard());
    let ask = |&address| peers::call(&handle.peers.network, address, probe, PROBE_TIMEOUT);
    let replies = join_all(handle.config.contacts.iter().map(ask)).await.into_iter().flatten();
    replies.map(|reply| reply.from).collect()
}

/// The shard's members, if it has a leader and no longer any use for a replica on this node. If the
/// node's log can be read, it is of `lineage`, and only a leader that continues that is believed.
pub(crate) async fn confirm_unwanted(
    handle: &ReplicaHandle,
    known: &[RaftMember],
    lineage: Option<&Lineage>,
    commit: Option<KnownCommit>,
) -> Option<MembersNote> {
    let probe = Probe { asker: Some(0), commit, ..Probe::anonymous(handle.shard()) };
    let known = known.iter().chain(&handle.last_caller()).map(|it| it.address).collect::<Vec<_>>();
    let replies =
        ask_around(&handle.peers.network, &probe, [known, handle.config.contacts.clone()].concat());
    replies.await.into_iter().filter_map(|reply| reply.removal).find(|note| {
        lineage.is_none_or(|own| note.lineage.continues(own))
            && note.members.nodes().all(|(_, member)| member.node != handle.peers.me.node)
    })
}

/// The result of probing the other replicas for a floor.
pub(crate) enum FloorSearch {
    Floor(Floor),
    Removed(MembersNote),
    Incomplete(NoFloor),
}

/// Probes the other replicas [`ROUNDS`] times, and combines the floors that the rounds give. The node
/// `ignored` counts as silent, whatever it says.
pub(crate) async fn search_for_floor(
    handle: &ReplicaHandle,
    own: &ReplicaProgress,
    contacts: &[RaftMember],
    ignored: Option<NodeId>,
) -> FloorSearch {
    let mut floor = Floor { term: 0, log: own.lineage.start() };
    for _ in 0..ROUNDS {
        let mut round = ask_for_floor(handle, own, contacts).await;
        round.answers.retain(|&(node, _), _| Some(node) != ignored);
        match (round.floor(own), round.removal) {
            (_, Some(note)) => return FloorSearch::Removed(note),
            (Ok(found), None) => floor = floor.max(found),
            (Err(reason), None) => return FloorSearch::Incomplete(reason),
        }
    }
    FloorSearch::Floor(floor)
}

/// Runs one round of probes. It waits briefly even for an answer that the rule could do without:
/// see the assumptions in `journal/recovery.md`.
async fn ask_for_floor(
    handle: &ReplicaHandle,
    own: &ReplicaProgress,
    contacts: &[RaftMember],
) -> ProbeRound {
    let has_floor = |round: &ProbeRound| round.floor(own).is_ok();
    let has_all = |round: &ProbeRound| round.is_whole() && has_floor(round);
    match ProbeRound::ask(handle, own, contacts, LAST_ANSWER_TIMEOUT, has_all).await {
        round if round.removal.is_some() || has_floor(&round) => round,
        _ => ProbeRound::ask(handle, own, contacts, PROBE_TIMEOUT, has_floor).await,
    }
}

#[cfg(test)]
mod tests {
    use openraft::type_config::alias::CommittedLeaderIdOf;

    use super::*;
    use crate::raft::{Types, members_for_tests};

    #[test]
    fn a_learner_that_is_ahead_of_every_voter_does_not_raise_the_floor() {
        let members = members_for_tests(4);
        let progress = |id| {
            let last = Some(LogId::new(CommittedLeaderIdOf::<Types>::new(1), id));
            ReplicaProgress { id, last, members: members.clone(), ..ReplicaProgress::default() }
        };
        let answers = members
            .nodes()
            .map(|(&id, it)| (place(it), DiskState::Replica(progress(id))))
            .collect();
        let round = ProbeRound { answers, ..ProbeRound::default() };
        assert_eq!(round.floor(&progress(1)).unwrap().log, progress(3).last);
    }
}
