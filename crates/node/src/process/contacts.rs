//! Saves the addresses of some live nodes, once a shard's leader is not among the configured
//! contacts. A node can then still find its cluster after the configured machines have been
//! retired. For the same reason it keeps `Leaders` told of other nodes while it runs.

use std::{
    fs,
    net::{SocketAddr, ToSocketAddrs},
    path::{Path, PathBuf},
    time::Duration,
};

use futures::future::select_all;
use kiln_consensus::Replicas;
use kiln_protocol::Leaders;
use kiln_shard::ShardEntry;
use kiln_types::{Partners, ShardId};
use kiln_worker::Worker;
use tokio::{runtime::Handle, sync::watch, task::spawn_blocking, time::timeout};

use super::write_private;
use crate::NodeConfig;

const REFRESH_EVERY: Duration = Duration::from_secs(5);
const FILE: &str = "contacts";

/// Every address that `host_and_port` stands for. It may block while it asks DNS.
pub(super) fn addresses_of(host_and_port: &str) -> Vec<SocketAddr> {
    host_and_port.to_socket_addrs().map(Vec::from_iter).unwrap_or_default()
}

/// Starts the tasks that keep track of other nodes, in memory and on disk.
pub(super) fn follow(
    config: &NodeConfig,
    configured: Vec<SocketAddr>,
    leaders: &Leaders,
    replicas: &Replicas<ShardEntry>,
    worker: &Worker,
    bulk: &Handle,
) {
    let (dir, names) = (config.dir.clone(), config.contacts.clone());
    bulk.spawn(keep_saved(dir, configured, leaders.clone(), worker.partners()));
    bulk.spawn(keep_acquainted(names, leaders.clone(), replicas.clone(), worker.clone()));
}

/// Tells `leaders` of this node's partners and fellow replicas, and of where the contacts' `names`
/// point, which DNS is asked only while the node has no lease.
async fn keep_acquainted(
    names: Vec<String>,
    leaders: Leaders,
    replicas: Replicas<ShardEntry>,
    worker: Worker,
) {
    let (mut partners, mut named) = (worker.partners(), Vec::new());
    loop {
        let members = replicas.status().into_iter().flat_map(|it| it.members);
        let mut nodes = Vec::from_iter(members.map(|it| it.address));
        nodes.extend(partners.borrow_and_update().nodes.iter().map(|it| it.node.address));
        nodes.extend(&named);
        nodes.sort();
        nodes.dedup();
        leaders.set_acquaintances(nodes);
        if timeout(REFRESH_EVERY, partners.changed()).await.is_err() && !worker.is_in_touch() {
            let names = names.clone();
            let look_up = move || Vec::from_iter(names.iter().flat_map(|it| addresses_of(it)));
            named = spawn_blocking(look_up).await.unwrap_or_default();
        }
    }
}

/// Reads the saved addresses. They are only hints, so anything unreadable is skipped.
pub(crate) fn load(dir: &Path) -> Vec<SocketAddr> {
    let text = fs::read_to_string(dir.join(FILE)).unwrap_or_default();
    text.lines().filter_map(|line| line.parse().ok()).collect()
}

/// Saves the addresses of the leaders and of this node's partners whenever they change. Partners
/// are included because this node may be the only leader.
async fn keep_saved(
    dir: PathBuf,
    configured: Vec<SocketAddr>,
    leaders: Leaders,
    mut partners: watch::Receiver<Partners>,
) {
    let mut known = Vec::from_iter(ShardId::all(leaders.shard_count()).map(|it| leaders.watch(it)));
    loop {
        let leading = known.iter_mut().filter_map(|leader| *leader.borrow_and_update());
        let leading = Vec::from_iter(leading.map(|leader| leader.address));
        let others =
            Vec::from_iter(partners.borrow_and_update().nodes.iter().map(|it| it.node.address));
        if !others.is_empty() && leading.iter().any(|address| !configured.contains(address)) {
            let text = String::from_iter(leading.iter().chain(&others).map(|it| format!("{it}\n")));
            // A full disk or a power loss must not leave the file empty.
            let path = dir.join(FILE);
            if let Ok(Err(error)) = spawn_blocking(move || write_private(&path, &text)).await {
                tracing::debug!(%error, "cannot note where other nodes are");
            }
        }
        tokio::select! {
            _ = select_all(known.iter_mut().map(|leader| Box::pin(leader.changed()))) => {}
            Ok(()) = partners.changed() => {}
        }
    }
}
