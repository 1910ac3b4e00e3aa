//! `kiln cluster add-node` and `add-user`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context as _, Result, bail, ensure};
use kiln_client::{Client, ClusterFile, NodeStatus, Settings, resolve};
use kiln_net::{Identity, Role};
use kiln_node::{NodeConfig, write_private};
use kiln_protocol::GetConfig;
use kiln_types::{FIRST_OPERATOR, LayoutFlaw};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{
    config::{ConfigOverride, RemoteNode, apply, template},
    folder::{CREDENTIAL_FILE, ClusterFolder, is_taken},
    layout, names, plan,
    up::LOCAL_MACHINE,
};
use crate::{Context, output::note, units};

const RETRY_GAP: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct NewNodeArgs {
    /// The new node's name, and the address at which the other nodes reach it.
    #[arg(value_name = "NAME=HOST:PORT")]
    node: RemoteNode,
    /// Sets a field of the node's configuration. Its slots, memory, disk, log and limits default
    /// to those of the cluster's first node, and what all nodes share to the running cluster's.
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<ConfigOverride>,
}

#[derive(clap::Args)]
pub struct UserArgs {
    /// The user's name, which is shown on their jobs.
    name: String,
    /// Makes the user an operator, who can see and cancel anyone's jobs, submit for others, and
    /// revoke credentials.
    #[arg(long)]
    operator: bool,
    /// How long the user's credential is valid. Default: a year.
    #[arg(long, value_parser = units::duration, value_name = "TIME")]
    valid_for: Option<Duration>,
    /// The folder to write for the user, who then points KILN_CLUSTER at it.
    #[arg(short, long, value_name = "DIR")]
    output: PathBuf,
}

/// The configuration of a node that is new to the cluster.
pub async fn new_config(
    context: &Context,
    folder: &ClusterFolder,
    args: &NewNodeArgs,
) -> Result<NodeConfig> {
    let file = folder.read()?;
    let first = folder.first_config(&file);
    let first = first.context("this is a user's folder; run this where the cluster was made")?;
    let first = NodeConfig::read(&first)?;
    ensure!(!first.alone, "a cluster of one node cannot grow; make a new one of three or more");
    // What must be the same on every node is changed in the nodes' own files, and not in this folder.
    let shared =
        if file.bootstrapped { leaders_config(context, folder).await? } else { first.clone() };
    let own = NodeConfig {
        limits: first.limits,
        log: first.log,
        reuse_bytes: first.reuse_bytes,
        ..template(first.slots, first.memory_bytes, first.disk_bytes)?
    };
    let like = with_shared_settings(own, &file, shared);
    let mut config = args.node.config(&like);
    if first.machine == LOCAL_MACHINE && args.node.is_on_loopback() {
        config.machine = first.machine;
    }
    let config = apply(&args.set, &config)?;
    if file.bootstrapped {
        let status = context.connect_to(folder.path()).await?.status().await?;
        let before = status.farm(&like.replicas_on, |it| !it.draining && it.name != config.name);
        let after = before.iter().copied().chain(layout::in_farm(&config, &like.replicas_on));
        if let Some(flaw) = LayoutFlaw::caused(&before, &Vec::from_iter(after)) {
            bail!("{} cannot be added: {flaw}", config.name);
        }
    }
    Ok(config)
}

/// Returns `own` with the cluster's contacts, and with what every node must have the same as `shared`.
pub fn with_shared_settings(own: NodeConfig, file: &ClusterFile, shared: NodeConfig) -> NodeConfig {
    NodeConfig {
        contacts: file.contacts.clone(),
        shards: shared.shards,
        users: shared.users,
        store: shared.store,
        history: shared.history,
        canonical_nans: shared.canonical_nans,
        adds_fourth_replica: shared.adds_fourth_replica,
        replicas_on: shared.replicas_on,
        relay_above_nodes: shared.relay_above_nodes,
        ..own
    }
}

/// The configuration that shard 0's leader runs with.
pub async fn leaders_config(context: &Context, folder: &ClusterFolder) -> Result<NodeConfig> {
    config_of_leader(&context.connect_to(folder.path()).await?, context.timeout).await
}

