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
/// See `journal/bugs/abandoned-nodes-outvote-the-forced.md`.
const UNAWARE: &str = "do not know of this recovery, and together with one old disk could undo \
    all that follows it. Keep them from starting by themselves. If they turn up, start them one at \
    a time while every shard has a leader, and run `kiln cluster wait NODE` after each";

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
    let survey = ReplicaSurvey::take(&client).await.with_names(planned.iter().map(|it| &it.name));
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
    let waiting = without_partial_shards(&survey, waiting)?;
    let (mut recovered, mut doubting, mut left_behind) = (Vec::new(), None, BTreeSet::new());
    for (node, address, ReplicaStatus { shard, .. }, abandoned) in waiting {
        match kiln_consensus::force_recover_without(&network, shard, address, abandoned).await {
            Ok(()) => {
                recovered.push((node, shard));
                let members = survey.members(shard).into_iter().filter(|_| abandoned.is_some());
                let gone = members.filter(|it| it.is_voter && !it.has_survived());
                left_behind.extend(gone.map(|it| it.label()));
            }
            // The replica has recovered by itself in the meantime.
            Err(OperatorError::Refused { .. }) => {}
            Err(OperatorError::Starting(_)) => doubting = Some(node),
            Err(error) => {
                note(format!("warning: {node} was not recovered in shard {shard}: {error}"))
            }
        }
    }
    if !left_behind.is_empty() {
        let names = Vec::from_iter(left_behind).join(", ");
        note(format!("warning: {names} {UNAWARE}"));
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

/// A node's name and address, its replica, and the node whose voter that is to give up.
type Waiting<'a> = (&'a String, SocketAddr, ReplicaStatus, Option<NodeId>);

/// Leaves out each shard that must give up a voter, unless all that are left of it were named. The
/// advice has a command for each shard, and a node that it names may be in other shards too.
fn without_partial_shards<'a>(
    survey: &ReplicaSurvey,
    waiting: Vec<Waiting<'a>>,
) -> Result<Vec<Waiting<'a>>> {
    let named = BTreeSet::from_iter(waiting.iter().map(|(.., it, _)| (it.shard, it.node)));
    let is_left_out = |shard| {
        let mut voters = survey.members(shard).into_iter().filter(|it| it.is_voter);
        voters.any(|it| it.has_survived() && !named.contains(&(shard, it.node)))
    };
    let (partial, waiting): (Vec<_>, Vec<_>) = waiting
        .into_iter()
        .partition(|(.., it, abandoned)| abandoned.is_some() && is_left_out(it.shard));
    for shard in BTreeSet::from_iter(partial.iter().map(|(.., it, _)| it.shard)) {
        let reason = format!(
            "shard {shard} has only half of its replicas left, so name all of their nodes; \
             `kiln status` shows which"
        );
        ensure!(!waiting.is_empty(), reason);
        note(format!("warning: {reason}"));
    }
    Ok(waiting)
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
