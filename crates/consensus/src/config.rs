//! What can be tuned, and the timing that cannot. `journal/consensus.md` explains the figures.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use kiln_types::NodeId;

/// How a node's replicas behave.
#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    /// Nodes to ask when a replica's peers are not where its log says, as after they have all moved.
    pub contacts: Vec<SocketAddr>,
    /// How many shards this node takes the cluster to have. It runs no replica of a shard that was
    /// bootstrapped with another number.
    pub shard_count: u16,
    /// Whether each write to a log takes a second fsync, so that damage to it after a power loss is
    /// noticed. Only a replica that has no other to catch up from needs that.
    pub syncs_seals: bool,
    /// Whether a shard of three replicas takes a fourth while a fourth machine is in service, and
    /// gives that up when none is. A shard of four can restart without one, and one of three cannot.
    pub adds_fourth_replica: bool,
    /// The only nodes that a leader gives replicas to. If it is empty, any node will do.
    pub replica_nodes: BTreeSet<NodeId>,
    /// Whether this node may vanish at any moment, and so refuses every replica.
    pub is_transient: bool,
    /// How long a replica may be silent before its leader replaces it. One whose node says that it
    /// is gone is replaced at once.
    pub replace_after: Duration,
    /// A snapshot is taken when the log has grown by this much, or by about the size of the last
    /// snapshot if that is more. The log since the last snapshot is also held in memory.
    pub snapshot_after_bytes: u64,
}

impl Default for ConsensusConfig {
    fn default() -> Self {
        Self {
            contacts: Vec::new(),
            shard_count: 1,
            syncs_seals: false,
            adds_fourth_replica: false,
            replica_nodes: BTreeSet::new(),
            is_transient: false,
            replace_after: Duration::from_secs(45),
            snapshot_after_bytes: 8 << 20,
        }
    }
}

impl ConsensusConfig {
    pub(crate) fn allows_replica_on(&self, node: NodeId) -> bool {
        self.replica_nodes.is_empty() || self.replica_nodes.contains(&node)
    }

    /// A leader with the wrong number would not see some shards' pins and jobs, and would collect
    /// their objects.
    pub(crate) fn check_shard_count(&self, theirs: u16) -> Result<(), String> {
        let ours = self.shard_count;
        match theirs == ours {
            true => Ok(()),
            false => {
                Err(format!("the cluster has {theirs} shards, and this side's `shards` is {ours}"))
            }
        }
    }
}

pub(crate) const HEARTBEAT: Duration = Duration::from_millis(100);
/// A follower campaigns against a silent leader after the longer of these, plus a random time
/// between the two.
pub(crate) const ELECTION_MIN: Duration = Duration::from_millis(600);
pub(crate) const ELECTION_MAX: Duration = Duration::from_millis(1200);
/// A leader that has heard from no quorum for this long ends its leadership.
pub(crate) const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica stops once a small write to its log has taken this long.
pub(crate) const WRITE_TIMEOUT_S: usize = 10;
/// A replica that answers, but has stored nothing for this long, counts as down.
pub(crate) const STUCK_AFTER: Duration = Duration::from_secs(WRITE_TIMEOUT_S as u64);
/// The most that one log entry or one append holds, unless a single command is larger.
pub(crate) const BATCH_BYTES: usize = 1 << 20;

pub(crate) fn for_raft() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        election_timeout_min: ELECTION_MIN.as_millis() as u64,
        election_timeout_max: ELECTION_MAX.as_millis() as u64,
        enable_pre_vote: Some(true),
        // A replica campaigns only once it has reached its floor: see `recovery`.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        // Snapshots and log purges are triggered by bytes, not by a count of entries: see
        // `replica::compaction`.
        snapshot_policy: openraft::SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        broadcast_submitted_on_append: Some(true),
        backoff: Some("20ms 50ms 100ms ...200ms".into()),
        ..Default::default()
    }
}
