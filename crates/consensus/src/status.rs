//! What a replica says of itself to people, and to callers that look for a leader.

use std::net::SocketAddr;

use kiln_types::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

/// One replica's view of its shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Which shard.
    pub shard: ShardId,
    /// What this replica is doing.
    pub role: ReplicaRole,
    /// Who it believes leads.
    pub leader: Option<SocketAddr>,
    /// The shard's replicas, as far as it knows.
    pub members: Vec<MemberStatus>,
    /// Why it is recovering or has failed, as a sentence.
    pub trouble: Option<String>,
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    /// It leads.
    Leader,
    /// It follows, and may vote and campaign.
    Voter,
    /// It is being filled, to replace another.
    Learner,
    /// It has restarted, and cannot yet be sure that it holds all that it once acknowledged.
    Recovering,
    /// Its disk is damaged, full or failing.
    Failed,
}

/// One of a shard's replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// The node that hosts it.
    pub node: NodeId,
    /// Where the log says that node listens.
    pub address: SocketAddr,
    /// Whether it counts towards a majority.
    pub voter: bool,
}
