//! Lets only a few of one user's calls be under way at once.
//!
//! Renewals queue with calls: for the leader, for the log and for a quorum. A pace alone cannot keep
//! those queues short, since a busy leader may be slower than any pace.

use std::{collections::BTreeMap, sync::Arc};

use kiln_net::{Peer, Role};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const CALLS_PER_USER: usize = 16;

/// For every user who has called. Only the authority can make more names.
#[derive(Default)]
pub(crate) struct Turns(Mutex<BTreeMap<String, Arc<Semaphore>>>);

impl Turns {
    /// The turn lasts until it is dropped. Operators and nodes need none.
    pub(crate) async fn take(&self, peer: &Peer) -> Option<OwnedSemaphorePermit> {
        if peer.role != Role::User {
            return None;
        }
        let new = || Arc::new(Semaphore::new(CALLS_PER_USER));
        let turns = self.0.lock().entry(peer.name.clone()).or_insert_with(new).clone();
        turns.acquire_owned().await.ok()
    }
}
