//! `kiln cluster add-node`, `add-user` and `vouch`.

use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use kiln_client::{ClusterFile, Settings, resolve};
use kiln_net::{Role, Runtimes, Tls};
use kiln_node::Config;
use kiln_types::ShardId;
use serde_json::json;

use super::{
    folder::{CREDENTIAL_FILE, Folder, write_private},
    plan::{self, Remote, Setting},
};
use crate::Context;

#[derive(clap::Args)]
pub struct NodeArgs {
    /// Its name, and where the others reach it.
    #[arg(value_name = "NAME=HOST:PORT")]
    node: Remote,
    /// Sets a field of its configuration. Slots, memory and disk start out as the first node's.
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<Setting>,
}

#[derive(clap::Args)]
pub struct UserArgs {
    /// The name that their jobs go by.
    name: String,
    /// Lets them cancel anyone's jobs, and submit for others.
    #[arg(long)]
    operator: bool,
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
    let network =
        Tls::network(&Settings::read(folder.path(), None)?.credential, Runtimes::current());
    kiln_consensus::vouch(&network, ShardId(shard), address).await?;
    context
        .print(json!({ "node": node, "shard": shard }), format!("{node} may vote in shard {shard}"))
}

pub fn add_node(context: &Context, folder: &Folder, args: NodeArgs) -> Result<()> {
    let mut file = folder.read()?;
    let first = Config::read(
        &folder.config(&file.nodes.first().context("the cluster has no nodes")?.name),
    )?;
    ensure!(!first.alone, "a cluster of one node cannot grow; make a new one of three or more");
    let like = Config {
        contacts: file.contacts.clone(),
        shards: first.shards,
        users: first.users,
        ..plan::template(first.slots, first.memory_bytes, first.disk_bytes)?
    };
    let config = plan::apply(&args.set, &args.node.config(&like))?;
    let name = &config.name;
    ensure!(
        file.nodes.iter().all(|node| node.name != *name),
        "`{name}` is taken; choose another name"
    );
    folder.write_node(&folder.authority()?, &config)?;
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

pub fn add_user(context: &Context, folder: &Folder, args: UserArgs) -> Result<()> {
    let UserArgs { name, operator, output } = args;
    let (file, dir) = (folder.read()?, output.display());
    ensure!(file.founded, kiln_client::Error::NotFounded);
    ensure!(!ClusterFile::path(&output).exists(), "{dir} is in use; choose another folder");
    let credential =
        folder.authority()?.issue(&name, if operator { Role::Operator } else { Role::User })?;
    let file = ClusterFile { credential: CREDENTIAL_FILE.into(), nodes: Vec::new(), ..file };
    write_private(&output.join(CREDENTIAL_FILE), credential.pem())?;
    write_private(&ClusterFile::path(&output), &serde_json::to_string_pretty(&file)?)?;
    let next = format!("Give {dir} to {name}, who should point KILN_CLUSTER at it.");
    context.print(json!({ "user": name, "dir": output.to_string_lossy() }), next)
}
