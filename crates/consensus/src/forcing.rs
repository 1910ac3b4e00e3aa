//! Forces a shard that has no quorum to start a new [generation](crate::lineage).
//!
//! The replicas that answer become its voters, with the logs that they have. Once all of them have
//! stopped, the longest of those gets an entry that says so, and Raft does the rest.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use futures::future::join_all;
use kiln_net::Network;
use kiln_types::{NodeId, ShardId};
use tokio::time::{Instant, sleep};

use crate::{
    OperatorError,
    config::{HEARTBEAT, QUORUM_TIMEOUT},
    lineage::{Forcing, Lineage, MembersNote},
    operator::{ask, refused},
    peers::{
        ask_around,
        wire::{DiskState, EnterGeneration, ForceRecover, Probe, ProbeReply, ReplicaProgress},
    },
    raft::{Membership, RaftMember, is_voter},
    recovery::rule::may_lose_commits,
};

/// A leader takes [`QUORUM_TIMEOUT`] to notice that it has lost its quorum.
const LEADER_GONE_WITHIN: Duration = QUORUM_TIMEOUT.saturating_mul(2);
/// A replica may have a large state to load before it can vote.
const ELECTED_WITHIN: Duration = Duration::from_secs(60);

/// A node, and where a replica on it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReplicaPlace {
    /// The node.
    pub node: NodeId,
    /// Its address.
    pub address: SocketAddr,
}

impl From<&RaftMember> for ReplicaPlace {
    fn from(member: &RaftMember) -> Self {
        Self { node: member.node, address: member.address }
    }
}

/// What a forced recovery of one shard would do.
pub struct RecoveryPlan {
    /// The replicas that carry on, the one with the longest log first.
    pub kept: Vec<ReplicaPlace>,
    /// The voters that are left behind. They must be kept from running: until they hear of the new
    /// generation, they may help to accept commands that it will never have.
    pub abandoned: BTreeSet<ReplicaPlace>,
    /// The replicas that may be the only ones to have had some commit. If there is none, nothing is
    /// lost, unless a disk that was vouched for is old.
    pub at_risk: BTreeSet<ReplicaPlace>,
    request: ForceRecover,
}

/// Plans a forced recovery of `shard`, from the replicas at `addresses` and those that they name. It
/// changes nothing. The operator says that the nodes in `vouched` have not had their disks restored.
pub async fn plan_recovery(
    network: &Network,
    shard: ShardId,
    addresses: &[SocketAddr],
    vouched: &[NodeId],
) -> Result<RecoveryPlan, OperatorError> {
    let deadline = Instant::now() + LEADER_GONE_WITHIN;
    loop {
        let replies = ask_around(network, &Probe::anonymous(shard), addresses.to_vec()).await;
        match RecoveryPlan::new(shard, &replies, vouched) {
            Err(OperatorError::HasLeader) if Instant::now() < deadline => sleep(HEARTBEAT).await,
            plan => return plan,
        }
    }
}

type Log<'a> = (&'a ProbeReply, &'a ReplicaProgress);

impl RecoveryPlan {
    fn new(
        shard: ShardId,
        replies: &[ProbeReply],
        vouched: &[NodeId],
    ) -> Result<Self, OperatorError> {
        let logs = Vec::from_iter(replies.iter().filter_map(|it| Some((it, it.disk_state.log()?))));
        let (from, survivors) = survivors(&logs, vouched)?;
        let &(seed_reply, seed) = survivors.first().ok_or(OperatorError::NoReplica)?;
        let is_kept = |id| survivors.iter().any(|(_, it)| it.id == id);
        let is_trusted = |id| {
            survivors.iter().any(|(reply, it)| {
                it.id == id
                    && !it.has_gap
                    && (it.is_recovered || vouched.contains(&reply.from.node))
            })
        };
        let later = latest_beyond(from, seed, replies, |_| true);
        let lists = [&seed.members].into_iter().chain(later.iter().map(|it| &it.members));
        let abandoned = lists.flat_map(|it| voters_of(it, |id| !is_kept(id))).collect();

        // A generation has committed nothing while too few of its first voters have entered it.
        let never_began = |it: &MembersNote| {
            it.lineage != *from
                && it.opens_generation_within(seed.last)
                && !may_lose_commits(it.members.get_joint_config(), is_trusted)
        };
        let begun = latest_beyond(from, seed, replies, |it| !never_began(it));
        let mut at_risk =
            BTreeSet::from_iter(begun.iter().flat_map(|it| voters_of(&it.members, |_| true)));
        if may_lose_commits(seed.members.get_joint_config(), is_trusted) {
            at_risk.extend(voters_of(&seed.members, |id| !is_trusted(id)));
        }
        let went_on = logs.iter().filter(|(_, it)| it.has_gone_on_after(from));
        at_risk.extend(went_on.map(|(reply, _)| ReplicaPlace::from(&reply.from)));

        let mut lineage = later.map_or_else(|| from.clone(), |it| it.lineage);
        let id = seed_reply.nonce.wrapping_add(lineage.generation() as u64);
        lineage.forcings.push(Forcing { id, kept: seed.last });
        let generation = EnterGeneration {
            shard,
            from: from.clone(),
            lineage,
            term: survivors.iter().map(|(_, it)| it.term()).max().unwrap_or(0).saturating_add(1),
            voters: survivors.iter().map(|(reply, it)| (it.id, reply.from.clone())).collect(),
        };
        // Those that run are asked first. If they have elected a leader since, nothing is changed.
        let (shelved, running): (Vec<&Log>, _) = survivors.iter().partition(|it| is_shelved(it.0));
        let places = running.iter().chain(&shelved).map(|(reply, _)| reply.from.address).collect();
        let request = ForceRecover { generation, seed: seed_reply.from.address, places };
        let kept = survivors.iter().map(|(reply, _)| ReplicaPlace::from(&reply.from)).collect();
        Ok(Self { kept, abandoned, at_risk, request })
    }

