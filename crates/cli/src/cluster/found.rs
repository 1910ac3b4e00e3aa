//! Founding a cluster's shards, and waiting until its nodes are ready.

use std::{collections::BTreeSet, path::Path, time::Duration};

use anyhow::{Result, anyhow};
use futures::future::try_join_all;
use kiln_client::{Client, ClusterFile, Settings, resolve};
use kiln_net::{Credential, Network, Runtimes, Tls};
use kiln_types::ShardId;
use tokio::time::{sleep, timeout};

use super::folder::Folder;
use crate::{
    Context,
    operate::{replicas::Survey, some_of},
    output::note,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const FOUND_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn run(context: &Context, folder: &Folder) -> Result<()> {
    let mut file = folder.read()?;
    if file.founded {
        note("the cluster was founded before, and is left as it is");
    }
    let names = Vec::from_iter(file.nodes.iter().map(|node| node.name.clone()));
    let mut awaited = String::new();
    let ready = until_ready(folder, context.credential.as_deref(), &mut file, &names, &mut awaited);
    timeout(context.timeout, ready).await.map_err(|_| {
        anyhow!("gave up waiting for {awaited}; check that the nodes run and can reach each other")
    })??;
    context.print(serde_json::to_value(&file)?, format!("{} nodes are ready", file.nodes.len()))
}

/// Founds the shards if that was never done, then waits until every replica can vote and every shard
/// can give work to each of `names`. It waits without limit, and keeps `awaited` saying what for.
/// It uses the folder's credential unless another is named.
///
/// Founding a shard again after its founders lost their disks would fork its history. So `founded`
/// is recorded before any client can use the cluster, and nothing is founded after that.
pub async fn until_ready(
    folder: &Folder,
    credential: Option<&Path>,
    file: &mut ClusterFile,
    names: &[String],
    awaited: &mut String,
) -> Result<()> {
    if !file.founded {
        *awaited = "the shards to be founded".into();
        let credential =
            Credential::load(credential.unwrap_or(&folder.path().join(&file.credential)))?;
        let network = Tls::network(&credential, Runtimes::current());
        while let Err(error) = found_all(&network, file).await {
            *awaited = format!("the shards to be founded ({error:#})");
            sleep(POLL_INTERVAL).await;
        }
        file.founded = true;
        folder.write(file)?;
    }
    *awaited = "the shards to elect leaders".into();
    let client = Client::connect(Settings::read(folder.path(), credential)?).await?;
    while let Some(lacking) = lacking(&client, names).await {
        *awaited = lacking;
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn found_all(network: &Network, file: &ClusterFile) -> Result<()> {
    let member = |name: &String| {
        let node = file.nodes.iter().find(|node| node.name == *name);
        let node = node.ok_or_else(|| anyhow!("cluster.json has no node `{name}`"))?;
        anyhow::Ok(resolve(&node.address)?)
    };
    let found = async |(shard, names): (ShardId, &Vec<String>)| {
        let members = names.iter().map(member).collect::<Result<Vec<_>>>()?;
        anyhow::Ok(timeout(FOUND_TIMEOUT, kiln_consensus::found(network, shard, &members)).await??)
    };
    try_join_all(ShardId::all(file.shards.len() as u16).zip(&file.shards).map(found))
        .await
        .map(drop)
}

/// What keeps the cluster from being ready, if anything does.
async fn lacking(client: &Client, names: &[String]) -> Option<String> {
    let troubles = Survey::take(client).await.troubles(client.leaders().shard_count());
    if !troubles.is_empty() {
        return Some(format!("the shards ({})", troubles.join("; ")));
    }
    let nodes = match client.status().await {
        Ok(status) => status.nodes,
        Err(error) => return Some(format!("the shards ({error})")),
    };
    let ready: BTreeSet<_> =
        nodes.iter().filter(|node| node.ready).map(|node| &node.name).collect();
    let absent: Vec<_> =
        names.iter().filter(|name| !ready.contains(name)).map(String::as_str).collect();
    (!absent.is_empty()).then(|| format!("{} to join", some_of(&absent)))
}
