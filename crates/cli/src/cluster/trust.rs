//! `kiln cluster invite`, `join`, `users`, `revoke` and `renew`.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use futures::{StreamExt, future::join_all, stream};
use kiln_client::{AuditAction, Client, ClusterFile, JoinToken, Settings};
use kiln_net::{Authority, Credential, Identity, Principal, Role, pool_of, pool_prefix};
use kiln_node::{NodeConfig, write_private};
use kiln_types::{FIRST_OPERATOR, ShardId};
use serde_json::json;
use tokio::time::timeout;

use super::{
    config::ConfigOverride,
    folder::{CREDENTIAL_FILE, ClusterFolder, is_taken},
    members::{self, NewNodeArgs},
    names, pools,
};
use crate::{Context, operate::replicas::ReplicaSurvey, output::note, units};

const RENEWED_AT_ONCE: usize = 32;
const EXPIRED_NODE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct InviteArgs {
    #[command(flatten)]
    node: NewNodeArgs,
    /// How long the token is valid.
    #[arg(long, default_value = "1h", value_parser = units::duration, value_name = "TIME")]
    valid_for: Duration,
}

#[derive(clap::Args)]
pub struct JoinArgs {
    /// The token that `kiln cluster invite` or `add-pool` printed. Other users of this machine can
    /// read a command's arguments, so prefer the environment variable.
    #[arg(env = "KILN_JOIN_TOKEN", hide_env_values = true)]
    token: String,
    /// The folder to write the node's configuration and credential to.
    #[arg(short, long, value_name = "DIR")]
    output: PathBuf,
    /// For a node of a pool: the address at which the others reach it. Default: port 7400 of the
    /// address from which this machine reaches them.
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// For a node of a pool: sets a field of its configuration.
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<ConfigOverride>,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// The name of the user, operator, node or pool to revoke.
    name: String,
    /// Revokes a node instead of a user. Drain the node first, if it can still be trusted.
    #[arg(long)]
    node: bool,
    /// Revokes a pool's token, and every node that has joined the pool. Tasks may still wait for it.
    #[arg(long, conflicts_with = "node")]
    pool: bool,
    /// Revokes the name even if the cluster does not know it, as when it was added after the backup
    /// that the cluster was restored from.
    #[arg(long)]
    unlisted: bool,
}

#[derive(clap::Args)]
pub struct RenewArgs {
    /// Credentials to renew in place, even expired ones; no node need be running. Default: the
    /// folder's own, and every node's.
    files: Vec<PathBuf>,
    /// How long the renewed credentials are valid. Default: a year, or five years for a node or the
    /// first operator.
    #[arg(long, value_parser = units::duration, value_name = "TIME")]
    valid_for: Option<Duration>,
}

pub async fn invite(context: &Context, folder: &ClusterFolder, args: InviteArgs) -> Result<()> {
    let config = members::new_config(context, folder, &args.node).await?;
    let authority = folder.authority()?;
    let client = context.connect_to(folder.path()).await?;
    let invitation = client.invite(&authority, &config.name, args.valid_for).await?;
    names::note_enrolment(&client, folder.path(), invitation.pass()?.identity(), Role::Node).await;
    let token = JoinToken {
        invitation,
        contacts: config.contacts.clone(),
        shards: config.shards,
        config: toml::to_string(&config)?,
    };
    context.print(json!({ "node": config.name, "token": token.to_string() }), token)
}

