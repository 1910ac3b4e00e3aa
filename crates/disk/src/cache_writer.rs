//! One thread writes the cache. Even a write to the page cache blocks on a disk that hangs, and on a
//! runtime's thread it would stop all else there.

use std::sync::{Arc, Weak, mpsc};

use bytes::Bytes;
use kiln_format::Hash;
use tokio::sync::oneshot;

use super::Disk;

pub(super) type CacheQueue = mpsc::Sender<(Vec<(Hash, Bytes)>, oneshot::Sender<()>)>;

impl Disk {
    /// Like [`Self::cache`], but it does not block, and gives up if the disk fails or hangs.
    pub async fn write_to_cache(self: &Arc<Self>, values: Vec<(Hash, Bytes)>) {
        if values.is_empty() || self.health.has_failed() {
            return;
        }
        let (done, written) = oneshot::channel();
        {
            let mut queue = self.cache_writer.lock();
            *queue = queue.take().or_else(|| start(Arc::downgrade(self)));
            *queue = queue.take().filter(move |queue| queue.send((values, done)).is_ok());
        }
        tokio::select! {
            _ = written => {}
            () = self.health.until_failed() => {}
        }
    }
}

fn start(disk: Weak<Disk>) -> Option<CacheQueue> {
    let (writes, waiting): (CacheQueue, _) = mpsc::channel();
    let run = move || {
        while let (Ok((values, done)), Some(disk)) = (waiting.recv(), disk.upgrade()) {
            disk.health.watch_other(|| disk.cache(&values));
            _ = done.send(());
        }
    };
    std::thread::Builder::new().name("kiln-cache".into()).spawn(run).ok()?;
    Some(writes)
}
