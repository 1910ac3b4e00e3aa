//! Takes snapshots, and drops the log that they cover.

use std::convert::Infallible;

use futures::FutureExt;

use super::{Running, Seat};

pub(super) async fn run(seat: &Seat, running: &Running) -> Infallible {
    let (trigger, mut snapshots) = (running.raft.trigger(), running.raft.watch_snapshot_progress());
    loop {
        running.growth.notified().await;
        let applied = running.metric(|it| it.last_applied);
        _ = trigger.snapshot().await;
        if let Ok(Some(covered)) = snapshots.wait_until_ge(&applied).await {
            // The tail that is kept spares a follower that is a little behind a whole snapshot.
            let kept_bytes = seat.config.snapshot_after_bytes / 4;
            if let Some(index) = running.log.index_behind(covered.index, kept_bytes) {
                _ = trigger.purge_log(index).await;
            }
        }
        // A signal from before the snapshot is spent. If another is due, the next entry says so.
        running.growth.notified().now_or_never();
    }
}