    /// The number of the generation that it starts.
    pub fn generation(&self) -> usize {
        self.request.generation.lineage.generation()
    }

    /// Starts the new generation, whatever is [at risk](Self::at_risk), and returns once that has a
    /// leader with a quorum. If it fails, a new plan can take it up from wherever it got to.
    pub async fn carry_out(&self, network: &Network) -> Result<(), OperatorError> {
        self.send(network).await?;
        let deadline = Instant::now() + ELECTED_WITHIN;
        while !self.has_leader(network).await {
            if Instant::now() > deadline {
                return Err(OperatorError::NoQuorum);
            }
            sleep(HEARTBEAT / 2).await;
        }
        Ok(())
    }

    /// Hands the request to the first of the nodes that lets this side in.
    async fn send(&self, network: &Network) -> Result<(), OperatorError> {
        let mut outcome = Err(OperatorError::NoReplica);
        for &ReplicaPlace { address, .. } in &self.kept {
            let answer = ask(network, address, self.request.clone()).await;
            outcome = answer.and_then(|it| it.map_err(|reason| refused(address, reason)));
            if !matches!(outcome, Err(OperatorError::Starting(_))) {
                break;
            }
        }
        outcome
    }

    async fn has_leader(&self, network: &Network) -> bool {
        let EnterGeneration { shard, lineage, .. } = &self.request.generation;
        // No replica has this id, and only a leader that a quorum has just confirmed says so.
        let probe = &Probe { asker: Some(0), ..Probe::anonymous(*shard) };
        let ask =
            |it: &ReplicaPlace| crate::peers::call(network, it.address, probe, QUORUM_TIMEOUT);
        let mut replies = join_all(self.kept.iter().map(ask)).await.into_iter().flatten();
        replies.any(|it| it.removal.is_some_and(|it| it.lineage == *lineage))
    }
}

fn is_shelved(reply: &ProbeReply) -> bool {
    matches!(reply.disk_state, DiskState::Shelved(_))
}

/// The latest generation that continues a vouched one's, and its replicas that can carry on. The one
/// with the longest log is first.
fn survivors<'a>(
    logs: &[Log<'a>],
    vouched: &[NodeId],
) -> Result<(&'a Lineage, Vec<Log<'a>>), OperatorError> {
    let usable = || logs.iter().copied().filter(|(reply, _)| !reply.has_failed);
    let latest = |is_wanted: &dyn Fn(&Log) -> bool| {
        // A newcomer that has no entry yet cannot seed its generation, and must not hide an earlier one.
        let seeds = usable().filter(|(_, it)| it.members.voter_ids().next().is_some());
        let lineages = seeds.filter(is_wanted).map(|(_, it)| &it.lineage);
        lineages.max_by_key(|it| it.generation()).ok_or(OperatorError::NoReplica)
    };
    let named: &Lineage = latest(&|(reply, _)| vouched.contains(&reply.from.node))?;
    let lineage = latest(&|(_, it)| it.lineage.continues(named))?;
    let mut survivors = Vec::from_iter(usable().filter(|(_, it)| it.lineage == *lineage));
    let leads =
        |(_, it): &Log| it.vote.is_some_and(|vote| vote.leader_id.voted_for == it.id) && it.led;
    let follows_unseen_leader =
        survivors.iter().any(|(_, it)| it.led) && !survivors.iter().any(leads);
    if follows_unseen_leader || survivors.iter().any(|(_, it)| it.has_quorum) {
        return Err(OperatorError::HasLeader);
    }
    // An interrupted forcing may have stopped some of its voters, and not taken them in.
    let was_missed =
        |(reply, it): &Log| is_shelved(reply) && it.lineage != *lineage && it.could_be_in(lineage);
    survivors.extend(usable().filter(was_missed));
    // Of a folder and its copy, the one that is still in its place goes first. Two plans that
    // are made at once must choose the same seed, which then lets only one of them in.
    survivors.sort_by_key(|(reply, it)| (std::cmp::Reverse(it.last), is_shelved(reply), it.id));
    let mut nodes = BTreeSet::new();
    survivors.retain(|(reply, _)| nodes.insert(reply.from.node));
    // One that was replaced long ago has nothing to add, and its node may be about to go.
    let seed =
        survivors.first().map(|it| it.1).filter(|it| it.members.voter_ids().next().is_some());
    let seed = seed.ok_or(OperatorError::NoReplica)?;
    survivors.retain(|(_, it)| it.id == seed.id || seed.members.get_node(&it.id).is_some());
    Ok((lineage, survivors))
}

/// The latest members that any node has heard of, if the log `seed` of `lineage` does not reach them.
fn latest_beyond(
    lineage: &Lineage,
    seed: &ReplicaProgress,
    replies: &[ProbeReply],
    is_wanted: impl Fn(&MembersNote) -> bool,
) -> Option<MembersNote> {
    let is_beyond = |it: &MembersNote| it.lineage == *lineage && it.committed > seed.last;
    let later = |it: &ProbeReply| it.descendant_of(lineage).or(it.note.clone().filter(is_beyond));
    let notes = replies.iter().filter_map(later).filter(is_wanted);
    notes.max_by_key(|it| (it.lineage.generation(), it.committed))
}

fn voters_of(members: &Membership, is_wanted: impl Fn(u64) -> bool) -> BTreeSet<ReplicaPlace> {
    let voters = members.nodes().filter(|&(&id, _)| is_voter(members, id) && is_wanted(id));
    voters.map(|(_, member)| member.into()).collect()
}

#[cfg(test)]
mod model;