pub async fn join(context: &Context, args: JoinArgs) -> Result<()> {
    let JoinArgs { token, output, address, set } = args;
    let mut token = token.parse::<JoinToken>()?;
    token.invitation.pass()?;
    let config_path = output.join("node.toml");
    let mut config: NodeConfig = toml::from_str(&token.config).context("the token is damaged")?;
    if token.is_for_pool() {
        config = pools::config_of_member(&config, address, &set)?;
        token.config = toml::to_string(&config)?;
        token.contacts.clone_from(&config.contacts);
    } else {
        ensure!(
            address.is_none() && set.is_empty(),
            "--address and --set are only for a pool's token"
        );
    }
    let credential_path = output.join(&config.credential);
    // Another `join` may be about to fill the same folder.
    let _lock = ClusterFolder::create(&output)?;
    // An interrupted join leaves this very configuration, and no credential.
    let old_config = is_taken(&config_path).then(|| fs::read_to_string(&config_path).ok());
    let is_same = |old: &String| {
        let is_of_pool = |NodeConfig { name, .. }| {
            let is_unnamed = name == config.name;
            let named = toml::to_string(&NodeConfig { name, ..config.clone() });
            token.is_for_pool() && (is_unnamed || named.is_ok_and(|it| it == *old))
        };
        *old == token.config || toml::from_str(old).is_ok_and(is_of_pool)
    };
    let is_free = old_config.as_ref().is_none_or(|old| old.as_ref().is_some_and(is_same));
    ensure!(
        is_free && !is_taken(&credential_path) && !is_taken(&output.join(CREDENTIAL_FILE)),
        "{} is in use; choose another folder",
        output.display()
    );
    // Write the configuration first, so that an unwritable folder does not use up the token.
    write_private(&config_path, &token.config)?;
    let redeemed = token.redeem(context.timeout).await;
    if redeemed.is_err() && old_config.is_none() {
        _ = fs::remove_file(&config_path);
    }
    if token.is_for_pool() && redeemed.as_ref().is_err_and(|it| it.code() == "no_quorum") {
        note(format!(
            "if {:?} have all left the farm, add `--set 'contacts=[\"HOST:PORT\"]'` for a node that is in it",
            token.contacts
        ));
    }
    let credential = redeemed?;
    let name = &credential.holder().name;
    if token.is_for_pool() {
        write_private(
            &config_path,
            &toml::to_string(&NodeConfig { name: name.clone(), ..config })?,
        )?;
    }
    write_private(&credential_path, credential.pem())?;
    let path = config_path.to_string_lossy();
    let next = format!("{name} is admitted. Start it with `kiln node --config {path}`.");
    context.print(json!({ "node": name, "config": path }), next)
}

pub async fn users(context: &Context, dir: &Path) -> Result<()> {
    let mut people = context.connect_to(dir).await?.people().await?;
    people.sort_by_key(|(name, _)| name != FIRST_OPERATOR);
    let rows = people
        .iter()
        .map(|(name, role)| (name, role.map_or("revoked".into(), |it| it.to_string())));
    let json =
        Vec::from_iter(rows.clone().map(|(name, role)| json!({ "name": name, "role": role })));
    let lines = Vec::from_iter(rows.map(|(name, role)| format!("{role:<9} {name}")));
    context.print(json!({ "users": json }), lines.join("\n"))
}

pub async fn revoke(context: &Context, dir: &Path, args: RevokeArgs) -> Result<()> {
    let RevokeArgs { name, node, pool, unlisted } = args;
    if node {
        pools::ensure_node_name(&name)?;
    }
    let subject = match (node, pool) {
        (_, true) => Principal::Node(pool_prefix(&name)),
        (true, _) => Principal::Node(name.clone()),
        _ => Principal::Person(name.clone()),
    };
    ensure!(subject != Principal::everyone(), "give one name; `kiln cluster users` lists them");
    let client = context.connect_to(dir).await?;
    // Shard 0 does not know of a planned node until it joins.
    let is_planned = node && ClusterFile::read(dir)?.nodes.iter().any(|it| it.name == name);
    let was_known = match is_planned || unlisted {
        true => names::revoke(&client, dir, subject).await.map(|()| true),
        false => names::revoke_if_known(&client, dir, subject).await,
    };
    if was_known.as_ref().is_err_and(|error| error.code() == "no_quorum") {
        note(format!(
            "{name} may be revoked on the nodes in reach, but others may still serve them; \
             run this again until it succeeds"
        ));
    }
    ensure!(
        was_known?,
        "the cluster knows no `{name}`, so nothing was revoked; check the name, add --node if it \
         is a node's or --pool if a pool's, add --unlisted if it is newer than a backup that was \
         restored, and revoke a node that has never joined from the folder where it was planned"
    );
    if node && !unlisted {
        pools::ensure_has_joined(&client, &name, pools::BARRED).await?;
    }
    context.print(json!({ "revoked": name }), format!("{name} is revoked"))
}

