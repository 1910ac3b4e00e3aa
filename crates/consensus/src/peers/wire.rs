//! The messages between replicas. Each Raft message names the replica that it is for, and any other
//! replica answers `None`. Replicas of two releases would not apply one log alike, so they are deaf to each other.

use std::{collections::BTreeMap, net::SocketAddr};

use bytes::Bytes;
use kiln_net::{Access, Call, Lane, Stream};
use kiln_types::ShardId;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::{
    lineage::{Lineage, MembersNote},
    raft::{BatchId, LogId, Membership, RaftMember, ReplicaId, SnapshotMeta, Types, Vote},
    storage::{Commit, Outline},
};

macro_rules! calls {
    ($($request:ty => $reply:ty, $method:literal, $lane:ident, $access:ident;)*) => {
        $(impl Call for $request {
            const METHOD: &'static str = concat!("consensus.", $method);
            const LANE: Lane = Lane::$lane;
            const ACCESS: Access = Access::$access;
            type Reply = $reply;
        })*

        #[test]
        fn fuzz_consensus_wire() {
            let methods = [kiln_fuzz::stream::<Appends>(), $(kiln_fuzz::call::<$request>()),*];
            kiln_fuzz::wire("consensus_wire", &methods);
        }
    };
}

calls! {
    RequestVote => Option<VoteResponse<Types>>, "vote", Control, Node;
    Append => Option<Appended>, "heartbeat", Control, Node;
    TransferLeader => Option<TransferLeaderResponse<Types>>, "transfer_leader", Control, Node;
    SnapshotChunk => Option<()>, "snapshot_chunk", Bulk, Node;
    InstallSnapshot => Option<SnapshotResponse<Types>>, "install_snapshot", Control, Node;
    Probe => ProbeReply, "probe", Control, Operator;
    CreateReplica => Result<ReplicaId, String>, "create_replica", Control, Operator;
    Initialize => Result<(), String>, "initialize", Control, Operator;
    ForceRecover => Result<(), String>, "force_recover", Control, Operator;
    ForceReplica => Result<(), String>, "enter_generation", Control, Node;
    GetStatus => Vec<crate::ReplicaStatus>, "status", Control, Anyone;
    GetRoom => Option<u64>, "room", Control, Node;
    SendCanary => Result<(), kiln_net::NetError>, "send_canary", Control, Node;
    MakeWay => Option<TransferLeaderResponse<Types>>, "make_way", Control, Node;
}

/// A leader's appends to one replica, in order.
pub(crate) struct Appends;

impl Stream for Appends {
    const METHOD: &'static str = "consensus.appends";
    const ACCESS: Access = Access::Node;
    type Up = Append;
    type Down = Appended;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RaftEnvelope {
    pub shard: ShardId,
    /// The [key](Lineage::key) of the sender's generation.
    pub lineage: u64,
    pub to: ReplicaId,
    pub from: RaftMember,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestVote {
    pub envelope: RaftEnvelope,
    pub request: VoteRequest<Types>,
    pub pre_vote: bool,
}

/// Tells the target of a leadership transfer to campaign at once.
#[derive(Serialize, Deserialize)]
pub(crate) struct TransferLeader {
    pub envelope: RaftEnvelope,
    pub request: TransferLeaderRequest<Types>,
}

/// The same, from a leader that has found itself unfit.
#[derive(Serialize, Deserialize)]
pub(crate) struct MakeWay {
    pub envelope: RaftEnvelope,
    pub request: TransferLeaderRequest<Types>,
}

/// Asks a node to send a canary to this address, and to say how that went.
#[derive(Serialize, Deserialize)]
pub(crate) struct SendCanary(pub SocketAddr);

#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub envelope: RaftEnvelope,
    pub request: AppendEntriesRequest<Types>,
    /// Only the first append of a stream has it.
    pub outline: Option<Outline>,
}

/// [`AppendResult`], which has no encoding of its own.
#[derive(Serialize, Deserialize)]
pub(crate) enum Appended {
    Through(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Through(last),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Through(last) => Ok(last),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
            Appended::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
        }
    }
}

