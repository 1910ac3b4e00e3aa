//! How replicas reach each other.

pub(crate) mod link;
pub(crate) mod serve;
pub(crate) mod wire;

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use kiln_net::{Call, NetError, Network};
use kiln_types::NodeId;
use parking_lot::Mutex;

use crate::raft::Member;

/// Why a call got no answer.
#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("no answer in time")]
    Timeout,
    #[error("the replica is not running there")]
    Absent,
}

pub(crate) async fn call<C: Call>(
    network: &Network,
    to: SocketAddr,
    request: &C,
    patience: Duration,
) -> Result<C::Reply, CallError> {
    let reply = tokio::time::timeout(patience, network.call(to, request)).await;
    Ok(reply.map_err(|_| CallError::Timeout)??)
}

/// This node's end of the network.
pub(crate) struct Peers {
    pub network: Network,
    pub me: Member,
    /// Where nodes last called from. A log's addresses can be changed only by a quorum, which a
    /// node that has moved may be needed for.
    addresses: Mutex<BTreeMap<NodeId, SocketAddr>>,
}

impl Peers {
    pub fn new(network: Network, me: Member) -> Self {
        let addresses = Mutex::new([(me.node, me.address)].into());
        Self { network, me, addresses }
    }

    pub fn note(&self, node: NodeId, address: SocketAddr) {
        self.addresses.lock().insert(node, address);
    }

    pub fn address(&self, member: &Member) -> SocketAddr {
        self.addresses.lock().get(&member.node).copied().unwrap_or(member.address)
    }

    pub async fn call<C: Call>(
        &self,
        to: &Member,
        request: &C,
        patience: Duration,
    ) -> Result<C::Reply, CallError> {
        call(&self.network, self.address(to), request, patience).await
    }
}
