//! `kiln cluster add-pool`, `pools` and `remove-pool`, and the configuration of a node that joins one.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context as _, Result, anyhow, ensure};
use indicatif::HumanDuration;
use kiln_client::{Client, JoinToken, PoolStatus, addresses_of};
use kiln_net::{Credential, Identity, Principal, Role, pool_of, pool_prefix};
use kiln_node::NodeConfig;
use kiln_protocol::pools::{MAX_POOL_JOINS, PoolTokenUse};
use kiln_types::{NATIVE_LABEL, PoolShape};
use serde_json::json;

use super::{
    config::{ConfigOverride, RemoteNode, apply, template},
    folder::ClusterFolder,
    members::{leaders_config, with_shared_settings},
    names,
};
use crate::{
    Context,
    output::{note, table},
    units,
};

const DEFAULT_PORT: u16 = 7400;
const SERIAL_DIGITS: usize = 12;

#[derive(clap::Args)]
pub struct AddPoolArgs {
    /// The pool's name, with which its nodes' names start.
    name: String,
    /// How many tasks each of its nodes runs at once.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    slots: u32,
    /// The memory that each node gives to tasks.
    #[arg(long, default_value = "4GiB", value_parser = units::bytes, value_name = "SIZE")]
    memory: u64,
    /// The disk space that each node's cache may use.
    #[arg(long, default_value = "100GiB", value_parser = units::bytes, value_name = "SIZE")]
    disk: u64,
    /// How many nodes may join with the token, in all. One that has gone still counts.
    #[arg(long, default_value_t = 1000, value_name = "NODES")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_POOL_JOINS)))]
    limit: u32,
    /// How long nodes may join with the token. Those that have joined stay.
    #[arg(long, default_value = "30d", value_parser = units::duration, value_name = "TIME")]
    valid_for: Duration,
    /// Sets a field of each node's configuration, such as `labels=["gpu"]` or `native=true`.
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<ConfigOverride>,
}

#[derive(clap::Args)]
pub struct PoolName {
    /// The pool's name.
    name: String,
}

pub async fn add(context: &Context, folder: &ClusterFolder, args: AddPoolArgs) -> Result<()> {
    let AddPoolArgs { name, slots, memory, disk, limit, valid_for, set } = args;
    Identity::new(&name, Role::Node)?;
    let (file, leaders) = (folder.read()?, leaders_config(context, folder).await?);
    ensure!(!leaders.alone, "a cluster of one node cannot grow; make a new one of three or more");
    let own = NodeConfig {
        name: pool_prefix(&name),
        transient: true,
        limits: leaders.limits,
        log: leaders.log.clone(),
        ..template(slots, memory, disk)?
    };
    let config = apply(&set, &with_shared_settings(own, &file, leaders))?;
    // Any address will do to find a mistake now, and not on each machine.
    config_of_member(&config, Some(format!("localhost:{DEFAULT_PORT}")), &[])?;

    let authority = folder.authority()?;
    let own_credential = folder.path().join(&file.credential);
    let sponsor = Credential::load(context.credential.as_ref().unwrap_or(&own_credential))?;
    let client = context.connect_to(folder.path()).await?;
    client.set_pool(&name, Some(shape_of(&config))).await?;
    let token = JoinToken {
        invitation: client.invite_pool(&authority, &sponsor, &name, limit, valid_for).await?,
        contacts: config.contacts.clone(),
        shards: config.shards,
        config: toml::to_string(&config)?,
    };
    note(format!(
        "this token and its nodes end if {} is revoked, and at the latest in {}",
        sponsor.holder().name,
        HumanDuration(sponsor.identity().time_left())
    ));
    context.print(json!({ "pool": name, "token": token.to_string() }), token)
}

/// The pool that could have given a node this name.
pub fn pool_of_member(name: &str) -> Option<&str> {
    let pool = pool_of(name)?;
    let serial = name.strip_prefix(&pool_prefix(pool))?;
    let is_digit = |it| matches!(it, '0'..='9' | 'a'..='f');
    (serial.len() == SERIAL_DIGITS && serial.chars().all(is_digit)).then_some(pool)
}