/// Tells one snapshot's pieces from another's: two replicas may encode the same state differently.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct SnapshotId {
    pub vote: Vote,
    pub covers: Option<LogId>,
    pub total_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub envelope: RaftEnvelope,
    pub snapshot_id: SnapshotId,
    pub offset: u64,
    pub data: Bytes,
}

/// Installs the snapshot whose pieces have all been sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct InstallSnapshot {
    pub envelope: RaftEnvelope,
    pub snapshot_id: SnapshotId,
    pub meta: SnapshotMeta,
    pub next_batch_id: BatchId,
    pub outline: Option<Outline>,
}

/// Asks a node what it holds of a shard. It is answered even by a replica that is recovering.
#[derive(Serialize, Deserialize)]
pub(crate) struct Probe {
    pub shard: ShardId,
    /// The replica that wants to know whether it has been removed.
    pub asker: Option<ReplicaId>,
    /// The sender, if that is a replica which may lead the node to the shard's present members.
    pub from: Option<RaftMember>,
    /// The asker's latest commit, which a leader must have before it says that the asker is removed.
    pub commit: Option<KnownCommit>,
}

/// An entry that has committed, in the generation with this [key](Lineage::key).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct KnownCommit {
    pub lineage: u64,
    pub entry: Commit,
}

