//! Moves finished jobs from the ledger to the store, and reads them back for whoever asks.
//!
//! While a replica leads, its [`writer`] puts batches of finished jobs into *segments*, which are blobs laid
//! out as [`format`](mod@format) says. The ledger then keeps only which segment has each job. Encoding and
//! decoding happen on other threads than the leader's.

mod blobs;
pub(crate) mod format;
mod reader;
pub(crate) mod references;
mod relist;
pub(crate) mod summaries;
pub(crate) mod transfer;
pub(crate) mod writer;

use std::{sync::Arc, time::Duration};

use kiln_protocol::session::Retention;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

pub use self::blobs::{BlobError, BlobStore, MemoryBlobs, StoredBlob, ThirdCopy};
pub use self::transfer::check_record;
pub(crate) use self::{
    format::JobReferences,
    reader::{ArchiveReader, HOLDERS_BACK_WITHIN, JobDetail},
};
use crate::ShardServices;

const DAY_MS: u64 = 24 * 3600 * 1000;

/// How long finished jobs are kept. All of a cluster's nodes should have the same. If they do not,
/// the longest times apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistorySettings {
    /// How long a finished job can be joined and inspected, with its result, its inner tasks and their logs.
    /// For as long again, a join says that it has expired. A change applies to the jobs that are kept already.
    pub keep_ms: u64,
    /// How long the objects in its tasks' arguments and inner results stay in the store. Each result takes
    /// room in the catalog, which is in memory.
    pub inner_objects_ms: u64,
    /// About the longest that a finished job stays in its leader's memory. A busy user's go six times sooner.
    pub archive_every_ms: u64,
}

impl Default for HistorySettings {
    fn default() -> Self {
        Self { keep_ms: 7 * DAY_MS, inner_objects_ms: DAY_MS, archive_every_ms: 60_000 }
    }
}

impl HistorySettings {
    /// What a node with these settings asks of the shards.
    pub fn retention(&self) -> Retention {
        Retention {
            jobs: Duration::from_millis(self.keep_ms),
            inner_objects: Duration::from_millis(self.inner_objects_ms),
        }
    }

    fn archive_every(&self) -> Duration {
        Duration::from_millis(self.archive_every_ms.max(120))
    }
}

/// Runs `work` on some other thread than the one that keeps leases.
pub(crate) async fn off_thread<T: Send + 'static>(
    services: &Arc<dyn ShardServices>,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, BlobError> {
    let (reply, answer) = oneshot::channel();
    services.run_in_background(Box::new(move || drop(reply.send(work()))));
    answer.await.map_err(|_| BlobError::Unavailable("this process is stopping".into()))
}
