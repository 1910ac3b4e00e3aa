//! Remembers where the leaders are, once that is not among the configured contacts. So a node still
//! finds its cluster after the machines that it was told of have been retired.

use std::{fs, net::SocketAddr, path::Path};

use futures::future::select_all;
use kiln_protocol::Leaders;
use kiln_types::ShardId;

const FILE: &str = "leaders";

/// They are only hints, so whatever cannot be read is left out.
pub(crate) fn recall(dir: &Path) -> Vec<SocketAddr> {
    let text = fs::read_to_string(dir.join(FILE)).unwrap_or_default();
    text.lines().filter_map(|line| line.parse().ok()).collect()
}

/// It blocks while it writes, which is only when a leader has moved.
pub(crate) async fn remember(dir: impl AsRef<Path>, leaders: Leaders, configured: Vec<SocketAddr>) {
    let mut known = Vec::from_iter(ShardId::all(leaders.shard_count()).map(|it| leaders.watch(it)));
    loop {
        let all = known.iter_mut().filter_map(|leader| *leader.borrow_and_update());
        let others = all.map(|leader| leader.address).filter(|it| !configured.contains(it));
        let text = String::from_iter(others.map(|address| format!("{address}\n")));
        if !text.is_empty()
            && let Err(error) = fs::write(dir.as_ref().join(FILE), text)
        {
            tracing::debug!(%error, "cannot note where the leaders are");
        }
        _ = select_all(known.iter_mut().map(|leader| Box::pin(leader.changed()))).await;
    }
}
