//! How replicas reach each other.

pub(crate) mod client;
pub(crate) mod serve;
pub(crate) mod wire;

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use kiln_net::{Call, NetError, Network};
use kiln_types::NodeId;
use parking_lot::Mutex;

use crate::raft::RaftMember;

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
    time_limit: Duration,
) -> Result<C::Reply, CallError> {
    let reply = tokio::time::timeout(time_limit, network.call(to, request)).await;
    Ok(reply.map_err(|_| CallError::Timeout)??)
}

/// This node's end of the network.
pub(crate) struct Peers {
    pub network: Network,
    pub me: RaftMember,
    /// The address that each node last called from, which overrides the one in the log. Changing
    /// the log needs a quorum, and the node that has moved may be needed for that quorum.
    addresses: Mutex<BTreeMap<NodeId, SocketAddr>>,
}

impl Peers {
    pub fn new(network: Network, me: RaftMember) -> Self {
        let addresses = Mutex::new([(me.node, me.address)].into());
        Self { network, me, addresses }
    }

    pub fn note(&self, node: NodeId, address: SocketAddr) {
        self.addresses.lock().insert(node, address);
    }

    pub fn address(&self, member: &RaftMember) -> SocketAddr {
        self.addresses.lock().get(&member.node).copied().unwrap_or(member.address)
    }

    /// `member` with its latest address, if that is another.
    pub fn moved(&self, member: &RaftMember) -> Option<RaftMember> {
        let address = self.address(member);
        (address != member.address).then(|| RaftMember { address, ..member.clone() })
    }

    pub async fn call<C: Call>(
        &self,
        to: &RaftMember,
        request: &C,
        time_limit: Duration,
    ) -> Result<C::Reply, CallError> {
        call(&self.network, self.address(to), request, time_limit).await
    }
}
