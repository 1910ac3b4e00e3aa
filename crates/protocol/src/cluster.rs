//! What anyone may ask about the cluster's nodes.

use std::{collections::BTreeSet, time::Duration};

use kiln_ledger::{Effect, Health};
use kiln_net::{Access, Call, Lane};
use kiln_placement::{Run, Usage};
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
    /// Every node that has joined, and has not been removed.
    pub nodes: Vec<NodeStatus>,
    /// How many of the shard's tasks wait for a node.
    pub waiting: u64,
    /// The same, for the sets of labels that most tasks wait for.
    pub waiting_by_labels: Vec<(BTreeSet<String>, u64)>,
    /// What has happened in the shard since this leader began.
    pub tally: Tally,
}

/// Counts for metrics. They start from zero with each leader.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Attempts given to nodes.
    pub attempts_started: u64,
    /// Attempts taken from them: lost, cancelled or overtaken.
    pub attempts_fenced: u64,
    /// Tasks that have their outcome, whatever it is.
    pub tasks_ended: u64,
    /// Those of them that were a job's root.
    pub jobs_ended: u64,
}

impl Tally {
    /// Counts one of the ledger's effects.
    pub fn count(&mut self, effect: &Effect) {
        match effect {
            Effect::Assigned { .. } => self.attempts_started += 1,
            Effect::Fenced { .. } => self.attempts_fenced += 1,
            Effect::Ended(task) => {
                self.tasks_ended += 1;
                self.jobs_ended += u64::from(task.is_root());
            }
            _ => {}
        }
    }
}

/// A shard's view of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// What it says of itself.
    pub info: NodeInfo,
    /// What the ledger records.
    pub health: Health,
    /// Whether an operator is emptying it.
    pub draining: bool,
    /// Whether it is up and has a session with this leader.
    pub connected: bool,
    /// Its live attempts in this shard.
    pub running: u32,
}

/// Takes a node one step out of a shard's service, or back into it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Drain {
    /// The shard. Each keeps its own roster, so an operator tells them all.
    pub shard: ShardId,
    /// The node. One that the shard does not know is left alone.
    pub node: NodeId,
    /// What to do.
    pub step: DrainStep,
}
shard_call!(Drain, "shard.drain", Operator, (), |this, _| this.shard);

/// What a [`Drain`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DrainStep {
    /// Gives it nothing more, and starts to move its copies and its replica.
    Begin,
    /// Starts its attempts again elsewhere.
    Evict,
    /// Puts it back in service.
    Undo,
    /// Takes it off the roster and out of the catalog, provided that it is down.
    Forget,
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

/// One leader tells another what placement needs to know across shards. Shard 0 speaks for all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShareNews {
    /// The sender's shard.
    pub from: ShardId,
    /// The receiver's.
    pub to: ShardId,
    /// The largest users.
    pub usage: Vec<Usage>,
    /// The tasks that have finished since the last call.
    pub runs: Vec<Run>,
    /// The nodes that are slow.
    pub slow: Vec<NodeId>,
}
shard_call!(ShareNews, "shard.news", Node, (), |this, _| this.to);
