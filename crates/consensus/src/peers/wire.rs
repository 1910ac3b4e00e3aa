//! The messages between replicas. Each Raft message names the replica that it is for, and any other
//! replica answers `None`.

use bytes::Bytes;
use kiln_net::{Access, Call, Lane, Stream};
use kiln_types::{NodeId, ShardId};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::raft::{BatchId, LogId, Membership, RaftMember, ReplicaId, SnapshotMeta, Types, Vote};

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
    ForceRecover => bool, "force_recover", Control, Operator;
    GetStatus => Vec<crate::ReplicaStatus>, "status", Control, Anyone;
    Locate => Vec<RaftMember>, "locate", Control, Node;
    GetRoom => Option<u64>, "room", Control, Node;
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

#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub envelope: RaftEnvelope,
    pub request: AppendEntriesRequest<Types>,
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
}

/// Asks a node what it holds of a shard. It is answered even by a replica that is recovering.
#[derive(Serialize, Deserialize)]
pub(crate) struct Probe {
    pub shard: ShardId,
    pub from: Option<(ReplicaId, RaftMember)>,
    /// Whether the sender is starting, and [claims](crate::replica::claims) its id for its address.
    pub is_claim: bool,
}

impl Probe {
    pub fn anonymous(shard: ShardId) -> Self {
        Self { shard, from: None, is_claim: false }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProbeReply {
    pub from: RaftMember,
    pub disk_state: DiskState,
    /// A confirmed leader says that the replica which asked is not a member, and never will be.
    pub is_removed: bool,
    /// Whether the node has ever known a leader of the shard, even if it holds no replica.
    pub knows_shard: bool,
    /// Whether its replica has stopped, as on a full disk, and is waiting to try again.
    pub has_failed: bool,
    /// The claims that it goes by.
    pub claims: crate::replica::claims::ClaimList,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DiskState {
    Nothing,
    Damaged,
    /// The node has not read its disk yet, or cannot.
    Unknown,
    Replica(ReplicaProgress),
}

impl ProbeReply {
    /// Whether this proves that the shard has been bootstrapped.
    pub fn shows_shard(&self) -> bool {
        self.knows_shard || self.disk_state.progress().is_some_and(|it| it.last.is_some())
    }
}

/// The state of a replica's vote, log and membership, as reported to a probe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaProgress {
    pub id: ReplicaId,
    /// Its shard's [`origin`](kiln_types::ShardIdentity::origin), unless its files are damaged.
    pub origin: Option<ReplicaId>,
    pub vote: Option<Vote>,
    /// The end of its log, fsynced or not.
    pub last: Option<LogId>,
    /// Its floor, if it has one that it has not reached.
    pub floor: Option<LogId>,
    /// The newest membership in its log.
    pub members: Membership,
    /// Whether it leads, or has just heard from a leader.
    pub led: bool,
}

impl ReplicaProgress {
    /// The latest term that it has heard of.
    pub fn term(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.leader_id.term)
    }
}

impl DiskState {
    pub fn progress(&self) -> Option<&ReplicaProgress> {
        match self {
            Self::Replica(progress) => Some(progress),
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
    /// Whether the sender takes the shard to be new.
    pub is_bootstrap: bool,
    /// The only undamaged replica that may be erased to make room, so that a delayed request does
    /// no harm.
    pub replaces: Option<ReplicaId>,
    pub contacts: Vec<RaftMember>,
    /// The leader's [claims](crate::replica::claims), its own included. They replace the host's.
    pub claims: crate::replica::claims::ClaimList,
}

/// Gives newly created replicas their first membership.
#[derive(Serialize, Deserialize)]
pub(crate) struct Initialize {
    pub envelope: RaftEnvelope,
    pub members: Membership,
}

/// Asks a node which of these members have called it from other addresses, and for those.
#[derive(Serialize, Deserialize)]
pub(crate) struct Locate(pub Vec<RaftMember>);

/// Asks a node how large a state its replica of a shard has room for.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetRoom(pub ShardId);

/// Asks a node about each of its replicas.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetStatus;

/// Tells a recovering replica to stop waiting for those that do not answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct ForceRecover {
    pub shard: ShardId,
    /// The node whose voter is to be given up, if only half of the voters are left.
    pub abandoned: Option<NodeId>,
}
