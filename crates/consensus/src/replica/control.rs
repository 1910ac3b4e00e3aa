//! Lets a state machine's owner watch over its replica from Raft's own thread. That goes on working
//! while the thread that reads the replica's events is slow, or hangs.

use std::{
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use kiln_net::Network;
use kiln_types::NodeId;
use tokio::runtime;

use super::RunningReplica;

/// A handle on one run of a replica. It does not keep the replica alive.
#[derive(Clone)]
pub struct ReplicaControl {
    running: Weak<RunningReplica>,
    runtime: runtime::Handle,
    node: NodeId,
    address: SocketAddr,
    network: Network,
}

impl ReplicaControl {
    /// Call this on Raft's runtime.
    pub(super) fn new(running: &Arc<RunningReplica>, address: SocketAddr) -> Self {
        let (node, network) = (running.node, running.network.clone());
        let (running, runtime) = (Arc::downgrade(running), runtime::Handle::current());
        Self { running, runtime, node, address, network }
    }

    /// Runs `work` on Raft's runtime, so it must neither block nor compute.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(work);
    }

    /// Whether this run of the replica is over.
    pub fn has_ended(&self) -> bool {
        self.running.strong_count() == 0
    }

    /// The node that the replica is on.
    pub fn node(&self) -> NodeId {
        self.node
    }

    /// The replicas' own connections. Calls on them must be small.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The node that Raft takes for the leader, whether or not its state machine has noticed.
    pub fn leader(&self) -> Option<NodeId> {
        self.running.upgrade()?.metric(|it| {
            Some(it.membership_config.membership().get_node(&it.current_leader?)?.node)
        })
    }

    /// The nodes that could take the shard over at once, with their addresses.
    pub fn transfer_targets(&self) -> Vec<(NodeId, SocketAddr)> {
        let Some(running) = self.running.upgrade() else { return Vec::new() };
        let (members, targets) = (running.members(), running.transfer_targets().into_iter());
        targets.filter_map(|(id, node)| Some((node, members.get_node(&id)?.address))).collect()
    }

    /// See [`Leadership::transfer_to`](crate::Leadership::transfer_to).
    pub async fn transfer_to(&self, nodes: &[NodeId]) -> bool {
        let Some(running) = self.running.upgrade() else { return false };
        running.transfer_to(nodes).await
    }

    /// How long writes to the log take at present. One slow write counts only until it ends.
    pub fn write_time(&self) -> Duration {
        self.running.upgrade().map_or(Duration::ZERO, |it| it.log.write_time())
    }

    /// Has the node at `witness` open a connection to this one, and send full packets both ways.
    pub async fn is_reached_from(&self, witness: SocketAddr) -> bool {
        let canary = crate::peers::wire::SendCanary(self.address);
        matches!(self.network.call(witness, &canary).await, Ok(Ok(())))
    }
}
