//! How a node leaves: slowly when it is drained, and within moments when it is told to stop.

use std::time::Duration;

use kiln_consensus::Replicas;
use kiln_shard::Entry;
use kiln_store::Store;
use kiln_worker::Worker;
use tokio::{signal::unix::Signal, time::timeout};

/// Handing over only saves the cluster time, so it is given up if a shard is out of reach.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(5);

/// Returns once `terminate` has come, and the node's shards and attempts are in other hands.
pub(crate) async fn until_handed_over(
    mut terminate: Signal,
    worker: &Worker,
    store: &Store,
    replicas: &Replicas<Entry>,
) {
    let mut draining = worker.draining();
    loop {
        store.set_closed(*draining.borrow_and_update());
        tokio::select! {
            _ = terminate.recv() => break,
            Ok(()) = draining.changed() => {}
        }
    }
    tracing::info!("stopping");
    store.set_closed(true);
    let hand_over = async { tokio::join!(worker.stop(), replicas.hand_over()) };
    match timeout(HAND_OVER_WITHIN, hand_over).await {
        Ok(_) => tracing::info!("stopped"),
        Err(_) => tracing::warn!("stopped before every shard had heard; they will find out"),
    }
}
