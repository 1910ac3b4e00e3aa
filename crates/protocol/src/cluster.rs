//! What anyone may ask about the cluster's nodes.

use std::time::Duration;

use kiln_ledger::Health;
use kiln_net::{Access, Call, Lane};
use kiln_placement::Usage;
use kiln_types::{NodeId, NodeInfo, ShardId};
use serde::{Deserialize, Serialize};

/// Lists the nodes that a shard knows. Shard 0's list is the cluster's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRoster {
    /// The shard to ask.
    pub shard: ShardId,
}
shard_call!(GetRoster, "shard.roster", Anyone, RosterView, |this, _| this.shard);

/// A shard's view of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterView {
    /// The node that leads the shard.
    pub leader: NodeId,
    /// Every node that has ever joined.
    pub nodes: Vec<NodeStatus>,
    /// How many of the shard's tasks wait for a node.
    pub waiting: u64,
}

/// A shard's view of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// What it says of itself.
    pub info: NodeInfo,
    /// What the ledger records.
    pub health: Health,
    /// Whether it is up and has a session with this leader, and so can be given work now.
    pub connected: bool,
    /// Its live attempts in this shard.
    pub running: u32,
}

/// Asks one node for its counters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNodeStats {
    /// Whether to start [`NodeStats::peak_slots_held`] again from the present.
    pub reset_peak: bool,
}

impl Call for GetNodeStats {
    const METHOD: &'static str = "node.stats";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Operator;
    type Reply = NodeStats;
}

/// One node's counters, since its process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStats {
    /// Object data sent to other nodes.
    pub sent_bytes: u64,
    /// Durable copies on its disk.
    pub stored_bytes: u64,
    /// Cached chunks on its disk.
    pub cached_bytes: u64,
    /// The most slots that were ever held at once.
    pub peak_slots_held: u32,
    /// Processor time of the whole process, guests included.
    pub cpu: Duration,
}

/// One leader tells another what its users have and want, so that fair shares span shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShareUsage {
    /// The sender's shard.
    pub from: ShardId,
    /// The receiver's.
    pub to: ShardId,
    /// The sender's largest users.
    pub usage: Vec<Usage>,
}
shard_call!(ShareUsage, "shard.usage", Node, (), |this, _| this.to);
