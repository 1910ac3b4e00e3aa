//! `kiln cluster`: makes a cluster's keys and configurations, bootstraps its shards, and manages
//! its processes if they are on this machine.

mod backup;
mod bootstrap;
mod config;
mod disk_budget;
mod folder;
mod force_recover;
mod layout;
mod lost_names;
mod members;
pub mod names;
mod plan;
mod pools;
mod ports;
mod retire;
mod trust;
mod up;

use std::path::PathBuf;

use anyhow::Result;
use folder::ClusterFolder;

pub use self::{
    backup::Incomplete,
    layout::{cost_of_two, two_domains},
    members::config_of_leader,
    pools::{BARRED, ensure_has_joined, ensure_node_name, pool_of_member},
};
use crate::{
    Context,
    operate::{drain, wait},
    output::note,
};

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Starts a cluster on this machine. Run again, it restarts the nodes that are down.
    Up(InFolder<up::UpArgs>),
    /// Stops a cluster on this machine. Its data stays.
    Down(InFolder<NoArgs>),
    /// Writes keys and configurations for nodes on other machines, and starts nothing.
    Plan(InFolder<plan::PlanArgs>),
    /// Bootstraps the shards of a planned cluster, once its nodes have been started.
    Bootstrap(InFolder<NoArgs>),
    /// Waits until nodes are ready, and the cluster could lose another machine. Run it between the
    /// restarts of a rolling restart.
    ///
    /// If a machine has several nodes, restart them together and name them all.
    Wait(InFolder<wait::WaitArgs>),
    /// Moves nodes' tasks, data and replicas to other nodes, and returns when they are safe to remove.
    ///
    /// It is refused unless enough nodes stay for the replicas, and two with room for the data. If it is
    /// interrupted, run it again, or run `undrain`.
    Drain(InFolder<drain::DrainArgs>),
    /// Puts drained nodes back in service.
    Undrain(InFolder<drain::NodeNames>),
    /// Permanently removes nodes that are down, once their data and replicas have been replaced.
    ///
    /// It also revokes their credentials, and fails the tasks that only they could run. A transient node is
    /// forgotten by itself after 15 s, unless jobs are live and no other node has its labels or memory.
    Remove(InFolder<drain::RemoveArgs>),
    /// Restarts a shard that has lost its quorum, with the replicas that are left.
    ///
    /// If the disk of a node that is named was restored from an old copy, acknowledged jobs and results
    /// may be lost. The nodes that it leaves behind must be kept stopped.
    ///
    /// It needs two replicas of three or four, or one of two. With fewer, or if a replica's last write is
    /// damaged, it needs --accept-loss. Run it with the folder that has authority.pem, or give --credential
    /// the credential of one of the named nodes.
    ForceRecover(InFolder<force_recover::ForceRecoverArgs>),
    /// Copies users, revocations, quotas, shares, limits, pins and pinned jobs out of a running cluster.
    Backup(InFolder<backup::BackupArgs>),
    /// Fills a new cluster from a backup, and names anything that is missing. It is safe to run again.
    ///
    /// If every node has lost its disk, start them with empty folders, and run this in the cluster's folder.
    Restore(InFolder<backup::RestoreArgs>),
    /// Writes a credential and a configuration for one more node.
    AddNode(InFolder<members::NewNodeArgs>),
    /// Writes a folder with which a user can reach the cluster.
    AddUser(InFolder<members::UserArgs>),
    /// Prints a token with which one new node can join, once, before it expires.
    Invite(InFolder<trust::InviteArgs>),
    /// Declares a pool of transient nodes, and prints one token with which they all join. Run again, it
    /// replaces the token, and the nodes that have joined stay. It needs the authority's key.
    AddPool(InFolder<pools::AddPoolArgs>),
    /// Lists the pools, and how many nodes each has work for.
    Pools(InFolder<NoArgs>),
    /// Revokes a pool's token and nodes. Tasks that only it could run then fail.
    RemovePool(InFolder<pools::PoolName>),
    /// Run on a new node's machine: makes the node's key, and exchanges a token for its credential.
    Join(trust::JoinArgs),
    /// Lists the users and the operators.
    Users(InFolder<NoArgs>),
    /// Revokes all of a user's, a node's or a pool's credentials, and closes their open connections.
    Revoke(InFolder<trust::RevokeArgs>),
    /// Extends the validity of credentials. Nodes need no restart.
    Renew(InFolder<trust::RenewArgs>),
}

