//! The operator's commands: bootstrap a shard, and read the status of replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use kiln_net::{Call, NetError, Network};
use kiln_types::ShardId;
use tokio::time::{sleep, timeout};

use crate::{
    ReplicaStatus,
    config::HEARTBEAT,
    peers::{
        self, CallError,
        wire::{
            CreateReplica, DiskState, ForceRecover, GetStatus, Initialize, Probe, ProbeReply,
            RaftEnvelope,
        },
    },
    raft::Membership,
};

pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const WITNESS_TIMEOUT: Duration = Duration::from_secs(5);

/// The calls of [`is_bootstrapped`] and [`status_at`]. They change nothing.
pub const HARMLESS_METHODS: [&str; 2] = [Probe::METHOD, GetStatus::METHOD];
/// The call of [`RecoveryPlan::carry_out`](crate::RecoveryPlan::carry_out).
pub const FORCE_RECOVER_METHOD: &str = ForceRecover::METHOD;

/// Why an operator's request was not carried out. Each may be made again.
#[derive(Debug, thiserror::Error)]
pub enum OperatorError {
    /// The list of members is empty, or names a node twice.
    #[error("a shard needs one or more replicas, each on a different node")]
    BadMembers,
    /// A node did not answer.
    #[error("cannot reach {address}: {reason}")]
    Unreachable {
        /// Which node.
        address: SocketAddr,
        /// What went wrong.
        reason: String,
    },
    /// A node has restarted, and admits no user until it has heard from shard 0.
    #[error("{0} has restarted, and answers only operators until shard 0 has a leader")]
    Starting(SocketAddr),
    /// A node did not let this side in, which says nothing of its replicas.
    #[error("{address}: {reason}")]
    TurnedAway {
        /// Which node.
        address: SocketAddr,
        /// What it said.
        reason: NetError,
    },
    /// A shard that was to be forced is working.
    #[error("it has a leader")]
    HasLeader,
    /// A shard that was to be forced has no log on the nodes that were vouched for.
    #[error("none of those nodes has a replica of it that can run")]
    NoReplica,
    /// The replicas that were forced have elected nobody.
    #[error("its replicas were forced, but have elected no leader; check the links between them")]
    NoQuorum,
    /// A node said no.
    #[error("{address} refused: {reason}")]
    Refused {
        /// Which node.
        address: SocketAddr,
        /// What it said.
        reason: String,
    },
}

pub(crate) async fn ask<C: Call>(
    network: &Network,
    address: SocketAddr,
    request: C,
) -> Result<C::Reply, OperatorError> {
    let reply = peers::call(network, address, &request, CALL_TIMEOUT).await;
    reply.map_err(|error| match error {
        CallError::Net(NetError::Starting) => OperatorError::Starting(address),
        CallError::Net(
            reason @ (NetError::Revoked(_)
            | NetError::Expired(_)
            | NetError::Version { .. }
            | NetError::TooManyConnections),
        ) => OperatorError::TurnedAway { address, reason },
        error => OperatorError::Unreachable { address, reason: error.to_string() },
    })
}

pub(crate) fn refused(address: SocketAddr, reason: impl Into<String>) -> OperatorError {
    OperatorError::Refused { address, reason: reason.into() }
}

/// What the node at `address` holds, once it has read its disk.
async fn inspect(
    network: &Network,
    shard: ShardId,
    address: SocketAddr,
) -> Result<ProbeReply, OperatorError> {
    for _ in 0..50 {
        let report = ask(network, address, Probe::anonymous(shard)).await?;
        match report.disk_state {
            DiskState::Unknown => sleep(HEARTBEAT).await,
            _ => return Ok(report),
        }
    }
    Err(refused(address, "it cannot read its disk"))
}

/// Whether any of `nodes` or `others` holds `shard`, or has ever known a leader of it. The answer is
/// no only if all of `nodes` have given one.
pub async fn is_bootstrapped(
    network: &Network,
    shard: ShardId,
    nodes: &[SocketAddr],
    others: &[SocketAddr],
) -> Result<bool, OperatorError> {
    let ask = async |&address| {
        let report = timeout(WITNESS_TIMEOUT, inspect(network, shard, address)).await;
        let late =
            || OperatorError::Unreachable { address, reason: CallError::Timeout.to_string() };
        Ok(report.map_err(|_| late())??.shows_shard())
    };
    let answers = join_all(Vec::from_iter(nodes.iter().chain(others).map(ask))).await;
    if answers.iter().any(|it| matches!(it, Ok(true))) {
        return Ok(true);
    }
    answers.into_iter().take(nodes.len()).try_for_each(|it| it.map(drop)).map(|()| false)
}

/// Whether any of `nodes` has known a leader of `shard`. Until one has, the shard may be on one disk only.
pub async fn has_had_leader(network: &Network, shard: ShardId, nodes: &[SocketAddr]) -> bool {
    let probe = &Probe::anonymous(shard);
    let ask = |&address| peers::call(network, address, probe, WITNESS_TIMEOUT);
    let mut answers = FuturesUnordered::from_iter(nodes.iter().map(ask));
    while let Some(answer) = answers.next().await {
        if answer.is_ok_and(|it| it.knows_shard) {
            return true;
        }
    }
    false
}

/// Makes `shard`, which is one of `shard_count`, with a replica on each of `members`. The first is
/// asked to lead. The shard keeps this number of replicas, but see
/// [`ConsensusConfig::adds_fourth_replica`](crate::ConsensusConfig::adds_fourth_replica).
///
/// If any of them holds the shard or knows of it, this does nothing, so it may be retried or
/// repeated.
pub async fn bootstrap(
    network: &Network,
    shard: ShardId,
    shard_count: u16,
    members: &[SocketAddr],
) -> Result<(), OperatorError> {
    let reports = try_join_all(members.iter().map(|&at| inspect(network, shard, at))).await?;
    let nodes: BTreeSet<_> = reports.iter().map(|report| report.from.node).collect();
    if nodes.is_empty() || nodes.len() != members.len() {
        return Err(OperatorError::BadMembers);
    }
    if reports.iter().any(ProbeReply::shows_shard) {
        return Ok(());
    }
    if let Some(report) = reports.iter().find(|it| matches!(it.disk_state, DiskState::Damaged)) {
        return Err(refused(report.from.address, "it holds a damaged replica of this shard"));
    }

    let contacts: Vec<_> = reports.iter().map(|report| report.from.clone()).collect();
    let mut ids = Vec::new();
    for (&address, report) in members.iter().zip(&reports) {
        let replaces = report.disk_state.progress().map(|progress| progress.id);
        let (origin, contacts) = (ids.first().copied(), contacts.clone());
        let create = CreateReplica {
            shard,
            shard_count,
            origin,
            planned_count: members.len(),
            note: None,
            replaces,
            contacts,
        };
        ids.push(ask(network, address, create).await?.map_err(|reason| refused(address, reason))?);
    }

    let envelope = RaftEnvelope { shard, lineage: ids[0], to: ids[0], from: contacts[0].clone() };
    let replicas: BTreeMap<_, _> = ids.into_iter().zip(contacts).collect();
    let initialize = Initialize { envelope, members: Membership::from(replicas) };
    ask(network, members[0], initialize).await?.map_err(|reason| refused(members[0], reason))
}

/// What the node at `address` says of each of its replicas. It needs no quorum.
pub async fn status_at(
    network: &Network,
    address: SocketAddr,
) -> Result<Vec<ReplicaStatus>, OperatorError> {
    ask(network, address, GetStatus).await
}
