//! What anyone may ask about the cluster's nodes.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use kiln_net::{Access, Call, Lane};
use kiln_types::{NodeId, NodeInfo, NodeRef, ShardId};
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
    pub nodes: Vec<RosterEntry>,
    /// How many of the shard's tasks wait for a node.
    pub waiting: u64,
    /// How many tasks wait for each set of labels, for the sets that most tasks wait for.
    pub waiting_by_labels: Vec<(BTreeSet<String>, u64)>,
    /// What has happened in the shard since this leader began.
    pub counters: ShardCounters,
    /// The pools that operators have declared.
    pub pools: Vec<crate::pools::PoolView>,
    /// The term and index of the last entry that each forced recovery of the shard kept, oldest first.
    pub forcings: Vec<(u64, u64)>,
    /// The term and index of its latest commit.
    pub last_commit: (u64, u64),
    /// Where the cluster's relays listen. Only shard 0 says.
    pub relays: Vec<std::net::SocketAddr>,
}

impl RosterView {
    /// Removes ids from the nodes' problems before a user sees them. A problem may quote an error
    /// that names another user's object.
    pub fn redacted(mut self) -> Self {
        for problem in self.nodes.iter_mut().flat_map(|node| &mut node.problems) {
            *problem = without_ids(problem);
        }
        self
    }
}

/// Blanks each long run of hexadecimal digits: a hash, or the id of a job or a pack.
fn without_ids(text: &str) -> String {
    const MIN_ID_DIGITS: usize = 24;
    let is_separator = |c: char| !c.is_ascii_hexdigit();
    let blank = |run: &'_ str| match run.trim_end_matches(is_separator).len() {
        len @ MIN_ID_DIGITS.. => format!("...{}", &run[len..]),
        _ => run.into(),
    };
    text.split_inclusive(is_separator).map(blank).collect()
}

/// Counts for metrics. They start from zero with each leader.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ShardCounters {
    /// Attempts given to nodes.
    pub attempts_started: u64,
    /// Attempts taken from them: lost, cancelled or overtaken.
    pub attempts_fenced: u64,
    /// Tasks that have their outcome, whatever it is.
    pub tasks_ended: u64,
    /// Those of them that were a job's root.
    pub jobs_ended: u64,
}

/// A shard's view of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterEntry {
    /// What it says of itself.
    pub info: NodeInfo,
    /// What the ledger records, except that a node which cannot be dialled is silent.
    pub liveness: Liveness,
    /// Whether an operator is emptying it.
    pub draining: bool,
    /// Whether it has been down since a forced recovery, so that nothing waits for its rack.
    pub given_up: bool,
    /// Whether the leader keeps work from it. Its problems say why.
    pub quarantined: bool,
    /// Whether the ledger has it as up, and it has a session with this leader.
    pub connected: bool,
    /// Its release's wire version, if it has had a session with this leader.
    pub wire_version: Option<u16>,
    /// Its live attempts in this shard.
    pub running: u32,
    /// What it says is wrong with it, if it is connected.
    pub problems: Vec<String>,
}

impl RosterEntry {
    /// Whether the node is up, whether or not it is draining or quarantined.
    pub fn is_up(&self) -> bool {
        self.liveness == Liveness::Up
    }

    /// Whether it may be given a copy now, and the copies that it has count.
    pub fn is_keeping(&self) -> bool {
        self.is_up() && !self.draining && self.info.keeps_copies()
    }
}

/// What a shard believes of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Liveness {
    /// It has joined, and has not been suspected since.
    Up,
    /// It stopped answering. It may be paused or cut off.
    Silent,
    /// Its process is gone, and perhaps its disk too.
    Crashed,
}

/// Takes a node one step out of a shard's service, or back into it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainNode {
    /// The shard. Each keeps its own roster, so an operator tells them all.
    pub shard: ShardId,
    /// The node. One that has not joined the shard yet is draining when it does.
    pub node: NodeId,
    /// What to do.
    pub step: DrainStep,
    /// How many times the node has been drained or undrained, as far as the caller knows. If that has
    /// changed, neither is done, and the answer has the new count. So a late copy undoes nothing.
    pub version: u64,
}
shard_call!(DrainNode, "shard.drain", Operator, Result<(), u64>, |this, _| this.shard);

