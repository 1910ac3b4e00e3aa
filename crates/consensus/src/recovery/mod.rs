//! How a replica rejoins without trusting its disk. `journal/recovery.md` has the argument, and
//! `tests/model` checks the decisions in [`rule`].
//!
//! A replica cannot tell whether its disk has been rolled back. But every vote or acknowledgement
//! that it gave went to another voter. So before it takes any part in Raft, it asks *every* other
//! voter for its term and the end of its log, in two rounds, and takes the highest answers as its
//! [`Floor`]. Replicas answer even while they are recovering themselves, so all of them can restart
//! at once.
//!
//! A shard of four may do without one answer: see [`may_be_silent`].

pub(crate) mod rule;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use kiln_net::NetError;
use kiln_types::NodeId;

use self::rule::{ROUNDS, may_be_silent};
use crate::{
    peers::{
        self, CallError,
        wire::{DiskState, Locate, Probe, ReplicaProgress},
    },
    raft::{LogId, Membership, RaftMember, ReplicaId, Vote, is_voter},
    replica::{ReplicaHandle, claims::ClaimList},
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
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

/// Why a round of answers does not give a floor.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum NoFloor {
    #[error("it knows of no other replica yet")]
    NoMembers,
    #[error("{MUST_HEAR} {0} to be sure that its own disk is not old")]
    Silent(SocketAddr),
    #[error("most of the shard's replicas have lost their disks")]
    MostLost,
    #[error("another process has started as this replica")]
    Displaced,
    #[error("it and another replica have heard from different copies of a third")]
    Disputed,
}

/// What a round's probes say of their sender.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Introduction {
    /// Nothing, so its peers go on calling whichever process they called before.
    Anonymous,
    /// Its id and its address.
    Named,
    /// Those, and that it [claims](crate::replica::claims) the id for that address.
    Claim,
}

/// The answers to one round of probes, including the asking replica's own state.
#[derive(Default)]
pub(crate) struct ProbeRound {
    pub answers: BTreeMap<NodeId, DiskState>,
    /// The nodes that refused the connection, which means that their process is dead.
    pub refused: BTreeSet<NodeId>,
    pub is_removed: bool,
    pub is_displaced: bool,
    /// Where each replica answered from.
    addresses: ClaimList,
    /// The claims that each replica goes by.
    claims: BTreeMap<ReplicaId, ClaimList>,
}

