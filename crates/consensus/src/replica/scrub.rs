//! Reads a running replica's files back now and then, and writes them again from memory if they have
//! rotted. Otherwise damage would show only at a restart, when another disk may be bad too.

use std::{convert::Infallible, time::Duration};

use tokio::time::sleep;

use super::{ReplicaHandle, RunningReplica};
use crate::storage::Snapshots;

const LEAST_PAUSE: Duration = Duration::from_secs(60);
/// The pause grows with the files, so that scrubbing reads no more than this on average.
const BYTES_PER_S: usize = 100_000;

pub(super) async fn run(
    handle: &ReplicaHandle,
    running: &RunningReplica,
    snapshots: &Snapshots,
) -> Infallible {
    let mut read_bytes = 0;
    loop {
        sleep(LEAST_PAUSE + Duration::from_secs((read_bytes / BYTES_PER_S) as u64)).await;
        read_bytes = running.log.scrub(&handle.files).await;
        match snapshots.read().await {
            Ok(image) => read_bytes += image.map_or(0, |it| it.state.len()),
            // The state machine replaces a snapshot that it cannot read when it is asked for it.
            Err(_) => _ = running.raft.get_snapshot().await,
        }
    }
}
