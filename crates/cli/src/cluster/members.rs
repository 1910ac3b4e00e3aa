//! `kiln cluster add-node`, `add-user` and `vouch`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context as _, Result, ensure};
use kiln_client::{ClusterFile, Settings, resolve};
use kiln_net::{Identity, Role, Runtimes, Tls};
use kiln_node::{Config, write_private};
use kiln_types::ShardId;
use serde_json::json;

use super::{
    config::{Remote, Setting, apply, template},
    folder::{CREDENTIAL_FILE, Folder},
    plan,
};
use crate::{Context, units};

#[derive(clap::Args)]
pub struct NodeArgs {
    /// Its name, and where the others reach it.
    #[arg(value_name = "NAME=HOST:PORT")]
    node: Remote,
    /// Sets a field of its configuration. Slots, memory, disk, log, users, limits and store start
    /// out as planned for the first node.
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<Setting>,
}

#[derive(clap::Args)]
pub struct UserArgs {
    /// The name that their jobs go by.
    name: String,
    /// Lets them see and cancel anyone's jobs, submit for others, and revoke.
    #[arg(long)]
    operator: bool,
    /// How long their credential works for. Default: a year.
    #[arg(long, value_parser = units::duration, value_name = "TIME")]
    valid_for: Option<Duration>,
    /// The folder to write, at which they point KILN_CLUSTER.
    #[arg(short, long, value_name = "DIR")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct VouchArgs {
    /// The node whose disk you know to be the one that it last ran on: its name or HOST:PORT.
    node: String,
    /// The shard of its replica, as `kiln status` shows it.
    #[arg(long)]
    shard: u16,
}

pub async fn vouch(
    context: &Context,
    folder: &Folder,
    VouchArgs { node, shard }: VouchArgs,
) -> Result<()> {
    let named = folder.read()?.nodes.into_iter().find(|entry| entry.name == node);
    let address = resolve(named.as_ref().map_or(&node, |entry| &entry.address))?;
    let settings = Settings::read(folder.path(), context.credential.as_deref())?;
    let network = Tls::network(&settings.credential, Runtimes::current());
    kiln_consensus::vouch(&network, ShardId(shard), address).await?;
    context
        .print(json!({ "node": node, "shard": shard }), format!("{node} may vote in shard {shard}"))
}

/// The configuration of a node that is new to the cluster.
pub fn new_config(folder: &Folder, args: &NodeArgs) -> Result<Config> {
    let file = folder.read()?;
    let first = file
        .nodes
        .first()
        .context("this is a user's folder; run this where the cluster was made")?;
    let first = Config::read(&folder.config(&first.name))?;
    ensure!(!first.alone, "a cluster of one node cannot grow; make a new one of three or more");
    let like = Config {
        contacts: file.contacts.clone(),
        shards: first.shards,
        users: first.users,
        limits: first.limits,
        store: first.store,
        log: first.log,
        ..template(first.slots, first.memory_bytes, first.disk_bytes)?
    };
    apply(&args.set, &args.node.config(&like))
}

pub async fn add_node(context: &Context, folder: &Folder, args: NodeArgs) -> Result<()> {
    let (mut file, config) = (folder.read()?, new_config(folder, &args)?);
    let name = &config.name;
    ensure!(
        file.nodes.iter().all(|node| node.name != *name),
        "`{name}` is taken; choose another name"
    );
    let authority = folder.authority()?;
    let identity = match file.founded {
        true => context.connect_to(folder.path()).await?.enrol(name, Role::Node).await?,
        false => Identity::new(name, Role::Node)?,
    };
    folder.write_node(&authority, &identity, &config)?;
    let entry = plan::entry(folder, &config);
    file.nodes.push(entry.clone());
    folder.write(&file)?;
    let dir = entry.config.with_file_name("");
    let next = format!(
        "Copy {} to its machine, and there run `kiln node --config {name}/node.toml`.",
        dir.display()
    );
    context.print(serde_json::to_value(entry)?, next)
}

pub async fn add_user(context: &Context, folder: &Folder, args: UserArgs) -> Result<()> {
    let UserArgs { name, operator, valid_for, output } = args;
    let (file, dir) = (folder.read()?, output.display());
    ensure!(!ClusterFile::path(&output).exists(), "{dir} is in use; choose another folder");
    let (authority, role) =
        (folder.authority()?, if operator { Role::Operator } else { Role::User });
    let identity = context.connect_to(folder.path()).await?.enrol(&name, role).await?;
    let credential = authority.issue_for(&identity.lasting(valid_for))?;
    let file = ClusterFile { credential: CREDENTIAL_FILE.into(), nodes: Vec::new(), ..file };
    write_private(&output.join(CREDENTIAL_FILE), credential.pem())?;
    write_private(&ClusterFile::path(&output), &serde_json::to_string_pretty(&file)?)?;
    let next = format!("Give {dir} to {name}, who should point KILN_CLUSTER at it.");
    context.print(json!({ "user": name, "dir": output.to_string_lossy() }), next)
}
