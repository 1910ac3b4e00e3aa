//! The messages. Raft's own name the replica that they are for, and get `None` from any other.

use bytes::Bytes;
use kiln_net::{Access, Call, Lane, Stream};
use kiln_types::ShardId;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::raft::{LogId, Member, Membership, Place, ReplicaId, SnapshotMeta, Types, Vote};

macro_rules! calls {
    ($($request:ty => $reply:ty, $method:literal, $lane:ident, $access:ident;)*) => {
        $(impl Call for $request {
            const METHOD: &'static str = concat!("consensus.", $method);
            const LANE: Lane = Lane::$lane;
            const ACCESS: Access = Access::$access;
            type Reply = $reply;
        })*

        #[test]
        fn no_bytes_from_a_peer_upset_the_decoder_of_a_call() {
            $(kiln_fuzz::call::<$request>();)*
        }
    };
}

calls! {
    Ballot => Option<VoteResponse<Types>>, "vote", Control, Node;
    Append => Option<Appended>, "heartbeat", Control, Node;
    Succession => Option<TransferLeaderResponse<Types>>, "succession", Control, Node;
    Piece => Option<()>, "piece", Bulk, Node;
    Install => Option<SnapshotResponse<Types>>, "install", Control, Node;
    Probe => Report, "probe", Control, Operator;
    Host => Result<ReplicaId, String>, "host", Control, Operator;
    Initialize => Result<(), String>, "initialize", Control, Operator;
    Vouch => bool, "vouch", Control, Operator;
    GetStatus => Vec<crate::ReplicaStatus>, "status", Control, Anyone;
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
pub(crate) struct Envelope {
    pub shard: ShardId,
    pub to: ReplicaId,
    pub from: Member,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub envelope: Envelope,
    pub request: VoteRequest<Types>,
    pub pre_vote: bool,
}

/// A leader names its heir, who campaigns at once.
#[derive(Serialize, Deserialize)]
pub(crate) struct Succession {
    pub envelope: Envelope,
    pub request: TransferLeaderRequest<Types>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub envelope: Envelope,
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
pub(crate) struct Transfer {
    pub vote: Vote,
    pub covers: Option<LogId>,
    pub total_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    pub envelope: Envelope,
    pub transfer: Transfer,
    pub offset: u64,
    pub data: Bytes,
}

/// Installs the snapshot whose pieces have all been sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct Install {
    pub envelope: Envelope,
    pub transfer: Transfer,
    pub meta: SnapshotMeta,
    pub due: Place,
}

/// Asks a node what it holds of a shard. It is answered even by a replica that is recovering.
#[derive(Serialize, Deserialize)]
pub(crate) struct Probe {
    pub shard: ShardId,
    pub from: Option<(ReplicaId, Member)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub from: Member,
    pub holding: Holding,
    /// A confirmed leader says that the replica which asked is not a member, and never will be.
    pub dismissed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Holding {
    Nothing,
    Damaged,
    /// The node has not read its disk yet, or cannot.
    Unknown,
    Replica(Standing),
}

/// How far a replica has got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub id: ReplicaId,
    pub vote: Option<Vote>,
    /// The end of its log, fsynced or not.
    pub last: Option<LogId>,
    /// Its floor, if it has one that it has not reached.
    pub floor: Option<LogId>,
    /// The newest membership in its log.
    pub members: Membership,
    /// It leads, or has just heard from a leader.
    pub led: bool,
}

impl Standing {
    /// The latest term that it has heard of.
    pub fn term(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.leader_id.term)
    }
}

impl Holding {
    pub fn standing(&self) -> Option<&Standing> {
        match self {
            Self::Replica(standing) => Some(standing),
            _ => None,
        }
    }

    /// Whether the node is sure that it does not have the replica `id`.
    pub fn lacks(&self, id: ReplicaId) -> bool {
        !matches!(self, Self::Unknown) && self.standing().is_none_or(|standing| standing.id != id)
    }
}

/// Asks a node to start an empty replica, under a new id.
#[derive(Serialize, Deserialize)]
pub(crate) struct Host {
    pub shard: ShardId,
    /// The only sound replica that may be erased to make room, so that a late request does no harm.
    pub replaces: Option<ReplicaId>,
    pub contacts: Vec<Member>,
}

/// Makes empty replicas into a shard.
#[derive(Serialize, Deserialize)]
pub(crate) struct Initialize {
    pub envelope: Envelope,
    pub members: Membership,
}

/// Asks a node about each of its replicas.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetStatus;

/// Tells a recovering replica to stop waiting for those that do not answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Vouch {
    pub shard: ShardId,
}

#[test]
fn no_bytes_from_a_peer_upset_the_decoder_of_appends() {
    kiln_fuzz::stream::<Appends>();
}
