//! What a replica says of itself to people, and to callers that look for a leader.

use std::{net::SocketAddr, time::Duration};

use kiln_types::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::config::QUORUM_TIMEOUT;

pub(crate) const COMMITS_NOTHING: &str = "it commits nothing while most of its replicas are in";

/// One replica's view of its shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Which shard.
    pub shard: ShardId,
    /// The node that it is on.
    pub node: NodeId,
    /// What this replica is doing.
    pub role: ReplicaRole,
    /// How many forced recoveries the shard has had, as far as its log knows.
    pub generation: usize,
    /// Its Raft term, or zero if it is not running. A leader with a lower one has been replaced.
    pub term: u64,
    /// Who it believes leads.
    pub leader: Option<SocketAddr>,
    /// The shard's replicas, as far as it knows.
    pub members: Vec<MemberStatus>,
    /// The term and index of an entry of its log that is no older than that list. Of two lists
    /// of one generation, the one with the greater is the newer.
    pub members_as_of: Option<(u64, u64)>,
    /// Whether it leads a change of members that has not ended. Until it has, an election may
    /// need a majority of the old members too, of whom one is already gone.
    pub is_changing_members: bool,
    /// How few voters the shard would make do with for want of nodes, or zero if this one is not running.
    pub least_voter_count: usize,
    /// Whether it has lost touch with its shard, and no other replica answered its last probes.
    pub is_alone: bool,
    /// Why it is recovering, has failed or is out of touch, as a sentence.
    pub trouble: Option<String>,
}

impl ReplicaStatus {
    /// Why the shard should not lose another node now, as far as this replica knows.
    pub fn reason_to_wait(&self) -> Option<&str> {
        match self.role {
            _ if self.is_changing_members => Some("it is replacing another replica"),
            ReplicaRole::Leader | ReplicaRole::Voter => self.trouble.as_deref(),
            _ => Some(self.trouble.as_deref().unwrap_or("it is catching up")),
        }
    }

    /// Whether it leads, but commits nothing since one of several racks or machines has most of its voters.
    pub fn awaits_second_domain(&self) -> bool {
        self.trouble.as_ref().is_some_and(|it| it.starts_with(COMMITS_NOTHING))
    }

    /// Whether it has restarted, and has had no answer from a replica that it must hear from.
    pub fn awaits_answer(&self) -> bool {
        self.trouble.as_ref().is_some_and(|it| it.starts_with(crate::recovery::MUST_HEAR))
    }

    /// Whether it has restarted, and its peers are too few to vouch for it, since one has lost its replica.
    /// Unless later members turn up, the shard needs a forced recovery.
    pub fn misses_lost_replica(&self) -> bool {
        self.trouble.as_ref().is_some_and(|it| it.starts_with(crate::recovery::MISSES_LOST))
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
    /// It takes no part, since its node has moved or a later generation has begun. A forced recovery can use its log.
    Shelved,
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
    /// Whether a change of voters is under way that makes it one.
    pub is_joining: bool,
    /// Whether a change of voters is under way that removes it.
    pub is_leaving: bool,
    /// How long ago the last message that it answered was sent. Only a leader knows.
    pub silence: Option<Duration>,
}

impl MemberStatus {
    /// Whether it answers the leader that gave this status.
    pub fn is_in_touch(&self) -> bool {
        self.silence.is_some_and(|silence| silence < QUORUM_TIMEOUT)
    }
}
