//! Bootstrapping a cluster's shards, and waiting until its nodes are ready.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    path::Path,
    time::Duration,
};

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::{join_all, try_join_all};
use kiln_client::{
    AUTHORITY_FILE, Client, ClusterFile, NodeEntry, Settings, addresses_of, resolve,
};
use kiln_consensus::OperatorError;
use kiln_net::{Credential, Identity, NetError, Network, Principal, Runtimes, Tls};
use kiln_protocol::session::PROBE_TIMEOUT;
use kiln_types::ShardId;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use super::folder::{CREDENTIAL_FILE, ClusterFolder};
use crate::{
    Context,
    operate::replicas::ReplicaSurvey,
    output::{name_list, note},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn run(context: &Context, folder: &ClusterFolder) -> Result<()> {
    let mut file = folder.read()?;
    if file.bootstrapped {
        note("the cluster was bootstrapped before, and is left as it is");
    }
    let names = Vec::from_iter(file.nodes.iter().map(|node| node.name.clone()));
    let mut awaited = String::new();
    let ready = until_ready(folder, context.credential.as_deref(), &mut file, &names, &mut awaited);
    let count = timeout(context.timeout, ready).await.map_err(|_| {
        anyhow!("gave up waiting for {awaited}; check that the nodes run and can reach each other")
    })??;
    context.print(serde_json::to_value(&file)?, format!("{count} nodes are ready"))
}

/// Bootstraps the shards if that was never done, then waits until every replica can vote and every
/// shard can give work to each node in `names`. It has no timeout of its own, and keeps a
/// description of what it is waiting for in `awaited`. It uses the folder's credential unless
/// `credential` names another. It returns how many nodes it waited for.
///
/// Bootstrapping a shard again after its initial members lost their disks would fork its history. So `bootstrapped`
/// is recorded before any client can use the cluster, and nothing is bootstrapped after that. The
/// folder may be a backup from before then, so the nodes record it too, and are asked first.
pub async fn until_ready(
    folder: &ClusterFolder,
    credential: Option<&Path>,
    file: &mut ClusterFile,
    names: &[String],
    awaited: &mut String,
) -> Result<usize> {
    if !file.bootstrapped {
        ensure!(
            !folder.awaits_restore(),
            "this cluster replaces another, and would serve those whom that one had revoked; run \
         `kiln cluster restore` instead"
        );
        let credential = file.credential(folder.path(), credential)?;
        bootstrap_shards(&Tls::network(&credential, Runtimes::current()), file, awaited).await?;
        file.bootstrapped = true;
        folder.write(file)?;
    }
    *awaited = "the shards to elect leaders".into();
    let client = Client::connect(Settings::read(folder.path(), credential)?).await?;
    // A folder that was restored may list a node that has been removed since, and can never join.
    let is_revoked = async |name: &String| {
        let (list, node) = (client.credential().revocations(), Principal::Node(name.clone()));
        let is_ended = |generation: u32| list.has(&node, generation.saturating_add(1));
        let own = || Credential::load(&folder.config(name).with_file_name(CREDENTIAL_FILE));
        if !is_ended(0) || own().is_ok_and(|it| !is_ended(it.identity().generation)) {
            return false;
        }
        // It may have been invited again since it was planned.
        let address =
            file.nodes.iter().find(|it| it.name == *name).and_then(|it| resolve(&it.address).ok());
        let Some(address) = address else { return true };
        identity_at(client.credential(), address)
            .await
            .is_none_or(|it| it.holder.name != *name || is_ended(it.generation))
    };
    loop {
        let (mut revoked, mut wanted) = (Vec::new(), Vec::new());
        for name in names {
            if is_revoked(name).await { &mut revoked } else { &mut wanted }.push(name.clone());
        }
        let names = wanted;
        let Some(reason) = unready_reason(&client, &names).await else {
            for name in revoked {
                note(format!(
                    "{name} has been revoked; take it out of this folder with `kiln cluster remove`"
                ));
            }
            return Ok(names.len());
        };
        *awaited = reason;
        sleep(POLL_INTERVAL).await;
    }
}

/// Bootstraps the shards anew if no planned node knows of any, and then waits until the nodes are ready.
/// It does nothing to a cluster that has shards.
///
/// The old credentials may work in the new shards. So the planned nodes and the others are first given to
/// `prepare`, which tells them who is revoked.
pub async fn for_restore(
    context: &Context,
    folder: &ClusterFolder,
    network: &Network,
    prepare: impl AsyncFnOnce(&[SocketAddr], &[SocketAddr]) -> Result<()>,
) -> Result<()> {
    let (mut file, mut awaited) = (folder.read()?, "the nodes to answer".to_owned());
    let work = async {
        let (planned, others) = loop {
            let members = Members::find(&file).await;
            match kiln_consensus::is_bootstrapped(
                network,
                ShardId(0),
                &members.planned,
                &members.others,
            )
            .await
            {
                Ok(true) if file.bootstrapped && !folder.awaits_restore() => return Ok(()),
                Ok(_) => break (members.planned, members.others),
                Err(OperatorError::TurnedAway {
                    reason: reason @ NetError::Revoked(_), ..
                }) => {
                    return Err(kiln_client::Error::from(reason).into());
                }
                Err(error) => awaited = format!("the nodes to answer ({error})"),
            }
            sleep(POLL_INTERVAL).await;
        };
        if let Some(gone) =
            file.shards.iter().flatten().find(|&name| file.nodes.iter().all(|it| it.name != *name))
        {
            bail!(
                "the shards were planned on `{gone}`, which has been removed; use `kiln cluster plan --replacing`"
            );
        }
        prepare(&planned, &others).await?;
        note("the nodes have no shards, so they are being bootstrapped");
        // If this is interrupted, the next restore must finish it, and nothing else may.
        folder.await_restore()?;
        bootstrap_shards(network, &file, &mut awaited).await?;
        if !std::mem::replace(&mut file.bootstrapped, true) {
            folder.write(&file)?;
        }
        let names = Vec::from_iter(BTreeSet::from_iter(file.shards.concat()));
        until_ready(folder, context.credential.as_deref(), &mut file, &names, &mut awaited)
            .await
            .map(drop)
    };
    timeout(context.timeout, work).await.map_err(|_| {
        anyhow!("gave up waiting for {awaited}; check that the nodes run and can reach each other")
    })??;
    folder.end_wait_for_restore()
}

/// The credential that the node at `address` runs with, whether or not it is revoked.
pub async fn identity_at(own: &Credential, address: SocketAddr) -> Option<Identity> {
    let tls = Tls::new(own, Runtimes::current());
    Some(timeout(PROBE_TIMEOUT, tls.certified_at(address)).await.ok()?.ok()?.identity)
}

/// Where the nodes are that the shards were planned on.
struct Members<'a> {
    file: &'a ClusterFile,
    listening: BTreeMap<String, Option<SocketAddr>>,
    planned: Vec<SocketAddr>,
    /// Why one of those is left out.
    unresolved: Option<anyhow::Error>,
    /// The other contacts.
    others: Vec<SocketAddr>,
}

