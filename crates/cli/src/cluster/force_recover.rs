//! `kiln cluster force-recover`: restores a quorum when a replica will never return.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use kiln_client::resolve;
use kiln_consensus::{OperatorError, ReplicaRole, ReplicaStatus};
use kiln_net::Network;
use kiln_protocol::{Identify, session::PROBE_TIMEOUT};
use kiln_types::{NodeId, ShardId};
use serde_json::json;
use tokio::time::timeout;

use super::folder::ClusterFolder;
use crate::{
    Context,
    operate::{audit::report_force_recovery, quorum::voter_to_abandon, replicas::ReplicaSurvey},
    output::note,
};

const IN_DOUBT: &str = "cannot tell whether you are revoked; run this in the folder that has \
    authority.pem, or give --credential that node's own";

#[derive(clap::Args)]
pub struct ForceRecoverArgs {
    /// The nodes to recover, as names or HOST:PORT. Each must still have the disk that it last ran
    /// on.
    #[arg(required = true)]
    nodes: Vec<String>,
    /// Recovers only the replicas of this shard. Default: all that are waiting.
    #[arg(long)]
    shard: Option<u16>,
}

pub async fn run(
    context: &Context,
    folder: &ClusterFolder,
    ForceRecoverArgs { nodes, shard }: ForceRecoverArgs,
) -> Result<()> {
    let client = context.connect_to(folder.path()).await?;
    let network = client.leaders().network().clone();
    let planned = folder.read()?.nodes;
    let mut addresses = Vec::from_iter(
        planned
            .iter()
            .filter_map(|it| nodes.contains(&it.name).then(|| resolve(&it.address).ok())?),
    );
    let survey = ReplicaSurvey::take(&client).await;
    addresses.extend(survey.shards().flat_map(|it| survey.members(it)).map(|it| it.address));
    addresses.extend(client.contacts());
    let found = identify(&network, addresses.into_iter().collect()).await;
    let is_wanted = |id: ShardId| shard.is_none_or(|wanted| wanted == id.0);

    // Collect every waiting replica first, because recovering one may end the wait of another.
    let mut waiting = Vec::new();
    for node in &nodes {
        let address = match found.get(&NodeId::from_name(node)) {
            Some(&address) => address,
            None if node.contains(':') => resolve(node)?,
            None => bail!("no node called `{node}` answers; start it, or give its HOST:PORT"),
        };
        for replica in kiln_consensus::status_at(&network, address).await? {
            let abandoned = voter_to_abandon(&survey.members(replica.shard));
            let is_waiting = replica.role == ReplicaRole::Recovering || abandoned.is_some();
            if is_waiting && is_wanted(replica.shard) {
                waiting.push((node, address, replica, abandoned));
            }
        }
    }
    for (.., replica, _) in waiting.iter().filter(|(.., abandoned)| abandoned.is_some()) {
        let shard = replica.shard;
        let is_named =
            |node| waiting.iter().any(|(.., it, _)| (it.shard, it.node) == (shard, node));
        ensure!(
            survey
                .members(shard)
                .iter()
                .all(|it| !(it.is_voter && it.has_survived()) || is_named(it.node)),
            "shard {shard} has only half of its replicas left, so name all of their nodes; \
             `kiln status` shows which"
        );
    }
    let (mut recovered, mut doubting) = (Vec::new(), None);
    for (node, address, ReplicaStatus { shard, .. }, abandoned) in waiting {
        match kiln_consensus::force_recover_without(&network, shard, address, abandoned).await {
            Ok(()) => recovered.push((node, shard)),
            // The replica has recovered by itself in the meantime.
            Err(OperatorError::Refused { .. }) => {}
            Err(OperatorError::Starting(_)) => doubting = Some(node),
            Err(error) => {
                note(format!("warning: {node} was not recovered in shard {shard}: {error}"))
            }
        }
    }
    let reports = recovered
        .iter()
        .map(|&(node, shard)| report_force_recovery(context, folder.path(), node, shard));
    join_all(reports).await;
    if let Some(node) = doubting {
        bail!("{node} {IN_DOUBT}");
    }
    let names = nodes.join(", ");
    ensure!(
        !recovered.is_empty(),
        "no replica on {names} was recovered; `kiln status` shows which wait"
    );

    let json = recovered.iter().map(|(node, shard)| json!({ "node": node, "shard": shard }));
    let lines = recovered.iter().map(|(node, shard)| format!("{node} may vote in shard {shard}"));
    context.print(json!({ "recovered": Vec::from_iter(json) }), Vec::from_iter(lines).join("\n"))
}

/// Which node is at each of `addresses` now. It need not be the one that was planned there, and
/// invited nodes were not planned at all.
async fn identify(
    network: &Network,
    addresses: BTreeSet<SocketAddr>,
) -> BTreeMap<NodeId, SocketAddr> {
    let ask = async |address| {
        let process = timeout(PROBE_TIMEOUT, network.call(address, &Identify)).await.ok()?.ok()?;
        Some((process.node.id, address))
    };
    join_all(addresses.into_iter().map(ask)).await.into_iter().flatten().collect()
}
