//! Takes snapshots, and drops the log that they cover.

use std::convert::Infallible;

use futures::FutureExt;

use super::{ReplicaHandle, RunningReplica};

pub(super) async fn run(handle: &ReplicaHandle, running: &RunningReplica) -> Infallible {
    let (trigger, mut snapshots) = (running.raft.trigger(), running.raft.watch_snapshot_progress());
    loop {
        running.growth.notified().await;
        let applied = running.metric(|it| it.last_applied);
        _ = trigger.snapshot().await;
        if let Ok(Some(covered)) = snapshots.wait_until_ge(&applied).await {
            // Some of the log is kept, so that a follower that is slightly behind does not need a
            // whole snapshot.
            let kept_bytes = handle.config.snapshot_after_bytes / 4;
            if let Some(index) = running.log.index_behind(covered.index, kept_bytes) {
                _ = trigger.purge_log(index).await;
            }
        }
        // Discard any notification from before the snapshot. If another snapshot is due, the next
        // entry notifies again.
        running.growth.notified().now_or_never();
    }
}
