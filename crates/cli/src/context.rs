//! The flags that every command takes: which cluster, as whom, and how to print.

use std::{
    fmt::Display,
    io,
    path::{Path, PathBuf, absolute},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Result;
use indicatif::HumanDuration;
pub use kiln_client::state_dir;
use kiln_client::{CLUSTER_VARIABLE, CREDENTIAL_VARIABLE, Client, ClusterFile, Error, Settings};
use kiln_protocol::Leaders;
use serde_json::Value;

use crate::{output, process, units};

const READ_CONTACTS_EVERY: Duration = Duration::from_secs(30);
const WARN_OF_EXPIRY_WITHIN: Duration = Duration::from_secs(14 * 24 * 3600);

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Options of every command")]
pub struct Context {
    /// The cluster's folder. Default: the local cluster that `kiln run` starts.
    #[arg(long, global = true, env = CLUSTER_VARIABLE, value_name = "DIR")]
    pub cluster: Option<PathBuf>,
    /// A credential to use in place of the cluster folder's.
    #[arg(long, global = true, env = CREDENTIAL_VARIABLE, value_name = "FILE")]
    pub credential: Option<PathBuf>,
    /// Gives up after the cluster has been unreachable for this long.
    #[arg(long, global = true, default_value = "60s", value_parser = units::duration, value_name = "TIME")]
    pub timeout: Duration,
    /// Prints the result, or the error, as JSON.
    #[arg(long, global = true)]
    pub json: bool,
    /// The cluster that the command has connected to, so that a failure can be explained.
    #[arg(skip)]
    connected: Arc<OnceLock<Connected>>,
}

/// A command's client, and what its cluster's folder says.
pub struct Connected {
    pub client: Client,
    /// The names of the nodes in the folder. They label replicas when no leader can supply the
    /// roster.
    pub node_names: Vec<String>,
}

/// Whether the cluster is entirely local and none of its nodes is running. Waiting for such a
/// cluster is pointless.
fn is_stopped(file: &ClusterFile) -> bool {
    let is_idle = |config: &PathBuf| config.exists() && process::find(config).is_none();
    file.nodes.iter().all(|node| node.dir.is_some() && is_idle(&node.config))
}

impl Context {
    /// The folder of the cluster that is configured, or else that of the user's local one.
    pub fn cluster_dir(&self) -> Result<PathBuf, Error> {
        self.cluster
            .clone()
            .or_else(|| Some(state_dir()?.join("local")))
            .ok_or(Error::NotConfigured)
    }

    /// The options that point another command at the same cluster, as the same user, from any
    /// working folder. Each is a flag, its equivalent environment variable, and an absolute path.
    pub fn flags(&self) -> io::Result<Vec<(&'static str, &'static str, PathBuf)>> {
        let all = [
            ("--cluster", CLUSTER_VARIABLE, &self.cluster),
            ("--credential", CREDENTIAL_VARIABLE, &self.credential),
        ];
        let given =
            all.into_iter().filter_map(|(flag, name, path)| Some((flag, name, path.as_ref()?)));
        given.map(|(flag, variable, path)| Ok((flag, variable, absolute(path)?))).collect()
    }

    pub async fn connect(&self) -> Result<Client, Error> {
        let dir = self.cluster_dir()?;
        if self.cluster.is_none() && !ClusterFile::path(&dir).exists() {
            return Err(Error::NotConfigured);
        }
        if self.cluster.is_none() && is_stopped(&ClusterFile::read(&dir)?) {
            output::note("the local cluster is stopped");
            return Err(Error::NotConfigured);
        }
        self.connect_to(&dir).await
    }

    /// Connects to the cluster in `dir`, which a command's own `--dir` may have named.
    pub async fn connect_to(&self, dir: &Path) -> Result<Client, Error> {
        self.connect_with(dir, Settings::read(dir, self.credential.as_deref())?).await
    }

    /// Like [`Self::connect_to`], with other settings than the folder's.
    pub async fn connect_with(&self, dir: &Path, settings: Settings) -> Result<Client, Error> {
        let client = Client::connect(Settings { max_wait: self.timeout, ..settings }).await?;
        let client = client.with_submit_log(state_dir().map(|it| it.join("submitted-jobs")));
        let left = client.credential().identity().time_left();
        if left < WARN_OF_EXPIRY_WITHIN && self.connected().is_none() {
            let advice = "ask an operator to `kiln cluster renew` it";
            output::note(format!(
                "warning: your credential expires in {}; {advice}",
                HumanDuration(left)
            ));
        }
        let ClusterFile { shards, nodes, .. } = ClusterFile::read(dir)?;
        tokio::spawn(follow_contacts(dir.into(), client.leaders().clone()));
        let node_names = nodes.into_iter().map(|node| node.name).chain(shards.concat()).collect();
        _ = self.connected.set(Connected { client: client.clone(), node_names });
        Ok(client)
    }

    pub fn connected(&self) -> Option<&Connected> {
        self.connected.get()
    }

    /// Prints a command's result in the form that was asked for.
    pub fn print(&self, json: Value, text: impl Display) -> Result<()> {
        if self.json { output::line(json) } else { output::line(text) }
    }
}

/// A command such as `kiln web` may outlive the contacts that it began with.
async fn follow_contacts(dir: PathBuf, leaders: Leaders) {
    loop {
        tokio::time::sleep(READ_CONTACTS_EVERY).await;
        let (dir, leaders) = (dir.clone(), leaders.clone());
        // Unlike a blocking task, a thread that waits for DNS does not hold up the command's exit.
        _ = std::thread::Builder::new().spawn(move || {
            ClusterFile::read(&dir).map(|file| leaders.set_acquaintances(file.contact_addresses()))
        });
    }
}
