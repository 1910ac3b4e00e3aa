//! Starts the disk's two writers, each of which works off a queue: one of packs, and one for the cache.

use std::{sync::Arc, time::Duration};

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::Disk;

/// What a disk's writers run on.
#[derive(Clone, Copy, Default)]
pub enum Writers {
    /// A thread each, which nothing else can hold up.
    #[default]
    Threads,
    /// Tasks, which block the disk's runtime. This is for a simulation, whose clock threads would not follow.
    Tasks {
        /// Says how long each write waits before it starts.
        latency: fn() -> Duration,
    },
}

impl Disk {
    /// The same disk, with other writers. Call this before the first write.
    pub fn with_writers(self, writers: Writers) -> Self {
        Self { writers, ..self }
    }

    /// Returns the queue of a new writer. `write` is given an item, and may take any that wait behind it.
    pub(crate) fn start_writer<T: Send + 'static>(
        self: &Arc<Self>,
        name: &str,
        mut write: impl FnMut(&Self, T, &mut UnboundedReceiver<T>) + Send + 'static,
    ) -> Option<UnboundedSender<T>> {
        let ((queue, mut waiting), disk) = (unbounded_channel(), Arc::downgrade(self));
        if let Writers::Tasks { latency } = self.writers {
            self.runtime.spawn(async move {
                while let (Some(first), Some(disk)) = (waiting.recv().await, disk.upgrade()) {
                    tokio::time::sleep(latency()).await;
                    write(&disk, first, &mut waiting);
                }
            });
            return Some(queue);
        }
        let run = move || {
            while let (Some(first), Some(disk)) = (waiting.blocking_recv(), disk.upgrade()) {
                write(&disk, first, &mut waiting);
            }
        };
        std::thread::Builder::new().name(name.into()).spawn(run).ok().map(|_| queue)
    }
}
