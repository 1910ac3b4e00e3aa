//! How replicas reach each other.

pub(crate) mod client;
pub(crate) mod serve;
pub(crate) mod wire;

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_net::{Call, NetError, Network};
use kiln_types::ShardId;

use self::wire::{Probe, ProbeReply, RaftEnvelope};
use crate::raft::{RaftMember, ReplicaId};

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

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

/// Probes the nodes at `unasked`, and every member that an answer names. Returns the answers.
pub(crate) async fn ask_around(
    network: &Network,
    probe: &Probe,
    mut unasked: Vec<SocketAddr>,
) -> Vec<ProbeReply> {
    let (mut asked, mut calls, mut replies) =
        (BTreeSet::new(), FuturesUnordered::new(), Vec::new());
    loop {
        let new = unasked.drain(..).filter(|&address| asked.insert(address));
        calls.extend(new.map(|address| call(network, address, probe, PROBE_TIMEOUT)));
        match calls.next().await {
            None => return replies,
            Some(Ok(reply)) => {
                let logged = reply.disk_state.log().map(|it| &it.members);
                let lists = logged.into_iter().chain(reply.note.as_ref().map(|it| &it.members));
                unasked.extend(lists.flat_map(|it| it.nodes()).map(|(_, it)| it.address));
                replies.push(reply);
            }
            Some(Err(_)) => {}
        }
    }
}

/// This node's end of the network. A peer is only ever called at the address that the log has for it.
pub(crate) struct Peers {
    pub network: Network,
    pub me: RaftMember,
    /// A number that differs for each process.
    pub nonce: u64,
}

impl Peers {
    pub fn envelope(&self, shard: ShardId, lineage: u64, to: ReplicaId) -> RaftEnvelope {
        RaftEnvelope { shard, lineage, to, from: self.me.clone() }
    }
}
