//! Takes a node out of service: gradually when it is drained, and after a SIGTERM.

use std::time::Duration;

use kiln_consensus::Replicas;
use kiln_shard::ShardEntry;
use kiln_store::Store;
use kiln_worker::Worker;
use tokio::{signal::unix::Signal, time::timeout};

use crate::NodeConfig;

/// Handing over only saves the cluster time, so it is given up if a shard is out of reach.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(5);
/// A record or a profile that is lost only costs the next build some time.
const SAVE_RECORDS_WITHIN: Duration = Duration::from_secs(1);
/// A pack that goes unreported is reported by its other holder, or after the restart.
const REPORT_PACKS_WITHIN: Duration = Duration::from_secs(1);

/// Waits for `terminate`, lets tasks finish for the configured time or until a second signal, and then hands the
/// node's leaderships and attempts to other nodes.
/// `saved` must return once the node's pending records and profiles are stored.
pub(crate) async fn until_handed_over(
    mut terminate: Signal,
    config: &NodeConfig,
    worker: &Worker,
    store: &Store,
    saved: impl Future<Output = ()>,
    replicas: &Replicas<ShardEntry>,
) {
    let mut draining = worker.draining();
    let mut shut_out = std::pin::pin!(worker.until_shut_out());
    loop {
        store.set_closed(*draining.borrow_and_update());
        tokio::select! {
            _ = terminate.recv() => break,
            () = &mut shut_out => {
                tracing::error!("a process that took this one's place is gone; start this node again, after `kiln node --moved` if that was at another address");
                std::process::exit(1)
            }
            Ok(()) = draining.changed() => {}
        }
    }
    tracing::info!("stopping");
    let grace = Duration::from_millis(config.finish_tasks_ms);
    if !grace.is_zero() {
        tokio::select! {
            _ = timeout(grace, worker.finish_tasks()) => {}
            _ = terminate.recv() => {}
        }
    }
    // Until now its tasks, and others, may have needed its machine or its rack for a copy.
    store.set_closed(true);
    let saved = timeout(SAVE_RECORDS_WITHIN, saved);
    let reported = timeout(REPORT_PACKS_WITHIN, store.flush_reports());
    let hand_over =
        async { tokio::join!(worker.stop(), replicas.transfer_leaderships(), saved, reported) };
    match timeout(HAND_OVER_WITHIN, hand_over).await {
        Ok(_) => tracing::info!("stopped"),
        Err(_) => tracing::warn!("stopped before every shard had heard; they will find out"),
    }
}