/// A subcommand's own flags, together with `--dir`.
#[derive(clap::Args)]
pub struct InFolder<T: clap::Args> {
    /// The cluster's folder. Default: as for --cluster.
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    args: T,
}

#[derive(clap::Args)]
pub struct NoArgs {}

impl<T: clap::Args> InFolder<T> {
    fn path(&self, context: &Context) -> Result<PathBuf> {
        Ok(self.dir.clone().map_or_else(|| context.cluster_dir(), Ok)?)
    }

    /// Opens the folder, and creates it if it does not exist.
    fn create(&self, context: &Context) -> Result<ClusterFolder> {
        ClusterFolder::create(&self.path(context)?)
    }

    fn open(&self, context: &Context) -> Result<ClusterFolder> {
        ClusterFolder::open(&self.path(context)?)
    }

    fn open_to_read(&self, context: &Context) -> Result<ClusterFolder> {
        ClusterFolder::open_to_read(&self.path(context)?)
    }

    /// Returns a copy of `context` that uses this folder as its cluster.
    fn context(&self, context: &Context) -> Context {
        let mut context = context.clone();
        context.cluster = self.dir.clone().or(context.cluster);
        context
    }
}

impl ClusterCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Up(it) => up::run(context, &it.create(context)?, &it.args).await,
            Self::Down(it) => up::down(context, &it.open(context)?),
            Self::Plan(it) => plan::run(context, &it.create(context)?, it.args),
            Self::Bootstrap(it) => bootstrap::run(context, &it.open(context)?).await,
            Self::Wait(it) => wait::run(&it.context(context), it.args).await,
            Self::Drain(it) => retire::drain(&it.context(context), it.args).await,
            Self::Undrain(it) => drain::undrain(&it.context(context), it.args).await,
            Self::Remove(it) => retire::remove(&it.context(context), it.args).await,
            Self::ForceRecover(it) => {
                let folder = ClusterFolder::open_to_recover(&it.path(context)?)?;
                force_recover::run(context, &folder, it.args).await
            }
            Self::Backup(it) => backup::backup(&it.context(context), it.args).await,
            Self::Restore(it) if it.args.check => backup::check(context, it.args).await,
            Self::Restore(it) => backup::restore(context, &it.path(context)?, it.args).await,
            Self::AddNode(it) => members::add_node(context, &it.open(context)?, it.args).await,
            Self::AddUser(it) => {
                members::add_user(context, &it.open_to_read(context)?, it.args).await
            }
            Self::Invite(it) => trust::invite(context, &it.open_to_read(context)?, it.args).await,
            Self::AddPool(it) => pools::add(context, &it.open_to_read(context)?, it.args).await,
            Self::Pools(it) => pools::list(context, &it.path(context)?).await,
            Self::RemovePool(it) => pools::remove(context, &it.path(context)?, it.args).await,
            Self::Join(args) => trust::join(context, args).await,
            Self::Users(it) => trust::users(context, &it.path(context)?).await,
            Self::Revoke(it) => trust::revoke(context, &it.path(context)?, it.args).await,
            Self::Renew(it) => trust::renew(context, &it.open(context)?, it.args).await,
        }
    }
}

/// Makes sure that the user's own local cluster is running. If it has to be made, and is for native
/// Python tasks, it is made with `--native`.
pub async fn start_local(context: &Context, is_for_native: bool) -> Result<()> {
    let folder = ClusterFolder::create(&context.cluster_dir()?)?;
    if !up::is_running(&folder) {
        let dir = folder.path().display();
        note(format!("starting a local cluster in {dir}; `kiln cluster down` stops it"));
        let mut args = up::UpArgs::default();
        args.shape.native = is_for_native && !folder.has_cluster();
        up::bring_up(context, &folder, &args).await?;
    }
    Ok(())
}