/// The same, for a caller that is connected already.
pub async fn config_of_leader(client: &Client, max_wait: Duration) -> Result<NodeConfig> {
    if !client.is_operator() {
        return Err(kiln_client::Error::NotOperator.into());
    }
    let deadline = Instant::now() + max_wait;
    loop {
        let status = client.status().await?;
        let leads = |node: &&NodeStatus| status.shards[0].leader.as_ref() == Some(&node.name);
        if let Some(leader) = status.nodes.iter().find(leads)
            && let Ok(text) = client.leaders().network().call(leader.address, &GetConfig).await
        {
            return toml::from_str(&text).context("cannot read the leader's configuration");
        }
        ensure!(Instant::now() < deadline, "shard 0 has no leader that answers");
        sleep(RETRY_GAP).await;
    }
}

pub async fn add_node(context: &Context, folder: &ClusterFolder, args: NewNodeArgs) -> Result<()> {
    let mut file = folder.read()?;
    let config = new_config(context, folder, &args).await?;
    let name = &config.name;
    ensure!(
        file.nodes.iter().all(|node| node.name != *name),
        "`{name}` is taken; choose another name"
    );
    let authority = folder.authority()?;
    let identity = if file.bootstrapped {
        names::enrol(&context.connect_to(folder.path()).await?, folder.path(), name, Role::Node)
            .await?
    } else {
        Identity::new(name, Role::Node)?
    };
    let entry = plan::entry(folder, &config);
    file.nodes.push(entry.clone());
    folder.write_new(&folder.node_files(name), || {
        folder.write_node(&authority, &identity, &config)?;
        folder.write(&file)
    })?;
    let dir = entry.config.with_file_name("");
    let next = format!(
        "Copy {} to its machine, and there run `kiln node --config {name}/node.toml`.",
        dir.display()
    );
    context.print(serde_json::to_value(entry)?, next)
}

pub async fn add_user(context: &Context, folder: &ClusterFolder, args: UserArgs) -> Result<()> {
    let UserArgs { name, operator, valid_for, output } = args;
    let file = folder.read()?;
    let dir = output.display();
    let in_use = || format!("{dir} is in use; choose another folder");
    let paths = [output.join(CREDENTIAL_FILE), ClusterFile::path(&output)];
    let is_free = || !paths.iter().any(|it| is_taken(it));
    ensure!(is_free(), in_use());
    let authority = folder.authority()?;
    // Another `add-user` may be about to fill the same folder, so look again under its lock.
    let _lock = ClusterFolder::create(&output)?;
    ensure!(is_free(), in_use());
    let role = if operator { Role::Operator } else { Role::User };
    let identity = enrol_person(context, folder, &name, role).await?;
    let credential = authority.issue_for(&identity.lasting(valid_for))?;
    let file = ClusterFile { credential: CREDENTIAL_FILE.into(), nodes: Vec::new(), ..file };
    write_private(&output.join(CREDENTIAL_FILE), credential.pem())?;
    write_private(&ClusterFile::path(&output), &serde_json::to_string_pretty(&file)?)?;
    let next = format!("Give {dir} to {name}, who should point KILN_CLUSTER at it.");
    context.print(json!({ "user": name, "dir": output.to_string_lossy() }), next)
}

/// The authority's key is enough for this, so that its holder can get back a cluster whose last
/// operator's credential has been revoked or lost.
async fn enrol_person(
    context: &Context,
    folder: &ClusterFolder,
    name: &str,
    role: Role,
) -> Result<Identity> {
    let file = folder.read()?;
    let enrol = async |client: Client| names::enrol(&client, folder.path(), name, role).await;
    match async { enrol(context.connect_to(folder.path()).await?).await }.await {
        Err(error) if context.credential.is_none() && error.code() == "revoked" => {}
        Err(_)
            if context.credential.is_none() && !folder.path().join(&file.credential).exists() => {}
        enrolled => return Ok(enrolled?),
    }
    note("this folder's credential is revoked or missing, so the authority's key stands in for it");
    // No revocation reaches this generation, so the credential must never be saved.
    let first = Identity::new(FIRST_OPERATOR, Role::Operator)?;
    let stand_in = Identity { generation: u32::MAX, is_endorsed: true, ..first };
    let settings = Settings {
        contacts: file.contacts.iter().filter_map(|it| resolve(it).ok()).collect(),
        shards: file.shards.len() as u16,
        credential: folder.authority()?.issue_for(&stand_in)?,
        max_wait: context.timeout,
    };
    Ok(enrol(context.connect_with(folder.path(), settings).await?).await?)
}
