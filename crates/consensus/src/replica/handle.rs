//! The handle through which the rest of the crate reaches a node's replica of one shard. It
//! outlives the replica's restarts and replacements.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kiln_types::ShardId;
use openraft::ServerState;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::Instant,
};

use super::RunningReplica;
use crate::{
    ConsensusConfig, MemberStatus, ReplicaRole, ReplicaStatus,
    config::QUORUM_TIMEOUT,
    lineage::{Lineage, MembersNote},
    peers::{
        Peers,
        wire::{CreateReplica, DiskState, ForceReplica, ProbeReply, ReplicaProgress},
    },
    raft::{Membership, RaftMember, ReplicaId, is_voter},
    recovery::lending::Loan,
    status::COMMITS_NOTHING,
    storage::ReplicaFiles,
};

pub(crate) struct ReplicaHandle {
    pub files: ReplicaFiles,
    pub peers: Arc<Peers>,
    pub config: ConsensusConfig,
    note: watch::Sender<Option<MembersNote>>,
    requests: mpsc::Sender<LifecycleRequest>,
    phase: Mutex<ReplicaPhase>,
    last_caller: Mutex<Option<RaftMember>>,
    muted_until: Mutex<Option<Instant>>,
}

pub(crate) enum LifecycleRequest {
    Create(CreateReplica, Reply<ReplicaId>),
    Force(ForceReplica, Reply<()>),
    /// For the replica with this id and lineage.
    Borrow(ReplicaId, Lineage, Loan),
    Stop,
}

