//! How far a node is behind with what others have sent it.
//!
//! A peer whose message waits here has not been silent. So whoever times peers reads the clock
//! through [`Queue::served_until`].

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Where peers' messages wait in this process. Clones share it.
#[derive(Clone, Default)]
pub struct Backlog {
    /// The sessions' connections that have yet to be let in.
    pub handshakes: Queue,
    /// What has come on open connections, and has yet to be read.
    pub reads: Queue,
}

/// How many of the things that still wait came at each time.
#[derive(Clone, Default)]
pub struct Queue(Arc<Mutex<BTreeMap<Instant, usize>>>);

/// Something that waits in a [`Queue`] until this is dropped.
#[must_use]
pub struct Waiting {
    queue: Queue,
    since: Instant,
}

impl Queue {
    /// Notes that something has begun to wait.
    pub fn enter(&self) -> Waiting {
        let since = Instant::now();
        *self.0.lock().entry(since).or_default() += 1;
        Waiting { queue: self.clone(), since }
    }

    /// All that came before this time has been served.
    pub fn served_until(&self) -> Instant {
        self.0.lock().first_key_value().map_or_else(Instant::now, |(&since, _)| since)
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let mut counts = self.queue.0.lock();
        if let Some(count @ 2..) = counts.remove(&self.since) {
            counts.insert(self.since, count - 1);
        }
    }
}
