//! Has the store's cache make way for the ledger, which can then count on the room that the cache takes.
//!
//! The cache grows until the store has used all of `disk_bytes`. That would leave a busy shard only
//! the little that the operator has set aside, on a disk that is mostly full of what can be fetched again.
//! Packs cannot make way, so they are refused before they take what the ledger needs to go on at all.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use kiln_consensus::{DiskSpace, FolderDisk, ReplicaDisk, Replicas};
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

/// Room for one replica's next snapshot, and for the logs. A small file system has a smaller margin.
fn needed_bytes(space: DiskSpace, replica_count: u64, dir: &Path) -> u64 {
    let total_bytes =
        rustix::fs::statvfs(dir).map_or(0, |it| it.f_blocks.saturating_mul(it.f_frsize));
    let snapshot_bytes = space.used_bytes.saturating_sub(space.draft_bytes) / replica_count;
    snapshot_bytes.saturating_sub(space.draft_bytes) + MARGIN_BYTES.min(total_bytes / 16)
}

async fn run(ledger: FolderDisk, replicas: Replicas<ShardEntry>, store: Store, dir: PathBuf) {
    let mut was_hosting = false;
    loop {
        let replica_count = replicas.status().len() as u64;
        let is_hosting = replica_count > 0;
        if std::mem::replace(&mut was_hosting, is_hosting) || is_hosting {
            let space = ledger.space().await.filter(|_| is_hosting);
            // The next snapshot may be as large as all the files, and the logs grow meanwhile.
            let wanted_bytes = space
                .map_or(0, |it| (2 * it.used_bytes).saturating_sub(it.draft_bytes) + MARGIN_BYTES);
            let (store, dirs) = (store.clone(), ["ledger", "store"].map(|name| dir.join(name)));
            let make_way = move || {
                let needed_bytes = space.map_or(0, |it| needed_bytes(it, replica_count, &dirs[0]));
                let [ours, theirs] = dirs.map(|dir| fs::metadata(dir).ok().map(|it| it.dev()));
                store.leave_for_ledger(if ours == theirs { needed_bytes } else { 0 });
                if ours == theirs { store.keep_free(wanted_bytes) } else { 0 }
            };
            ledger.count_on_cache(spawn_blocking(make_way).await.unwrap_or(0));
        }
        sleep(INTERVAL).await;
    }
}
