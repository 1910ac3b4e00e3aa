//! `kiln cluster force-recover`: restores a quorum when a replica will never return.

use anyhow::{Result, ensure};
use futures::future::join_all;
use kiln_client::{Settings, resolve};
use kiln_consensus::{OperatorError, ReplicaRole};
use kiln_net::{Runtimes, Tls};
use kiln_types::ShardId;
use serde_json::json;

use super::folder::ClusterFolder;
use crate::{Context, operate::audit::report_force_recovery, output::note};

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
    let entries = folder.read()?.nodes;
    let settings = Settings::read(folder.path(), context.credential.as_deref())?;
    let network = Tls::network(&settings.credential, Runtimes::current());
    let is_wanted = |id: ShardId| shard.is_none_or(|wanted| wanted == id.0);

    // Collect every waiting replica first, because recovering one may end the wait of another.
    let mut waiting = Vec::new();
    for node in &nodes {
        let entry = entries.iter().find(|entry| entry.name == *node);
        let address = resolve(entry.map_or(node, |entry| &entry.address))?;
        for replica in kiln_consensus::status_at(&network, address).await? {
            if replica.role == ReplicaRole::Recovering && is_wanted(replica.shard) {
                waiting.push((node, address, replica.shard));
            }
        }
    }
    let mut recovered = Vec::new();
    for (node, address, shard) in waiting {
        match kiln_consensus::force_recover(&network, shard, address).await {
            Ok(()) => recovered.push((node, shard)),
            // The replica has recovered by itself in the meantime.
            Err(OperatorError::Refused { .. }) => {}
            Err(error) => {
                note(format!("warning: {node} was not recovered in shard {shard}: {error}"))
            }
        }
    }
    let names = nodes.join(", ");
    ensure!(
        !recovered.is_empty(),
        "no replica on {names} was recovered; `kiln status` shows which wait"
    );

    let reports = recovered
        .iter()
        .map(|&(node, shard)| report_force_recovery(context, folder.path(), node, shard));
    join_all(reports).await;
    let json = recovered.iter().map(|(node, shard)| json!({ "node": node, "shard": shard }));
    let lines = recovered.iter().map(|(node, shard)| format!("{node} may vote in shard {shard}"));
    context.print(json!({ "recovered": Vec::from_iter(json) }), Vec::from_iter(lines).join("\n"))
}
