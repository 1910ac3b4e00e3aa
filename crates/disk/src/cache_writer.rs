//! One thread writes the cache. Even a write to the page cache blocks on a disk that hangs, and on a
//! runtime's thread it would stop all else there.

use std::sync::Arc;

use bytes::Bytes;
use kiln_format::Hash;
use tokio::sync::{mpsc, oneshot};

use super::Disk;

type CacheWrite = (Vec<(Hash, Bytes)>, oneshot::Sender<()>);
pub(super) type CacheQueue = mpsc::UnboundedSender<CacheWrite>;

impl Disk {
    /// Caches verified values if there is room. It does not block, and gives up if the disk fails or hangs.
    pub async fn write_to_cache(self: &Arc<Self>, values: Vec<(Hash, Bytes)>) {
        if values.is_empty() || self.health.has_failed() {
            return;
        }
        let (done, written) = oneshot::channel();
        {
            let mut queue = self.cache_writer.lock();
            *queue = queue.take().or_else(|| start(self));
            *queue = queue.take().filter(move |queue| queue.send((values, done)).is_ok());
        }
        tokio::select! {
            _ = written => {}
            () = self.health.until_failed() => {}
        }
    }
}

fn start(disk: &Arc<Disk>) -> Option<CacheQueue> {
    disk.start_writer("kiln-cache", |disk, (values, done): CacheWrite, _| {
        disk.health.watch_other(|| disk.cache(&values));
        _ = done.send(());
    })
}
