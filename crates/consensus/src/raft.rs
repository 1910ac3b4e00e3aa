//! The types that openraft is instantiated with.

use std::{fmt, net::SocketAddr};

use bytes::Bytes;
use kiln_types::{NodeId, NodeInfo};
use openraft::{
    EntryPayload,
    impls::{TokioRuntime, leader_id_std::LeaderId},
    type_config::alias,
};
use openraft_rt::deterministic_rng::DeterministicRng;
use serde::{Deserialize, Serialize};

/// Identifies one replica for as long as it exists. A node that loses its replica is given another,
/// under a new id.
pub(crate) type ReplicaId = u64;

/// Where a replica is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RaftMember {
    pub node: NodeId,
    pub address: SocketAddr,
    pub machine: String,
}

impl From<&NodeInfo> for RaftMember {
    fn from(info: &NodeInfo) -> Self {
        Self { node: info.node.id, address: info.node.address, machine: info.machine.clone() }
    }
}

/// What a log entry holds, besides Raft's own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Proposal {
    /// [`Self::Begin`], as it was before format 14.
    EarlierBegin,
    /// An encoded list of commands. They are applied only if `batch_id` is the next in sequence.
    Batch { batch_id: BatchId, commands: Bytes },
    /// Starts a leadership, which is numbered by this entry's index. `nonce` differs for each process.
    Begin { nonce: u64 },
}

/// Identifies a batch by its leadership and its position in that leadership's sequence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BatchId {
    pub leadership_id: u64,
    pub sequence: u64,
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::EarlierBegin | Self::Begin { .. } => f.write_str("begin"),
            Self::Batch { batch_id, commands } => {
                write!(f, "{batch_id:?}, {} bytes", commands.len())
            }
        }
    }
}

/// Draws election timeouts from a seed, so that a simulation replays. Whatever makes openraft
/// spawn a task must run inside [`Runtime::scope`].
pub(crate) type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Proposal,
        R = (),
        NodeId = ReplicaId,
        Node = RaftMember,
        LeaderId = LeaderId<u64, ReplicaId>,
        AsyncRuntime = Runtime,
);

pub(crate) type RaftEntry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Membership = openraft::Membership<ReplicaId, RaftMember>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;

/// Whether the replica `id` counts towards a majority of `members`.
pub(crate) fn is_voter(members: &Membership, id: ReplicaId) -> bool {
    members.voter_ids().any(|voter| voter == id)
}

/// Roughly what `entry` takes in memory.
pub(crate) fn entry_bytes(entry: &RaftEntry) -> usize {
    size_of::<RaftEntry>()
        + match &entry.payload {
            EntryPayload::Normal(Proposal::Batch { commands, .. }) => commands.len(),
            _ => 0,
        }
}

/// Voters 1, 2 and 3, and learners up to `count`. Each is on the node whose id is its own.
#[cfg(test)]
pub(crate) fn members_for_tests(count: ReplicaId) -> Membership {
    let address = ([10, 0, 0, 1], 7000).into();
    let member = |id: ReplicaId| {
        (id, RaftMember { node: NodeId(id.to_le_bytes()), address, machine: String::new() })
    };
    let nodes: std::collections::BTreeMap<_, _> = (1..=count).map(member).collect();
    Membership::new(vec![[1, 2, 3].into()], nodes).unwrap()
}
