//! Takes snapshots, and drops the log that they cover.

use std::{convert::Infallible, time::Duration};

use futures::FutureExt;
use tokio::time::sleep;

use super::{ReplicaHandle, RunningReplica};
use crate::storage::Snapshots;

/// For a snapshot that did not fit. The state shrinks as jobs end.
const RETRY_AFTER: Duration = Duration::from_secs(5);
const MEASURE_EVERY: Duration = Duration::from_secs(2);

pub(super) async fn run(
    handle: &ReplicaHandle,
    running: &RunningReplica,
    snapshots: &Snapshots,
) -> Infallible {
    let measure = async {
        loop {
            snapshots.measure_disk().await;
            sleep(MEASURE_EVERY).await;
        }
    };
    tokio::select! {
        biased;
        never = compact(handle, running, snapshots) => never,
        never = measure => never,
    }
}

async fn compact(
    handle: &ReplicaHandle,
    running: &RunningReplica,
    snapshots: &Snapshots,
) -> Infallible {
    let (trigger, mut progress) = (running.raft.trigger(), running.raft.watch_snapshot_progress());
    loop {
        running.growth.notified().await;
        let applied = running.metric(|it| it.last_applied);
        _ = trigger.snapshot().await;
        let covered = tokio::select! {
            biased;
            covered = progress.wait_until_ge(&applied) => covered,
            () = snapshots.put_off.notified() => {
                sleep(RETRY_AFTER).await;
                running.growth.notify_one();
                continue;
            }
        };
        if let Ok(Some(covered)) = covered {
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
