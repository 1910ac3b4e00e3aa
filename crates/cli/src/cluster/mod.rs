//! `kiln cluster`: makes a cluster's keys and configurations, founds its shards, and looks after
//! its processes if they are on this machine.

mod config;
mod folder;
mod found;
mod layout;
mod members;
mod plan;
mod ports;
pub mod process;
mod retire;
mod trust;
mod up;

use std::path::PathBuf;

use anyhow::Result;
use folder::Folder;

use crate::{
    Context,
    operate::{drain, wait},
    output::note,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Starts a cluster on this machine. Run again, it restarts the nodes that are down.
    Up(In<up::Args>),
    /// Stops a cluster on this machine. Its data stays.
    Down(In<NoArgs>),
    /// Writes keys and configurations for nodes on other machines, and starts nothing.
    Plan(In<plan::Args>),
    /// Founds the shards of a planned cluster, once its nodes have been started.
    Found(In<NoArgs>),
    /// Waits until nodes are ready, and the cluster could lose another machine. Run it between the
    /// restarts of a rolling restart.
    Wait(In<wait::Args>),
    /// Moves nodes' tasks, data and replicas to other nodes, and returns when they are safe to remove.
    Drain(In<drain::DrainArgs>),
    /// Puts drained nodes back in service.
    Undrain(In<drain::Nodes>),
    /// Forgets nodes that are down, for good, once all that they held has been replaced.
    Remove(In<drain::RemoveArgs>),
    /// Lets a restarted replica vote without hearing from one that will never return.
    ///
    /// If its disk is an old copy, jobs and results that were acknowledged may be lost.
    Vouch(In<members::VouchArgs>),
    /// Writes a credential and a configuration for one more node.
    AddNode(In<members::NodeArgs>),
    /// Writes a folder with which a user can reach the cluster.
    AddUser(In<members::UserArgs>),
    /// Prints a token with which one new node can join, once, before it expires.
    Invite(In<trust::InviteArgs>),
    /// On a new node's machine: makes its key, and turns a token into its credential.
    Join(trust::JoinArgs),
    /// Lists the users and the operators.
    Users(In<NoArgs>),
    /// Ends all of a person's or a node's credentials, and their open connections.
    Revoke(In<trust::RevokeArgs>),
    /// Puts off the day when credentials expire. Nodes need no restart.
    Renew(In<trust::RenewArgs>),
}

#[derive(clap::Args)]
pub struct In<T: clap::Args> {
    /// The cluster's folder. Default: as for --cluster.
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    args: T,
}

#[derive(clap::Args)]
pub struct NoArgs {}

impl<T: clap::Args> In<T> {
    fn path(&self, context: &Context) -> Result<PathBuf> {
        Ok(self.dir.clone().map_or_else(|| context.cluster_dir(), Ok)?)
    }

    /// The folder, which need not hold a cluster yet.
    fn create(&self, context: &Context) -> Result<Folder> {
        Folder::create(&self.path(context)?)
    }

    fn open(&self, context: &Context) -> Result<Folder> {
        Folder::open(&self.path(context)?)
    }

    /// `context`, pointed at this folder.
    fn context(&self, context: &Context) -> Context {
        let mut context = context.clone();
        context.cluster = self.dir.clone().or(context.cluster);
        context
    }
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Up(it) => up::run(context, &it.create(context)?, &it.args).await,
            Self::Down(it) => up::down(context, &it.open(context)?),
            Self::Plan(it) => plan::run(context, &it.create(context)?, it.args),
            Self::Found(it) => found::run(context, &it.open(context)?).await,
            Self::Wait(it) => wait::run(&it.context(context), it.args).await,
            Self::Drain(it) => retire::drain(&it.context(context), it.args).await,
            Self::Undrain(it) => drain::undrain(&it.context(context), it.args).await,
            Self::Remove(it) => retire::remove(&it.context(context), it.args).await,
            Self::Vouch(it) => members::vouch(context, &it.open(context)?, it.args).await,
            Self::AddNode(it) => members::add_node(context, &it.open(context)?, it.args).await,
            Self::AddUser(it) => members::add_user(context, &it.open(context)?, it.args).await,
            Self::Invite(it) => trust::invite(context, &it.open(context)?, it.args).await,
            Self::Join(args) => trust::join(context, args).await,
            Self::Users(it) => trust::users(context, &it.path(context)?).await,
            Self::Revoke(it) => trust::revoke(context, &it.path(context)?, it.args).await,
            Self::Renew(it) => trust::renew(context, &it.open(context)?, it.args).await,
        }
    }
}

/// Makes sure that the user's own local cluster is running.
pub async fn start_local(context: &Context) -> Result<()> {
    let folder = Folder::create(&context.cluster_dir()?)?;
    if !up::is_running(&folder) {
        let dir = folder.path().display();
        note(format!("starting a local cluster in {dir}; `kiln cluster down` stops it"));
        up::bring_up(context, &folder, &up::Args::default()).await?;
    }
    Ok(())
}