/// Refuses a name that starts as a pool's nodes' do, but has no serial. The prefix alone stands for the whole pool.
pub fn ensure_node_name(name: &str) -> Result<()> {
    ensure!(
        pool_of(name) == pool_of_member(name),
        "no pool's node is called `{name}`, so nothing was done; check the name, or revoke a whole pool with `revoke --pool`"
    );
    Ok(())
}

/// Fails for a name in a pool unless a node is known to have had it. Shard 0 revokes any such name,
/// since a node that it has forgotten may return. `done` says what became of the name.
pub async fn ensure_has_joined(client: &Client, name: &str, done: &str) -> Result<()> {
    let is_known = pool_of(name).is_none()
        || client.leaders().members().await?.iter().any(|it| it.info.name == name)
        || client.has_audited_join(name).await?;
    ensure!(
        is_known,
        "the cluster has no record of a node `{name}`, so {done}; check the name against \
         `kiln status` or `kiln audit`"
    );
    Ok(())
}

/// For [`ensure_has_joined`], once the name has been revoked.
pub const BARRED: &str = "though that name is now barred, it may be that no node has lost access";

fn shape_of(config: &NodeConfig) -> PoolShape {
    let mut labels = config.labels.clone();
    labels.extend(config.native.then(|| NATIVE_LABEL.into()));
    PoolShape { slots: config.slots, memory_bytes: config.memory_bytes, labels }
}

/// The configuration of a node at `address` that joins `pool`. It has the pool's prefix for a name.
pub fn config_of_member(
    pool: &NodeConfig,
    address: Option<String>,
    set: &[ConfigOverride],
) -> Result<NodeConfig> {
    let address = address.or_else(|| Some(own_address(&pool.contacts)?.to_string()));
    let address = address.context("this machine has no route to the cluster's contacts")?;
    let node = format!("{}={address}", pool.name).parse::<RemoteNode>();
    let node = node.map_err(|_| anyhow!("give --address as HOST:PORT"))?;
    let config = apply(set, &node.config(pool))?;
    config.check_values().map_err(|reason| anyhow!(reason))?;
    Ok(config)
}

/// The address from which this machine reaches one of `contacts`. Finding it sends nothing.
fn own_address(contacts: &[String]) -> Option<SocketAddr> {
    contacts.iter().flat_map(|it| addresses_of(it)).find_map(|contact| {
        let any: IpAddr = if contact.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let socket = UdpSocket::bind((any, 0)).ok()?;
        socket.connect(contact).ok()?;
        Some((socket.local_addr().ok()?.ip(), DEFAULT_PORT).into())
    })
}

pub async fn list(context: &Context, dir: &Path) -> Result<()> {
    let pools = context.connect_to(dir).await?.status().await?.pools;
    let row = |pool: &PoolStatus| {
        let [nodes, wanted, busy, waiting] =
            [pool.nodes, pool.wanted_nodes, pool.busy_slots, pool.waiting].map(|it| it.to_string());
        let labels = Vec::from_iter(pool.labels.iter().cloned()).join(",");
        let token = pool.token.map_or("none".into(), describe_token);
        [pool.name.clone(), nodes, wanted, busy, waiting, labels, token]
    };
    let header = ["POOL", "NODES", "WANTED", "BUSY", "WAITING", "LABELS", "TOKEN"];
    context.print(json!({ "pools": pools }), table(header, pools.iter().map(row)))
}

fn describe_token(PoolTokenUse { joins_left, expires_unix_s }: PoolTokenUse) -> String {
    match Duration::from_secs(expires_unix_s).checked_sub(UNIX_EPOCH.elapsed().unwrap_or_default())
    {
        Some(left) => format!("{joins_left} joins and {} left", HumanDuration(left)),
        None => "expired".into(),
    }
}

pub async fn remove(context: &Context, dir: &Path, PoolName { name }: PoolName) -> Result<()> {
    let client = context.connect_to(dir).await?;
    let is_declared = client.status().await?.pools.iter().any(|it| it.name == name);
    let was_enrolled =
        names::revoke_if_known(&client, dir, Principal::Node(pool_prefix(&name))).await?;
    ensure!(
        is_declared || was_enrolled,
        "there is no pool `{name}`; `kiln cluster pools` lists them"
    );
    client.set_pool(&name, None).await?;
    context
        .print(json!({ "removed": name }), format!("{name} is removed, and its nodes are revoked"))
}