impl Probe {
    pub fn anonymous(shard: ShardId) -> Self {
        Self { shard, asker: None, from: None, commit: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProbeReply {
    pub from: RaftMember,
    pub disk_state: DiskState,
    pub note: Option<MembersNote>,
    /// The members, from a confirmed leader which says that the asker is not one and never will be.
    pub removal: Option<MembersNote>,
    /// Whether the node has ever known a leader of the shard, even if it holds no replica.
    pub knows_shard: bool,
    /// Whether its replica has stopped, as on a full disk, and is waiting to try again.
    pub has_failed: bool,
    /// It differs for each process.
    pub nonce: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DiskState {
    Nothing,
    Damaged,
    /// The node has not read its disk yet, or cannot.
    Unknown,
    Replica(ReplicaProgress),
    /// A log that takes no part. To its peers it is as good as lost.
    Shelved(ReplicaProgress),
}

impl ProbeReply {
    /// Whether this proves that the shard has been bootstrapped.
    pub fn shows_shard(&self) -> bool {
        self.knows_shard
            || self.note.is_some()
            || self.disk_state.log().is_some_and(|it| it.last.is_some())
    }

    /// What the node has of the generation `lineage`.
    pub fn state_in(&self, lineage: &Lineage) -> DiskState {
        match self.disk_state.log() {
            _ if self.descendant_of(lineage).is_some() => DiskState::Unknown,
            Some(other) if other.lineage != *lineage => DiskState::Nothing,
            _ => self.disk_state.clone(),
        }
    }

    /// What the node knows of a generation that descends from `lineage`.
    pub fn descendant_of(&self, lineage: &Lineage) -> Option<MembersNote> {
        let noted = self.note.as_ref().filter(|it| it.lineage.descends_from(lineage)).cloned();
        noted.or_else(|| {
            let log = self.disk_state.log().filter(|it| it.lineage.descends_from(lineage))?;
            let (lineage, members) = (log.lineage.clone(), log.members.clone());
            Some(MembersNote { lineage, members, committed: None })
        })
    }
}

/// The state of a replica's vote, log and membership, as reported to a probe.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaProgress {
    pub id: ReplicaId,
    pub lineage: Lineage,
    /// How many replicas its shard was bootstrapped with.
    pub planned_count: usize,
    pub vote: Option<Vote>,
    /// The end of its log, fsynced or not.
    pub last: Option<LogId>,
    /// The latest entry that it knows to have committed.
    pub committed: Option<Commit>,
    /// The newest membership in its log.
    pub members: Membership,
    /// Whether it leads, or has just heard from a leader.
    pub led: bool,
    /// Whether it leads, a quorum has lately answered it, and no one rack has most of its voters.
    pub has_quorum: bool,
    /// Whether it has reached its floor since it started, which shows that its disk is not old.
    pub is_recovered: bool,
    /// Whether its log has lost a last write, which it may have acknowledged.
    pub has_gap: bool,
}

impl ReplicaProgress {
    /// The latest term that it has heard of.
    pub fn term(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.leader_id.term)
    }

    pub fn known_commit(&self) -> Option<KnownCommit> {
        Some(KnownCommit { lineage: self.lineage.key(), entry: self.committed? })
    }

    /// Whether its generation went on after `lineage` had left it behind. Every forcing since counts,
    /// as a later one may have given up what an earlier one kept.
    pub fn has_gone_on_after(&self, lineage: &Lineage) -> bool {
        let mut since = lineage.forcings.iter().skip(self.lineage.generation());
        lineage.continues(&self.lineage) && since.any(|it| self.last > it.kept)
    }

    /// Whether it is of `lineage`, or would be if an interrupted forcing had reached it.
    pub fn could_be_in(&self, lineage: &Lineage) -> bool {
        lineage.continues(&self.lineage) && !self.has_gone_on_after(lineage)
    }
}

impl DiskState {
    pub fn progress(&self) -> Option<&ReplicaProgress> {
        match self {
            Self::Replica(progress) => Some(progress),
            _ => None,
        }
    }

    /// As [`Self::progress`], but also of a shelved log.
    pub fn log(&self) -> Option<&ReplicaProgress> {
        match self {
            Self::Replica(progress) | Self::Shelved(progress) => Some(progress),
            _ => None,
        }
    }

    /// Whether the node is sure that it does not have the replica `id`.
    pub fn lacks(&self, id: ReplicaId) -> bool {
        !matches!(self, Self::Unknown) && self.progress().is_none_or(|progress| progress.id != id)
    }
}

/// Asks a node to start an empty replica, under a new id.
#[derive(Serialize, Deserialize)]
pub(crate) struct CreateReplica {
    pub shard: ShardId,
    pub shard_count: u16,
    /// `None` for a shard's first replica, whose own id becomes the origin.
    pub origin: Option<ReplicaId>,
    /// How many replicas the shard was bootstrapped with.
    pub planned_count: usize,
    /// The leader's generation and members. `None` if the sender takes the shard to be new.
    pub note: Option<MembersNote>,
    /// The only working replica of that generation that may be erased to make room, so that a delayed request does
    /// no harm.
    pub replaces: Option<ReplicaId>,
    pub contacts: Vec<RaftMember>,
}

/// Gives newly created replicas their first membership.
#[derive(Serialize, Deserialize)]
pub(crate) struct Initialize {
    pub envelope: RaftEnvelope,
    pub members: Membership,
}

/// Asks a node how large a state its replica of a shard has room for.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetRoom(pub ShardId);

/// Asks a node about each of its replicas.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetStatus;

/// Has a node take replicas into a new generation, so an operator needs to be let in by only one of them.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ForceRecover {
    pub generation: EnterGeneration,
    /// Where the longest log is.
    pub seed: SocketAddr,
    /// Where all of them are, in the order in which they are to stop.
    pub places: Vec<SocketAddr>,
}

/// What a forced recovery asks of each replica, in order.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum ForcingStep {
    /// To note the new generation, and so take no more part in its own.
    Stop,
    Enter,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ForceReplica(pub ForcingStep, pub EnterGeneration);

/// Takes a replica into a new generation, with the log that it has.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct EnterGeneration {
    pub shard: ShardId,
    /// The generation that the replica must be in, or [could be](ReplicaProgress::could_be_in).
    pub from: Lineage,
    pub lineage: Lineage,
    /// The term of the entry that names the voters. It is later than any that they have seen.
    pub term: u64,
    pub voters: BTreeMap<ReplicaId, RaftMember>,
}

impl EnterGeneration {
    /// The end of the log that the new generation starts from.
    pub fn kept(&self) -> Option<LogId> {
        self.lineage.forcings.last()?.kept
    }

    /// Fails unless the replica is still as the operator found it.
    pub fn check(&self, replica: Option<&ReplicaProgress>) -> Result<(), String> {
        let fits = |it: &ReplicaProgress| {
            it.could_be_in(&self.from)
                && self.lineage.descends_from(&self.from)
                && self.voters.contains_key(&it.id)
                && it.last <= self.kept()
                && !it.has_quorum
        };
        replica.is_some_and(fits).then_some(()).ok_or("its replica has changed; try again".into())
    }
}