/// What a [`DrainNode`] does.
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

/// Asks which process listens at an address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identify;

impl Call for Identify {
    const METHOD: &'static str = "node.identify";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Operator;
    type Reply = NodeProcess;
}

/// Asks a node for what it says of itself when it opens a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNodeInfo;

impl Call for GetNodeInfo {
    const METHOD: &'static str = "node.info";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = NodeInfo;
}

/// The process that runs a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeProcess {
    /// The node.
    pub node: NodeRef,
    /// Its process's id.
    pub pid: u32,
    /// Its folder.
    pub dir: PathBuf,
}

/// Asks a node for the configuration that it runs with, as TOML.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetConfig;

impl Call for GetConfig {
    const METHOD: &'static str = "node.config";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Operator;
    type Reply = String;
}

/// Has a node ping some others. It replies with those that did not answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PingPeers(pub Vec<NodeRef>);

impl Call for PingPeers {
    const METHOD: &'static str = "node.ping_peers";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Operator;
    type Reply = Vec<NodeRef>;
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

/// Asks a replica how well it could lead its shard now, which takes a quarter of a second or more.
/// The reply is `None` if the node has no such replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TryReplica {
    /// The replica's shard.
    pub shard: ShardId,
    /// A few nodes, which are to send the replica a canary each.
    pub witnesses: Vec<std::net::SocketAddr>,
}

impl Call for TryReplica {
    const METHOD: &'static str = "shard.try_replica";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = Option<Trial>;
}

/// How a replica did in [`TryReplica`]. It does not depend on how much work the replica has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trial {
    /// How long one piece of a leader's work would wait for a processor and for the disk.
    pub delay: Duration,
    /// Whether most of the witnesses got through.
    pub is_reached: bool,
}

/// One node's counters, since its process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStats {
    /// Object data sent to other nodes.
    pub sent_bytes: u64,
    /// Chunks that it fetched before any task asked to read them.
    pub prefetched_bytes: u64,
    /// Those of them that no task has read.
    pub unread_bytes: u64,
    /// Durable copies on its disk.
    pub stored_bytes: u64,
    /// Cached chunks on its disk.
    pub cached_bytes: u64,
    /// What the records of tasks' observations take while they wait to be stored.
    pub unsaved_record_bytes: u64,
    /// The most slots that were ever held at once.
    pub peak_slots_held: u32,
    /// Processor time of the whole process, guests included.
    pub cpu: Duration,
}

/// Tells another shard's leader about users' demand and slow nodes. Each shard reports to shard 0,
/// which passes on the totals.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gossip {
    /// The sender's shard.
    pub from: ShardId,
    /// The receiver's.
    pub to: ShardId,
    /// The largest users.
    pub usage: Vec<UserDemand>,
    /// The nodes that are slow.
    pub slow: Vec<NodeId>,
}
shard_call!(Gossip, "shard.gossip", Node, (), |this, _| this.to);

/// One user's running and waiting tasks. Leaders exchange these, so that fair shares span all
/// shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserDemand {
    /// The user.
    pub user: Arc<str>,
    /// How many slots its tasks are using.
    pub slots: u64,
    /// Its tasks that want one.
    pub waiting: u64,
    /// Its jobs that have such tasks.
    pub jobs: u64,
    /// Those of them that have a low priority.
    pub low_jobs: u64,
}

#[test]
fn a_problem_is_shown_to_users_without_the_handles_in_it() {
    let handle =
        kiln_types::Handle { kind: kiln_types::ObjectKind::Blob, len_bytes: 9, hash: [0xab; 32] };
    let problem =
        format!("a fade of 12 é: {handle} is lost, as is {}", kiln_types::PackId([1; 16]));
    assert_eq!(without_ids(&problem), "a fade of 12 é: blob-...-9 is lost, as is ...");
}