impl ProbeRound {
    /// Asks `contacts`, the members that `own` names, and the members that their answers name,
    /// until all have answered or timed out, or the answers so far are `enough`.
    pub async fn ask(
        handle: &ReplicaHandle,
        own: &ReplicaProgress,
        contacts: &[RaftMember],
        (time_limit, introduction): (Duration, Introduction),
        enough: impl Fn(&Self) -> bool,
    ) -> Self {
        let (me, claims) = (&handle.peers.me, &handle.claims);
        let from = (introduction != Introduction::Anonymous).then(|| (own.id, me.clone()));
        let is_claim = introduction == Introduction::Claim;
        let probe = &Probe { shard: handle.shard(), from, is_claim };
        let members_of = |progress: &ReplicaProgress| -> Vec<RaftMember> {
            progress.members.nodes().map(|(_, member)| member.clone()).collect()
        };
        let mut unasked = members_of(own);
        unasked.extend(contacts.iter().cloned().chain(handle.last_caller()));
        let (mut asked, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
        let mut round = Self::default();
        round.answers.insert(handle.peers.me.node, DiskState::Replica(own.clone()));
        while !round.is_removed && !enough(&round) {
            for member in unasked.drain(..).filter(|member| member.node != handle.peers.me.node) {
                // Either may be the newer: where it last called from, or where this answer says.
                let claimed = claims.list().get(&member.node).map(|it| it.1);
                for address in
                    [handle.peers.address(&member), member.address].into_iter().chain(claimed)
                {
                    if asked.insert((member.node, address)) {
                        let call = peers::call(&handle.peers.network, address, probe, time_limit);
                        calls.push(call.map(move |reply| (member.node, reply)));
                    }
                }
            }
            match calls.next().await {
                None => break,
                Some((node, Ok(mut report))) if report.from.node == node => {
                    // A removed replica hears no claims, so it may take the leader for a twin. But a
                    // quorum has confirmed whoever says that it is removed.
                    let is_displaced =
                        |it: &ReplicaProgress| claims.is_displaced(it.id, &report.from);
                    if !report.is_removed && report.disk_state.progress().is_some_and(is_displaced)
                    {
                        continue;
                    }
                    // A replica of another shard with this number knows nothing about this one.
                    let theirs = report.disk_state.progress().and_then(|it| it.origin);
                    if own.origin.zip(theirs).is_some_and(|(ours, theirs)| ours != theirs) {
                        (report.disk_state, report.is_removed) = (DiskState::Nothing, false);
                    }
                    if is_claim {
                        claims.inherit(&report.claims, me);
                    }
                    if probe.from.is_some() {
                        round.is_displaced |= claims.find_rival(&report.claims, own.id, me);
                    }
                    handle.peers.note(node, report.from.address);
                    unasked.extend(report.disk_state.progress().into_iter().flat_map(members_of));
                    let id = report.disk_state.progress().map(|it| it.id);
                    round.addresses.extend(id.map(|id| (node, (id, report.from.address))));
                    round.claims.extend(id.map(|id| (id, report.claims)));
                    round.is_removed |= report.is_removed;
                    round.answers.insert(node, report.disk_state);
                }
                Some((node, Err(CallError::Net(NetError::Refused)))) => {
                    _ = round.refused.insert(node)
                }
                Some(_) => {}
            }
        }
        round
    }

    pub fn replicas(&self) -> impl Iterator<Item = &ReplicaProgress> {
        self.answers.values().filter_map(DiskState::progress)
    }

    /// Whether every member that `own` names has answered, but for the one on `node`.
    pub fn lacks_only(&self, own: &ReplicaProgress, node: NodeId) -> bool {
        own.members.nodes().all(|(_, it)| it.node == node || self.answers.contains_key(&it.node))
    }

    /// The node whose log is the longest, if that is longer than `own`.
    pub fn furthest_ahead_of(&self, own: &ReplicaProgress) -> Option<NodeId> {
        let logs = self.answers.iter().filter_map(|(&node, it)| Some((it.progress()?.last, node)));
        logs.filter(|&(last, _)| last > own.last).max().map(|(_, node)| node)
    }

    /// The highest term and log end among the answers, even if some answers are missing.
    pub fn furthest(&self) -> Floor {
        let floor = |progress: &ReplicaProgress| Floor {
            term: progress.term(),
            // No commit rests on a learner's log, and a learner could never be elected for it.
            log: progress.last.filter(|_| is_voter(&progress.members, progress.id)),
        };
        self.replicas().map(floor).fold(Floor::default(), Floor::max)
    }

    /// The highest term and log end among the answers, provided that enough voters have answered. A
    /// node that has lost its replica counts as having answered, since that is the one disk failure
    /// that the rule tolerates.
    pub fn floor(&self, own: &ReplicaProgress) -> Result<Floor, NoFloor> {
        if self.is_displaced {
            return Err(NoFloor::Displaced);
        }
        let newest = self.replicas().max_by_key(|it| it.last).unwrap_or(own);
        let members = &newest.members;
        if members.voter_ids().next().is_none() {
            return Err(NoFloor::NoMembers);
        }
        let lost = self.lost(members)?;
        if members
            .get_joint_config()
            .iter()
            .any(|set| set.intersection(&lost).count() * 2 >= set.len())
        {
            return Err(NoFloor::MostLost);
        }
        let floor = self.furthest();
        // A voter that is still in an earlier membership could elect a member of that one, unless
        // its own floor forbids it.
        for other in self.replicas().filter(|it| it.id != own.id && it.floor < floor.log) {
            if is_voter(members, other.id) {
                self.lost(&other.members)?;
            }
        }
        Ok(floor)
    }

    /// The voters whose node no longer has them, provided that enough voters' nodes have answered.
    fn lost(&self, members: &Membership) -> Result<BTreeSet<ReplicaId>, NoFloor> {
        let mut lost = BTreeSet::new();
        for voters in members.get_joint_config() {
            let mut silent = Vec::new();
            for (&id, member) in members.nodes().filter(|(id, _)| voters.contains(id)) {
                match self.disk_state(member) {
                    None => silent.push(member.address),
                    Some(disk_state) => lost.extend(disk_state.lacks(id).then_some(id)),
                }
            }
            // No answer can be spared if a voter is lost, since it may have been the only other one
            // to know of its own replacement.
            let allowed = if voters.is_disjoint(&lost) { may_be_silent(voters.len()) } else { 0 };
            if let Some(&address) = silent.get(allowed) {
                return Err(NoFloor::Silent(address));
            }
        }
        Ok(lost)
    }

    /// The claims of the voters with which this replica must agree. Two majorities of an odd number
    /// may have only a pair of twins in common, and those of an even number always have another voter.
    /// Only claims about their fellow voters count, since nothing renews those about a former member.
    fn binding_claims(&self) -> impl Iterator<Item = ClaimList> {
        let newest = self.replicas().max_by_key(|it| it.last);
        let sets = newest.into_iter().flat_map(|it| it.members.get_joint_config());
        sets.filter(|voters| may_be_silent(voters.len()) == 0).flat_map(|voters| {
            voters.iter().filter_map(|id| self.claims.get(id)).cloned().map(|mut claims| {
                claims.retain(|_, (id, _)| voters.contains(id));
                claims
            })
        })
    }

    fn disk_state(&self, member: &RaftMember) -> Option<&DiskState> {
        self.answers
            .get(&member.node)
            .filter(|disk_state| !matches!(disk_state, DiskState::Unknown))
    }

    /// Whether every voter that any answer names has answered too, or is dead.
    fn is_whole(&self) -> bool {
        self.replicas().all(|ReplicaProgress { members, .. }| {
            let mut voters = members.voter_ids().filter_map(|id| members.get_node(&id));
            voters.all(|it| self.disk_state(it).is_some() || self.refused.contains(&it.node))
        })
    }
}

/// Finds out which nodes are at the configured contacts' addresses now.
async fn probe_contacts(handle: &ReplicaHandle) -> Vec<RaftMember> {
    let (peers, probe) = (&handle.peers, &Probe::anonymous(handle.shard()));
    let ask = |&address| peers::call(&peers.network, address, probe, PROBE_TIMEOUT);
    let reports = join_all(handle.config.contacts.iter().map(ask)).await.into_iter().flatten();
    let found: Vec<_> = reports.map(|report| report.from).collect();
    found.iter().for_each(|member| peers.note(member.node, member.address));
    found
}

/// More nodes to probe, for a replica whose peers do not answer: the configured contacts, and the
/// members of `own` at any other addresses that those, or the other members, have been called from.
pub(crate) async fn search_for_peers(
    handle: &ReplicaHandle,
    own: &ReplicaProgress,
) -> Vec<RaftMember> {
    let locate = &Locate(own.members.nodes().map(|(_, member)| member.clone()).collect());
    let members = locate.0.iter().map(|member| handle.peers.address(member));
    let nodes = BTreeSet::from_iter(handle.config.contacts.iter().copied().chain(members));
    let ask = |&address| peers::call(&handle.peers.network, address, locate, PROBE_TIMEOUT);
    let (contacts, moved) = futures::join!(probe_contacts(handle), join_all(nodes.iter().map(ask)));
    contacts.into_iter().chain(moved.into_iter().flatten().flatten()).collect()
}

/// Whether another process of this node answers at `address`, and has the replica `id` under way.
pub(crate) async fn is_rival_alive(
    handle: &ReplicaHandle,
    id: ReplicaId,
    address: SocketAddr,
) -> bool {
    let (peers, probe) = (&handle.peers, &Probe::anonymous(handle.shard()));
    let report = peers::call(&peers.network, address, probe, PROBE_TIMEOUT).await;
    report.is_ok_and(|it| {
        let is_twin = it.from.node == peers.me.node && it.from.address != peers.me.address;
        is_twin && !it.has_failed && !it.disk_state.lacks(id)
    })
}

/// Whether the shard has a leader, and no longer any use for a replica on this node.
pub(crate) async fn is_unwanted(handle: &ReplicaHandle, known: &[RaftMember]) -> bool {
    let nobody = ReplicaProgress {
        id: 0,
        origin: None,
        vote: None,
        last: None,
        floor: None,
        members: Default::default(),
        led: false,
    };
    let contacts = [known, &probe_contacts(handle).await].concat();
    let round =
        ProbeRound::ask(handle, &nobody, &contacts, (PROBE_TIMEOUT, Introduction::Named), |_| {
            false
        })
        .await;
    let mut members = round.replicas().flat_map(|progress| progress.members.nodes());
    round.is_removed && members.all(|(_, member)| member.node != handle.peers.me.node)
}

/// The result of probing the other replicas for a floor.
pub(crate) enum FloorSearch {
    Floor(Floor),
    Removed,
    /// Too few answered. This has the reason, and the highest floor that the answers so far give.
    Incomplete(NoFloor, Floor),
}

/// What a replica that is starting finds before it claims its id.
pub(crate) enum TwinSearch {
    /// It has no twin, or it can take that one's place.
    MayClaim,
    /// A twin is alive at this address, and a claim would only leave the shard without either.
    Twin(SocketAddr),
    /// No other node answered, so it cannot tell.
    Alone(NoFloor, Floor),
}

/// Asks the other replicas, without giving its own address, whether they know it at another.
pub(crate) async fn search_for_twin(
    handle: &ReplicaHandle,
    own: &ReplicaProgress,
    contacts: &[RaftMember],
) -> TwinSearch {
    let (how, has_floor) =
        ((PROBE_TIMEOUT, Introduction::Anonymous), |it: &ProbeRound| it.floor(own).is_ok());
    let round = ProbeRound::ask(handle, own, contacts, how, has_floor).await;
    let Err(reason) = round.floor(own) else { return TwinSearch::MayClaim };
    let known = round.replicas().filter_map(|it| Some(it.members.get_node(&own.id)?.address));
    for address in BTreeSet::from_iter(known.filter(|&it| it != handle.peers.me.address)) {
        if is_rival_alive(handle, own.id, address).await {
            return TwinSearch::Twin(address);
        }
    }
    match round.answers.len() {
        1 => TwinSearch::Alone(reason, round.furthest()),
        _ => TwinSearch::MayClaim,
    }
}

/// Probes the other replicas [`ROUNDS`] times, and combines the floors that the rounds give. The node
/// `ignored` counts as silent, whatever it says.
pub(crate) async fn search_for_floor(
    handle: &ReplicaHandle,
    own: &ReplicaProgress,
    contacts: &[RaftMember],
    ignored: Option<NodeId>,
) -> FloorSearch {
    let mut floor = Floor::default();
    for number in 0..ROUNDS {
        let is_starting = handle.running().is_none();
        let is_claim = number == 0 && is_starting;
        let introduction = if is_claim { Introduction::Claim } else { Introduction::Named };
        let mut round = ask_for_floor(handle, own, contacts, introduction).await;
        round.answers.retain(|&node, _| Some(node) != ignored);
        match round.floor(own) {
            _ if round.is_removed => return FloorSearch::Removed,
            Ok(found) => floor = floor.max(found),
            Err(reason) => return FloorSearch::Incomplete(reason, floor.max(round.furthest())),
        }
        // If all its peers have restarted too, no claim is left. It keeps to the processes that it has heard.
        // Of two peers that chose differently, at least one sees that in its next round.
        if is_claim {
            handle.claims.inherit(&round.addresses, &handle.peers.me);
        } else if is_starting && round.binding_claims().any(|it| handle.claims.drop_disputed(&it)) {
            return FloorSearch::Incomplete(NoFloor::Disputed, floor);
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
    how: Introduction,
) -> ProbeRound {
    let has_floor = |round: &ProbeRound| round.floor(own).is_ok();
    let has_all = |round: &ProbeRound| round.is_whole() && has_floor(round);
    match ProbeRound::ask(handle, own, contacts, (LAST_ANSWER_TIMEOUT, how), has_all).await {
        round if round.is_removed || has_floor(&round) => round,
        _ => ProbeRound::ask(handle, own, contacts, (PROBE_TIMEOUT, how), has_floor).await,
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
        let progress = |id| {
            let last = Some(LogId::new(CommittedLeaderIdOf::<Types>::new(1), id));
            ReplicaProgress {
                id,
                origin: None,
                vote: None,
                last,
                floor: None,
                members: members.clone(),
                led: false,
            }
        };
        let answers = (1..=4).map(|id| (node(id), DiskState::Replica(progress(id)))).collect();
        let round = ProbeRound { answers, ..ProbeRound::default() };
        assert_eq!(round.floor(&progress(1)).unwrap().log, progress(3).last);
    }
}