pub(super) type Reply<T> = oneshot::Sender<Result<T, String>>;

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
    },
    /// See [`DiskState::Shelved`]. It has the reason.
    Shelved(String, ReplicaProgress),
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
            note: watch::Sender::default(),
            requests,
            phase: Mutex::new(ReplicaPhase::Loading),
            last_caller: Mutex::default(),
            muted_until: Mutex::default(),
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

    pub fn note(&self) -> Option<MembersNote> {
        self.note.borrow().clone()
    }

    /// Takes `new` as the node's note, unless that covers it. The lifecycle saves it.
    pub(super) fn take_note(&self, new: MembersNote) {
        self.note.send_if_modified(|note| {
            let is_news = note.as_ref().is_none_or(|it| !it.covers(&new));
            is_news.then(|| *note = Some(new)).is_some()
        });
    }

    /// Takes note of any generation in `reply` that descends from `lineage`, which stops its replica.
    pub fn look_for_descendant(&self, reply: &ProbeReply, lineage: &Lineage) {
        reply.descendant_of(lineage).into_iter().for_each(|note| self.take_note(note));
    }

    /// Whether the node knows of a generation that descends from `lineage`.
    pub(super) fn is_superseded(&self, lineage: &Lineage) -> bool {
        self.note.borrow().as_ref().is_some_and(|it| it.lineage.descends_from(lineage))
    }

    pub(super) async fn until_superseded(&self, lineage: &Lineage) {
        let mut changes = self.note.subscribe();
        while !self.is_superseded(lineage) && changes.changed().await.is_ok() {}
    }

    pub async fn create(&self, create: CreateReplica) -> Result<ReplicaId, String> {
        self.request(|reply| LifecycleRequest::Create(create, reply)).await
    }

    pub async fn force(&self, force: ForceReplica) -> Result<(), String> {
        self.request(|reply| LifecycleRequest::Force(force, reply)).await
    }

    pub fn borrow(&self, by: &RunningReplica, loan: Loan) {
        _ = self.requests.try_send(LifecycleRequest::Borrow(by.id(), by.lineage.clone(), loan));
    }

    async fn request<T>(
        &self,
        make: impl FnOnce(Reply<T>) -> LifecycleRequest,
    ) -> Result<T, String> {
        let (reply, answer) = oneshot::channel();
        _ = self.requests.try_send(make(reply));
        answer.await.unwrap_or_else(|_| Err("it is busy".into()))
    }

    pub async fn stop(&self) {
        _ = self.requests.send(LifecycleRequest::Stop).await;
        self.requests.closed().await;
    }

    /// Records why recovery is waiting.
    pub(super) fn note_wait(&self, new_reason: String) {
        if let ReplicaPhase::Recovering { reason, .. } = &mut *self.phase.lock() {
            *reason = Some(new_reason);
        }
    }

    pub fn heard_from(&self, member: &RaftMember) {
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
            ReplicaPhase::Shelved(_, progress) => DiskState::Shelved(progress),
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
            generation: 0,
            term: 0,
            leader: None,
            members: describe(members, |_| None),
            members_as_of: None,
            is_changing_members: false,
            least_voter_count: 0,
            is_alone: false,
            trouble,
        };
        let stopped = |role, progress: ReplicaProgress, trouble| ReplicaStatus {
            generation: progress.lineage.generation(),
            members_as_of: progress.last.map(position),
            ..status(role, &progress.members, trouble)
        };
        Some(match phase {
            ReplicaPhase::Empty => return None,
            ReplicaPhase::Loading => status(ReplicaRole::Recovering, &Membership::default(), None),
            ReplicaPhase::Damaged(why) | ReplicaPhase::Failed(why, _) => {
                status(ReplicaRole::Failed, &Membership::default(), Some(why))
            }
            ReplicaPhase::Recovering { progress, reason } => {
                stopped(ReplicaRole::Recovering, progress, reason)
            }
            ReplicaPhase::Shelved(why, progress) => {
                stopped(ReplicaRole::Shelved, progress, Some(why))
            }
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
                let leader = leader.and_then(|id| Some(members.get_node(&id)?.address));
                let is_committed = running.metric(|it| it.committed_membership_config == members);
                let is_joint = members.membership().get_joint_config().len() > 1;
                let has_learner = members.membership().non_write_voter_ids().next().is_some();
                let is_changing_members =
                    role == ReplicaRole::Leader && (is_joint || has_learner || !is_committed);
                let leads = role == ReplicaRole::Leader;
                let is_out_of_touch = running.silence().is_none_or(|it| it > QUORUM_TIMEOUT);
                let trouble = trouble_of(&running, leads, is_out_of_touch);
                let silence = |id| running.silence_of(id).filter(|_| leads);
                ReplicaStatus {
                    generation: running.lineage.generation(),
                    term: running.metric(|it| it.current_term),
                    leader,
                    members: describe(members.membership(), silence),
                    members_as_of: (*members.log_id()).max(applied).map(position),
                    is_changing_members,
                    least_voter_count: running.size_range(&self.config).least,
                    is_alone: is_out_of_touch && running.is_alone.load(Relaxed),
                    ..status(role, &Membership::default(), trouble)
                }
            }
        })
    }
}

fn trouble_of(running: &RunningReplica, leads: bool, is_out_of_touch: bool) -> Option<String> {
    match (is_out_of_touch, leads) {
        (true, true) => Some("most of the other replicas do not answer it".into()),
        (true, false) => Some("it hears from no leader".into()),
        (false, _) => {
            running.majority_holder.lock().as_ref().map(|it| format!("{COMMITS_NOTHING} {it}"))
        }
    }
}

fn position(entry: crate::raft::LogId) -> (u64, u64) {
    (entry.leader_id.term, entry.index)
}

fn describe(
    members: &Membership,
    silence: impl Fn(ReplicaId) -> Option<Duration>,
) -> Vec<MemberStatus> {
    let (old, new) = (members.get_joint_config().first(), members.get_joint_config().last());
    let is_old = |id: &ReplicaId| old.is_some_and(|voters| voters.contains(id));
    let is_new = |id: &ReplicaId| new.is_some_and(|voters| voters.contains(id));
    let describe = |(id, member): (&ReplicaId, &RaftMember)| MemberStatus {
        node: member.node,
        address: member.address,
        voter: is_voter(members, *id),
        is_joining: is_new(id) && !is_old(id),
        is_leaving: is_old(id) && !is_new(id),
        silence: silence(*id),
    };
    members.nodes().map(describe).collect()
}
