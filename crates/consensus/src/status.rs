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
    /// Whether it leads a change of members that has not committed. Until it has, an election may
    /// need a majority of the old members too, of whom one is already gone.
    pub is_changing_members: bool,
    /// Why it is recovering or has failed, as a sentence.
    pub trouble: Option<String>,
}

impl ReplicaStatus {
    /// Why the shard should not lose another node now, as far as this replica knows.
    pub fn reason_to_wait(&self) -> Option<&str> {
        match self.role {
            _ if self.is_changing_members => Some("it is replacing another replica"),
            ReplicaRole::Leader | ReplicaRole::Voter => None,
            _ => Some(self.trouble.as_deref().unwrap_or("it is catching up")),
        }
    }
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    /// It leads.
    Leader,
    /// It follows, and may vote and campaign.
    Voter,
    /// It is catching up, in order to replace another replica.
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
