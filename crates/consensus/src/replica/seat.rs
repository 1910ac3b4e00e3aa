//! A node's place for its one replica of one shard, as callers see it.

use std::sync::Arc;

use kiln_types::ShardId;
use openraft::ServerState;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use super::Running;
use crate::{
    Config, MemberStatus, ReplicaRole, ReplicaStatus,
    peers::{
        Peers,
        wire::{Holding, Host, Standing},
    },
    raft::{Member, Membership, ReplicaId, is_voter},
    storage::Files,
};

pub(crate) struct Seat {
    pub files: Files,
    pub peers: Arc<Peers>,
    pub config: Config,
    requests: mpsc::Sender<Request>,
    phase: Mutex<Phase>,
    last_caller: Mutex<Option<Member>>,
    muted_until: Mutex<Option<Instant>>,
}

pub(crate) enum Request {
    Host(HostRequest),
    Stop,
}

pub(crate) struct HostRequest {
    pub host: Host,
    pub reply: oneshot::Sender<Result<ReplicaId, String>>,
}

#[derive(Clone)]
pub(super) enum Phase {
    Loading,
    Vacant,
    Damaged(String),
    /// It will try again. Meanwhile it says what it can, so that its peers need not wait for it.
    Failed(String, Holding),
    Recovering {
        standing: Standing,
        doubt: Option<String>,
        vouched: bool,
    },
    Running(Arc<Running>),
}

impl Seat {
    pub fn new(
        files: Files,
        peers: Arc<Peers>,
        config: Config,
    ) -> (Arc<Self>, mpsc::Receiver<Request>) {
        let (requests, receiver) = mpsc::channel(4);
        let (last_caller, muted_until) = Default::default();
        let phase = Mutex::new(Phase::Loading);
        (
            Arc::new(Self { files, peers, config, requests, phase, last_caller, muted_until }),
            receiver,
        )
    }

    pub fn shard(&self) -> ShardId {
        self.files.shard
    }

    pub(super) fn enter(&self, phase: Phase) {
        *self.phase.lock() = phase;
    }

    pub fn running(&self) -> Option<Arc<Running>> {
        match &*self.phase.lock() {
            Phase::Running(running) => Some(running.clone()),
            _ => None,
        }
    }

    pub async fn host(&self, host: Host) -> Result<ReplicaId, String> {
        let (reply, answer) = oneshot::channel();
        _ = self.requests.try_send(Request::Host(HostRequest { host, reply }));
        answer.await.unwrap_or_else(|_| Err("it is busy".into()))
    }

    pub async fn stop(&self) {
        _ = self.requests.send(Request::Stop).await;
        self.requests.closed().await;
    }

    /// Returns whether there was a recovering replica to vouch for.
    pub fn vouch(&self) -> bool {
        let Phase::Recovering { vouched, .. } = &mut *self.phase.lock() else { return false };
        *vouched = true;
        true
    }

    /// Records why recovery is waiting. Returns whether an operator has said not to.
    pub(super) fn doubt(&self, reason: String) -> bool {
        let Phase::Recovering { doubt, vouched, .. } = &mut *self.phase.lock() else {
            return false;
        };
        *doubt = Some(reason);
        *vouched
    }

    pub fn heard_from(&self, member: &Member) {
        self.peers.note(member.node, member.address);
        *self.last_caller.lock() = Some(member.clone());
        *self.muted_until.lock() = None;
    }

    /// A lead for a replica whose own list of members is out of date.
    pub fn last_caller(&self) -> Option<Member> {
        self.last_caller.lock().clone()
    }

    /// Stops a leader from sending, until `deadline` or until it hears from a peer.
    pub(super) fn mute(&self, deadline: Instant) {
        *self.muted_until.lock() = Some(deadline);
    }

    pub fn is_muted(&self) -> bool {
        self.muted_until.lock().is_some_and(|deadline| Instant::now() < deadline)
    }

    pub async fn holding(&self) -> Holding {
        let phase = self.phase.lock().clone();
        match phase {
            Phase::Loading => Holding::Unknown,
            Phase::Failed(_, holding) => holding,
            Phase::Vacant => Holding::Nothing,
            Phase::Damaged(_) => Holding::Damaged,
            Phase::Recovering { standing, .. } => Holding::Replica(standing),
            Phase::Running(it) => it.standing().await.map_or(Holding::Unknown, Holding::Replica),
        }
    }

    pub fn status(&self) -> Option<ReplicaStatus> {
        let phase = self.phase.lock().clone();
        let status = |role, members: &Membership, trouble| ReplicaStatus {
            shard: self.shard(),
            role,
            leader: None,
            members: describe(members),
            trouble,
        };
        Some(match phase {
            Phase::Vacant => return None,
            Phase::Loading => status(ReplicaRole::Recovering, &Membership::default(), None),
            Phase::Damaged(why) | Phase::Failed(why, _) => {
                status(ReplicaRole::Failed, &Membership::default(), Some(why))
            }
            Phase::Recovering { standing, doubt, .. } => {
                status(ReplicaRole::Recovering, &standing.members, doubt)
            }
            Phase::Running(running) => {
                let (state, leader, members) = running
                    .metric(|it| (it.state, it.current_leader, it.membership_config.clone()));
                let role = match state {
                    _ if running.is_behind() => ReplicaRole::Recovering,
                    ServerState::Leader => ReplicaRole::Leader,
                    ServerState::Follower | ServerState::Candidate => ReplicaRole::Voter,
                    ServerState::Learner => ReplicaRole::Learner,
                    ServerState::Shutdown => ReplicaRole::Failed,
                };
                let leader = leader.and_then(|id| Some(self.peers.address(members.get_node(&id)?)));
                ReplicaStatus { leader, ..status(role, members.membership(), None) }
            }
        })
    }
}

fn describe(members: &Membership) -> Vec<MemberStatus> {
    let describe = |(id, member): (&ReplicaId, &Member)| MemberStatus {
        node: member.node,
        address: member.address,
        voter: is_voter(members, *id),
    };
    members.nodes().map(describe).collect()
}
