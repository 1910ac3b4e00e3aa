//! Has the store's cache make way for the ledger, which can then count on the room that the cache takes.
//!
//! The cache grows until the store has used all of `disk_bytes`. That would leave a busy shard only
//! the little that the operator has set aside, on a disk that is mostly full of what can be fetched again.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use kiln_consensus::{FolderDisk, ReplicaDisk, Replicas};
use kiln_shard::ShardEntry;
use kiln_store::Store;
use tokio::{task::spawn_blocking, time::sleep};

const INTERVAL: Duration = Duration::from_millis(500);
/// For what a small ledger may grow by in one interval.
const MARGIN_BYTES: u64 = 64 << 20;

/// `dir` is the node's folder, in which the two may be on different file systems.
pub(super) fn keep(
    ledger: FolderDisk,
    replicas: &Replicas<ShardEntry>,
    store: &Store,
    dir: &Path,
) -> impl Future<Output = ()> + use<> {
    run(ledger, replicas.clone(), store.clone(), dir.into())
}

async fn run(ledger: FolderDisk, replicas: Replicas<ShardEntry>, store: Store, dir: PathBuf) {
    let mut was_hosting = false;
    loop {
        let is_hosting = !replicas.status().is_empty();
        if std::mem::replace(&mut was_hosting, is_hosting) || is_hosting {
            let space = ledger.space().await.filter(|_| is_hosting);
            // The next snapshot may be as large as all the files, and the logs grow meanwhile.
            let wanted_bytes = space
                .map_or(0, |it| (2 * it.used_bytes).saturating_sub(it.draft_bytes) + MARGIN_BYTES);
            let (store, dirs) = (store.clone(), ["ledger", "store"].map(|name| dir.join(name)));
            let make_way = move || {
                let [ours, theirs] = dirs.map(|dir| fs::metadata(dir).ok().map(|it| it.dev()));
                if ours == theirs { store.keep_free(wanted_bytes) } else { 0 }
            };
            ledger.count_on_cache(spawn_blocking(make_way).await.unwrap_or(0));
        }
        sleep(INTERVAL).await;
    }
}
