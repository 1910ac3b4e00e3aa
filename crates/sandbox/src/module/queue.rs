//! Limits how much work is under way at once, so that no user can take all of it.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::UserKey;

/// A semaphore for each key, which exists only while somebody holds it or waits for it.
pub(super) struct Semaphores<K> {
    permits: usize,
    by_key: Mutex<HashMap<K, Weak<Semaphore>>>,
}

impl<K: Hash + Eq> Semaphores<K> {
    pub(super) fn new(permits: usize) -> Self {
        Self { permits, by_key: Mutex::default() }
    }

    pub(super) async fn acquire(&self, key: K) -> OwnedSemaphorePermit {
        acquire(self.semaphore(key)).await
    }

    fn semaphore(&self, key: K) -> Arc<Semaphore> {
        let mut by_key = self.by_key.lock();
        if let Some(semaphore) = by_key.get(&key).and_then(Weak::upgrade) {
            return semaphore;
        }
        if by_key.len() == by_key.capacity() {
            by_key.retain(|_, semaphore| semaphore.strong_count() > 0);
        }
        let semaphore = Arc::new(Semaphore::new(self.permits));
        by_key.insert(key, Arc::downgrade(&semaphore));
        semaphore
    }
}

/// A two-level queue. A user first waits behind their own work, and only then in the queue that all
/// users share. So however much one user asks for, they never hold or wait for more than `per_user`
/// of the shared permits.
pub(super) struct FairQueue {
    per_user: Semaphores<UserKey>,
    shared: Arc<Semaphore>,
}

/// The right to work, until it is dropped.
pub(super) type Permit = [OwnedSemaphorePermit; 2];

impl FairQueue {
    pub(super) fn new(per_user: usize, total: usize) -> Self {
        Self { per_user: Semaphores::new(per_user), shared: Arc::new(Semaphore::new(total)) }
    }

    pub(super) async fn acquire(&self, user: UserKey) -> Permit {
        [self.per_user.acquire(user).await, acquire(self.shared.clone()).await]
    }
}

async fn acquire(semaphore: Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.acquire_owned().await.expect("nothing closes these semaphores")
}
