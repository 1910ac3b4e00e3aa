//! Performs an attempt's read-ahead, on the store's runtime. A failed prefetch is ignored: the
//! task's own read will try again, and report the error.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_types::{Home, Object, ObjectKind, PackId};
use tokio::time::timeout;

use super::state::{Prefetch, ReadAheadShared};
use crate::read::Reader;

/// The most bytes that one attempt has in flight.
const MAX_RUNNING_BYTES: u64 = 32 << 20;
/// What a fetch counts for if it needs a call of its own, and if it may share the last one's.
const CALL_BYTES: u64 = 512 << 10;
const SHARED_CALL_BYTES: u64 = 16 << 10;
/// A fetch that has taken this long is waiting on a fault. It goes on, but no longer holds others up.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(2);

const MAX_FOLDER_NODES: usize = 12;

/// Runs until it is aborted.
pub(super) async fn keep_fetching(shared: Arc<ReadAheadShared>) {
    let (mut running, mut running_bytes, mut last_pack) = (FuturesUnordered::new(), 0, None);
    loop {
        while running_bytes < MAX_RUNNING_BYTES
            && let Some(fetch) = shared.begin_next()
        {
            let (weight_bytes, shared) = (fetch.weight_bytes(&mut last_pack), &shared);
            running_bytes += weight_bytes;
            running.push(async move {
                let is_walk = matches!(fetch, Prefetch::Walk(_));
                _ = timeout(MAX_WAIT, fetch.run(shared)).await;
                shared.state.lock().is_walking &= !is_walk;
                weight_bytes
            });
        }
        tokio::select! {
            Some(weight_bytes) = running.next() => running_bytes -= weight_bytes,
            () = shared.changed.notified() => {}
        }
        tokio::task::consume_budget().await;
    }
}

impl Prefetch {
    fn weight_bytes(&self, last_pack: &mut Option<PackId>) -> u64 {
        match self {
            Self::Piece(Object { home: Home::Pack { pack, .. }, .. }, range) => {
                let is_shared = last_pack.replace(*pack) == Some(*pack);
                (range.end - range.start).max(if is_shared {
                    SHARED_CALL_BYTES
                } else {
                    CALL_BYTES
                })
            }
            Self::Path(..) => 4 * SHARED_CALL_BYTES,
            Self::Nodes(_) => MAX_RUNNING_BYTES / 8,
            _ => CALL_BYTES,
        }
    }

    async fn run(self, shared: &ReadAheadShared) {
        let reader = &shared.reader;
        match self {
            Self::Piece(tree, _) if tree.handle.kind == ObjectKind::Tree => {
                reader.warm_top(&tree).await
            }
            Self::Piece(blob, range) => {
                shared.pass.charge(range.end - range.start);
                reader.warm(&blob, range).await
            }
            Self::Path(tree, path) => _ = reader.lookup(&tree, &path).await,
            Self::Nodes(links) => _ = reader.warm_nodes(&links).await,
            Self::Walk(walk) => {
                let is_superseded = || walk.file_count == 0 && shared.state.lock().has_walk();
                shared.add_files(reader.fetch_walk(&walk, is_superseded).await);
            }
        }
    }
}

impl Reader {
    /// Brings the first few nodes of a tree's folders into memory, and none of its files.
    async fn warm_top(&self, tree: &Object) {
        let (mut level, mut left) = (Vec::from_iter(self.hinted_root(tree)), MAX_FOLDER_NODES);
        while !level.is_empty()
            && let Ok(nodes) = self.nodes(&level).await
        {
            left -= level.len();
            let children = nodes.iter().flat_map(|node| node.children());
            level =
                children.filter(|link| link.shape.kind == ObjectKind::Tree).take(left).collect();
        }
    }
}