pub async fn renew(context: &Context, folder: &ClusterFolder, args: RenewArgs) -> Result<()> {
    let RenewArgs { files, valid_for } = args;
    let authority = folder.authority()?;
    let own = folder.path().join(folder.read()?.credential);
    let own = [context.credential.clone().filter(|_| !own.exists()).unwrap_or(own)];
    let mut renewed = Vec::new();
    for path in if files.is_empty() { &own[..] } else { &files } {
        let old = Credential::load(path)?;
        let certified = authority.verify(&old).with_context(|| path.display().to_string())?;
        let is_first_operator =
            Principal::from(&certified.identity.holder) == Principal::Person(FIRST_OPERATOR.into());
        let valid_for = valid_for.or(is_first_operator.then_some(Identity::NODE_LASTS));
        let new = old.renewed(&authority.renew(&certified, valid_for)?)?;
        // Otherwise a symlink would be replaced, and the file that it leads to would still expire.
        write_private(&path.canonicalize()?, new.pem())?;
        renewed.push(new.holder().name.clone());
    }
    if files.is_empty() {
        let settings = Settings::read(folder.path(), context.credential.as_deref())?;
        let credential = settings.credential.trusting_expired_nodes();
        let client =
            context.connect_with(folder.path(), Settings { credential, ..settings }).await?;
        renew_expired_replicas(&client, &authority, valid_for).await;
        client.report(ShardId(0), AuditAction::Renew, client.user(), "and every node").await?;
        renewed.extend(renew_nodes(context, &client, &authority, valid_for).await?);
    }
    context.print(json!({ "renewed": renewed }), format!("renewed {} credentials", renewed.len()))
}

/// Expired nodes cannot connect to each other, so the shards may have no leader to list the rest
/// until these are renewed. Any that fails here is tried again with the rest.
async fn renew_expired_replicas(client: &Client, authority: &Authority, time: Option<Duration>) {
    let survey = ReplicaSurvey::take(client).await;
    let members = survey.shards().flat_map(|shard| survey.members(shard)).map(|it| it.address);
    let addresses = BTreeSet::from_iter(members.chain(client.contacts().iter().copied()));
    let renew = async |address| {
        if client.has_expired_node(address).await {
            _ = client.renew_node(authority, address, time).await;
        }
    };
    join_all(addresses.into_iter().map(|it| timeout(EXPIRED_NODE_TIMEOUT, renew(it)))).await;
}

async fn renew_nodes(
    context: &Context,
    client: &Client,
    authority: &Authority,
    time: Option<Duration>,
) -> Result<Vec<String>> {
    let renew = async |node: kiln_client::NodeStatus| {
        let done = timeout(context.timeout, client.renew_node(authority, node.address, time)).await;
        let done = done.context("it did not answer").and_then(|done| Ok(done?));
        match done {
            Ok(name) if name == node.name => Ok(name),
            Ok(other) => Err(format!("{}: {other} is at its address now", node.name)),
            Err(error) => Err(format!("{}: {error}", node.name)),
        }
    };
    let nodes = client.status().await?.nodes.into_iter();
    let nodes = stream::iter(nodes.filter(|node| pool_of(&node.name).is_none()));
    let results: Vec<_> = nodes.map(renew).buffered(RENEWED_AT_ONCE).collect().await;
    let failures = Vec::from_iter(results.iter().filter_map(|result| result.clone().err()));
    ensure!(
        failures.is_empty(),
        "the other nodes are renewed, but not these; run this again when they are up:\n{}",
        failures.join("\n")
    );
    Ok(results.into_iter().flatten().collect())
}
