//! The handle through which the rest of the crate reaches a node's replica of one shard. It
//! outlives the replica's restarts and replacements.

use std::{
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kiln_types::{NodeId, ShardId};
use openraft::ServerState;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::{RunningReplica, claims::Claims};
use crate::{
    ConsensusConfig, MemberStatus, ReplicaRole, ReplicaStatus,
    config::QUORUM_TIMEOUT,
    peers::{
        Peers,
        wire::{CreateReplica, DiskState, ReplicaProgress},
    },
    raft::{Membership, Metrics, RaftMember, ReplicaId, is_voter},
    recovery::rule::may_be_silent,
    storage::ReplicaFiles,
};

pub(super) const HAS_TWIN: &str = "has started with a copy of this node's folder; stop one of them";

pub(crate) struct ReplicaHandle {
    pub files: ReplicaFiles,
    pub peers: Arc<Peers>,
    pub config: ConsensusConfig,
    pub claims: Claims,
    requests: mpsc::Sender<LifecycleRequest>,
    phase: Mutex<ReplicaPhase>,
    last_caller: Mutex<Option<RaftMember>>,
    muted_until: Mutex<Option<Instant>>,
    /// See [`Self::abandon`].
    abandoned: Mutex<Option<ReplicaId>>,
}

pub(crate) enum LifecycleRequest {
    Create(CreateRequest),
    Stop,
}

pub(crate) struct CreateRequest {
    pub create: CreateReplica,
    pub reply: oneshot::Sender<Result<ReplicaId, String>>,
}

#[derive(Clone)]
pub(super) enum ReplicaPhase {
    Loading,
    Empty,
    Damaged(String),
    /// The replica will be started again. Meanwhile probes are answered with this state, so that
    /// its peers need not wait for it.
    Failed(String, DiskState),
    Recovering {
        progress: ReplicaProgress,
        reason: Option<String>,
        is_forced: bool,
    },
    Running(Arc<RunningReplica>),
}

impl ReplicaHandle {
    pub fn new(
        files: ReplicaFiles,
        peers: Arc<Peers>,
        config: ConsensusConfig,
    ) -> (Arc<Self>, mpsc::Receiver<LifecycleRequest>) {
        let (requests, receiver) = mpsc::channel(4);
        let handle = Self {
            files,
            peers,
            config,
            claims: Claims::default(),
            requests,
            phase: Mutex::new(ReplicaPhase::Loading),
            last_caller: Mutex::default(),
            muted_until: Mutex::default(),
            abandoned: Mutex::default(),
        };
        (Arc::new(handle), receiver)
    }

    pub fn shard(&self) -> ShardId {
        self.files.shard
    }

    pub(super) fn enter(&self, phase: ReplicaPhase) {
        *self.phase.lock() = phase;
    }

    pub fn running(&self) -> Option<Arc<RunningReplica>> {
        match &*self.phase.lock() {
            ReplicaPhase::Running(running) => Some(running.clone()),
            _ => None,
        }
    }

    pub fn has_failed(&self) -> bool {
        matches!(*self.phase.lock(), ReplicaPhase::Failed(..))
    }

    /// Whether it is starting, and has yet to hear what its peers say.
    pub fn is_starting(&self) -> bool {
        let phase = self.phase.lock();
        matches!(*phase, ReplicaPhase::Loading | ReplicaPhase::Recovering { reason: None, .. })
    }

    /// Whether it has left the replica to another process of this node.
    pub fn is_making_way(&self) -> bool {
        matches!(&*self.phase.lock(), ReplicaPhase::Failed(why, _) if why.ends_with(HAS_TWIN))
    }

    pub async fn create(&self, create: CreateReplica) -> Result<ReplicaId, String> {
        let (reply, answer) = oneshot::channel();
        _ = self.requests.try_send(LifecycleRequest::Create(CreateRequest { create, reply }));
        answer.await.unwrap_or_else(|_| Err("it is busy".into()))
    }

    pub async fn stop(&self) {
        _ = self.requests.send(LifecycleRequest::Stop).await;
        self.requests.closed().await;
    }

    /// Tells a recovering replica to stop waiting for its peers. Returns false if it is not
    /// recovering.
    pub fn force_recover(&self) -> bool {
        match &mut *self.phase.lock() {
            ReplicaPhase::Recovering { is_forced, .. } => *is_forced = true,
            ReplicaPhase::Running(it) if it.is_behind() => it.is_forced.store(true, Relaxed),
            _ => return false,
        }
        true
    }

    /// Gives up the voter on `node`, and returns false if there is none or the shard has a leader.
    ///
    /// That voter is from now on taken to grant each of this replica's requests, and a leader removes it at
    /// once. So two of the other three are a quorum. Any two such quorums share a replica, and each shares one
    /// with every true majority of the four. So Raft is as safe as ever, if all give up the *same* voter.
    pub fn abandon(&self, node: NodeId) -> bool {
        let members = match &*self.phase.lock() {
            ReplicaPhase::Recovering { progress, .. } => progress.members.clone(),
            ReplicaPhase::Running(it) if it.silence().is_none_or(|it| it > QUORUM_TIMEOUT) => {
                it.metric(|it| it.membership_config.membership().clone())
            }
            _ => return false,
        };
        // The node may also have a learner, which was to take that voter's place.
        let mut there = members.nodes().filter(|(_, it)| it.node == node).map(|(&id, _)| id);
        let id = there.find(|&id| can_do_without(&members, id));
        *self.abandoned.lock() = id;
        id.is_some()
    }

    /// The voter that has been given up, for as long as it is a member.
    pub fn abandoned(&self) -> Option<ReplicaId> {
        let id = (*self.abandoned.lock())?;
        let is_safe = |it: &Metrics| can_do_without(it.membership_config.membership(), id);
        self.running()?.metric(is_safe).then_some(id)
    }

    /// Call this while another replica leads, which may have found a true quorum.
    pub(super) fn forget_abandoned(&self) {
        self.abandoned.lock().take();
    }

    /// Records why recovery is waiting. Returns whether an operator has forced it to go on.
    pub(super) fn note_wait(&self, new_reason: String) -> bool {
        let ReplicaPhase::Recovering { reason, is_forced, .. } = &mut *self.phase.lock() else {
            return false;
        };
        *reason = Some(new_reason);
        *is_forced
    }

    /// Where to reach the replica `id`. The address that its node last called from may be a twin's.
    pub fn address_of(&self, id: ReplicaId, member: &RaftMember) -> SocketAddr {
        self.claims.address(id, member.node).unwrap_or_else(|| self.peers.address(member))
    }

    pub fn heard_from(&self, member: &RaftMember) {
        self.peers.note(member.node, member.address);
        *self.last_caller.lock() = Some(member.clone());
        *self.muted_until.lock() = None;
    }

    /// The peer that called most recently. A replica whose membership is out of date can find its
    /// shard through it.
    pub fn last_caller(&self) -> Option<RaftMember> {
        self.last_caller.lock().clone()
    }

    /// Stops a leader from sending, until `deadline` or until it hears from a peer.
    pub(super) fn mute(&self, deadline: Instant) {
        *self.muted_until.lock() = Some(deadline);
    }

    /// See [`ReplicaStatus::has_spare_replica`].
    pub(super) fn has_spare_replica(&self, members: &Membership) -> bool {
        self.config.adds_fourth_replica && members.voter_ids().count() > 3
    }

    pub fn is_muted(&self) -> bool {
        self.muted_until.lock().is_some_and(|deadline| Instant::now() < deadline)
    }

    pub async fn disk_state(&self) -> DiskState {
        let phase = self.phase.lock().clone();
        match phase {
            ReplicaPhase::Loading => DiskState::Unknown,
            ReplicaPhase::Failed(_, disk_state) => disk_state,
            ReplicaPhase::Empty => DiskState::Nothing,
            ReplicaPhase::Damaged(_) => DiskState::Damaged,
            ReplicaPhase::Recovering { progress, .. } => DiskState::Replica(progress),
            ReplicaPhase::Running(it) => {
                it.progress().await.map_or(DiskState::Unknown, DiskState::Replica)
            }
        }
    }

    pub fn status(&self) -> Option<ReplicaStatus> {
        let phase = self.phase.lock().clone();
        let status = |role, members: &Membership, trouble| ReplicaStatus {
            shard: self.shard(),
            node: self.peers.me.node,
            role,
            term: 0,
            leader: None,
            members: describe(&self.peers, members, |_| None),
            members_as_of: None,
            is_changing_members: false,
            has_spare_replica: false,
            is_alone: false,
            trouble,
        };
        Some(match phase {
            ReplicaPhase::Empty => return None,
            ReplicaPhase::Loading => status(ReplicaRole::Recovering, &Membership::default(), None),
            ReplicaPhase::Damaged(why) | ReplicaPhase::Failed(why, _) => {
                status(ReplicaRole::Failed, &Membership::default(), Some(why))
            }
            ReplicaPhase::Recovering { progress, reason, .. } => ReplicaStatus {
                members_as_of: progress.last.map(position),
                ..status(ReplicaRole::Recovering, &progress.members, reason)
            },
            ReplicaPhase::Running(running) => {
                let (state, leader, members, applied) = running.metric(|it| {
                    (it.state, it.current_leader, it.membership_config.clone(), it.last_applied)
                });
                let role = match state {
                    _ if running.is_behind() => ReplicaRole::Recovering,
                    ServerState::Leader => ReplicaRole::Leader,
                    ServerState::Follower | ServerState::Candidate => ReplicaRole::Voter,
                    ServerState::Learner => ReplicaRole::Learner,
                    ServerState::Shutdown => ReplicaRole::Failed,
                };
                let leader = leader.and_then(|id| Some(self.peers.address(members.get_node(&id)?)));
                let is_committed = running.metric(|it| it.committed_membership_config == members);
                let is_joint = members.membership().get_joint_config().len() > 1;
                let is_changing_members =
                    role == ReplicaRole::Leader && (is_joint || !is_committed);
                let leads = role == ReplicaRole::Leader;
                let is_out_of_touch = running.silence().is_none_or(|it| it > QUORUM_TIMEOUT);
                let trouble = is_out_of_touch.then(|| match leads {
                    true => "most of the other replicas do not answer it".into(),
                    false => "it hears from no leader".into(),
                });
                let silence = |id| running.silence_of(id).filter(|_| leads);
                ReplicaStatus {
                    term: running.metric(|it| it.current_term),
                    leader,
                    members: describe(&self.peers, members.membership(), silence),
                    members_as_of: (*members.log_id()).max(applied).map(position),
                    is_changing_members,
                    has_spare_replica: self.has_spare_replica(members.membership()),
                    is_alone: is_out_of_touch && running.is_alone.load(Relaxed),
                    ..status(role, &Membership::default(), trouble)
                }
            }
        })
    }
}

fn position(entry: crate::raft::LogId) -> (u64, u64) {
    (entry.leader_id.term, entry.index)
}

/// Only with an even number of voters does half of them meet every majority.
fn can_do_without(members: &Membership, id: ReplicaId) -> bool {
    let mut sets = members.get_joint_config().iter().filter(|voters| voters.contains(&id));
    is_voter(members, id) && sets.all(|voters| may_be_silent(voters.len()) > 0)
}

fn describe(
    peers: &Peers,
    members: &Membership,
    silence: impl Fn(ReplicaId) -> Option<Duration>,
) -> Vec<MemberStatus> {
    let (old, new) = (members.get_joint_config().first(), members.get_joint_config().last());
    let is_old = |id: &ReplicaId| old.is_some_and(|voters| voters.contains(id));
    let is_new = |id: &ReplicaId| new.is_some_and(|voters| voters.contains(id));
    let describe = |(id, member): (&ReplicaId, &RaftMember)| MemberStatus {
        node: member.node,
        address: member.address,
        latest_address: peers.address(member),
        voter: is_voter(members, *id),
        is_joining: is_new(id) && !is_old(id),
        is_leaving: is_old(id) && !is_new(id),
        silence: silence(*id),
    };
    members.nodes().map(describe).collect()
}