impl<'a> Members<'a> {
    async fn find(file: &'a ClusterFile) -> Self {
        let names = BTreeSet::from_iter(file.shards.iter().flatten());
        let find =
            async |node: &NodeEntry| (node.name.clone(), listening_address(&node.address).await);
        let nodes = file.nodes.iter().filter(|node| names.contains(&node.name));
        let listening = BTreeMap::from_iter(join_all(Vec::from_iter(nodes.map(find))).await);
        let mut this =
            Self { file, listening, planned: Vec::new(), unresolved: None, others: Vec::new() };
        for name in names {
            match this.address_of(name) {
                Ok(address) => this.planned.push(address),
                Err(error) => _ = this.unresolved.get_or_insert(error),
            }
        }
        let contacts = file.contacts.iter().filter_map(|it| resolve(it).ok());
        this.others = contacts.filter(|it| !this.planned.contains(it)).collect();
        this
    }

    fn address_of(&self, name: &String) -> Result<SocketAddr> {
        let node = self.file.nodes.iter().find(|node| node.name == *name);
        let node = node.ok_or_else(|| anyhow!("cluster.json has no node `{name}`"))?;
        Ok(self.listening[name].map_or_else(|| resolve(&node.address), Ok)?)
    }
}

async fn bootstrap_shards(
    network: &Network,
    file: &ClusterFile,
    awaited: &mut String,
) -> Result<()> {
    *awaited = "the shards to be bootstrapped".into();
    while let Err(error) = bootstrap_all(network, file).await {
        ensure!(
            !matches!(error.downcast_ref(), Some(OperatorError::Starting(_))),
            "a node with no shards cannot tell whether a credential has been revoked, so only \
             the authority can bootstrap it; run this in the folder that has {AUTHORITY_FILE}"
        );
        *awaited = format!("the shards to be bootstrapped ({error:#})");
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn bootstrap_all(network: &Network, file: &ClusterFile) -> Result<()> {
    let (found, shard_count) = (Members::find(file).await, file.shards.len() as u16);
    let Members { planned, unresolved, others, .. } = &found;
    let bootstrap = async |(shard, names): (ShardId, &Vec<String>)| {
        // This shard's own members may all have been wiped, so those of every shard must answer.
        if kiln_consensus::is_bootstrapped(network, shard, planned, others).await? {
            return Ok(());
        }
        if let Some(error) = unresolved {
            bail!("{error:#}");
        }
        let members = names.iter().map(|it| found.address_of(it)).collect::<Result<Vec<_>>>()?;
        anyhow::Ok(
            timeout(
                BOOTSTRAP_TIMEOUT,
                kiln_consensus::bootstrap(network, shard, shard_count, &members),
            )
            .await??,
        )
    };
    try_join_all(ShardId::all(shard_count).zip(&file.shards).map(bootstrap)).await?;
    // A shard that loses its first replica before it has elected anyone must be bootstrapped again.
    let nodes = [&planned[..], others].concat();
    for shard in ShardId::all(shard_count) {
        let has_had_leader = kiln_consensus::has_had_leader(network, shard, &nodes).await;
        ensure!(has_had_leader, "shard {shard} has not elected a leader");
    }
    Ok(())
}

/// Which of a name's addresses accepts connections, if it has several.
async fn listening_address(host_and_port: &str) -> Option<SocketAddr> {
    for address in Some(addresses_of(host_and_port)).filter(|all| all.len() > 1)? {
        if let Ok(Ok(_)) = timeout(PROBE_TIMEOUT, TcpStream::connect(address)).await {
            return Some(address);
        }
    }
    None
}

/// Describes what the cluster is still waiting for, or returns `None` if it is ready.
async fn unready_reason(client: &Client, names: &[String]) -> Option<String> {
    let problems = ReplicaSurvey::take(client).await.problems();
    if !problems.is_empty() {
        return Some(format!("the shards ({})", problems.join("; ")));
    }
    let nodes = match client.status().await {
        Ok(status) => status.nodes,
        Err(error) => return Some(format!("the shards ({error})")),
    };
    let ready: BTreeSet<_> =
        nodes.iter().filter(|node| node.ready).map(|node| &node.name).collect();
    let absent: Vec<_> =
        names.iter().filter(|name| !ready.contains(name)).map(String::as_str).collect();
    (!absent.is_empty()).then(|| format!("{} to join", name_list(&absent)))
}
