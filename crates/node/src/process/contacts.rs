//! Saves the addresses of some live nodes, once a shard's leader is not among the configured
//! contacts. A node can then still find its cluster after the configured machines have been
//! retired.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use futures::future::select_all;
use kiln_protocol::Leaders;
use kiln_types::{NodeInfo, ShardId};
use tokio::sync::watch;

const FILE: &str = "contacts";

/// Reads the saved addresses. They are only hints, so anything unreadable is skipped.
pub(crate) fn load(dir: &Path) -> Vec<SocketAddr> {
    let text = fs::read_to_string(dir.join(FILE)).unwrap_or_default();
    text.lines().filter_map(|line| line.parse().ok()).collect()
}

/// Saves the addresses of the leaders and of this node's partners whenever they change. Partners
/// are included because this node may be the only leader. This blocks its thread while it writes.
pub(crate) async fn keep_saved(
    dir: PathBuf,
    configured: Vec<SocketAddr>,
    leaders: Leaders,
    mut partners: watch::Receiver<Vec<NodeInfo>>,
) {
    let mut known = Vec::from_iter(ShardId::all(leaders.shard_count()).map(|it| leaders.watch(it)));
    loop {
        let leading = known.iter_mut().filter_map(|leader| *leader.borrow_and_update());
        let leading = Vec::from_iter(leading.map(|leader| leader.address));
        let others = Vec::from_iter(partners.borrow_and_update().iter().map(|it| it.node.address));
        if !others.is_empty() && leading.iter().any(|address| !configured.contains(address)) {
            let text = String::from_iter(leading.iter().chain(&others).map(|it| format!("{it}\n")));
            if let Err(error) = fs::write(dir.join(FILE), text) {
                tracing::debug!(%error, "cannot note where other nodes are");
            }
        }
        tokio::select! {
            _ = select_all(known.iter_mut().map(|leader| Box::pin(leader.changed()))) => {}
            Ok(()) = partners.changed() => {}
        }
    }
}
