//! Reads the store on behalf of the check of a record.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use indexmap::IndexMap;
use kiln_observation::{Abandoned, ObjectReader, PAGE_LEN};
use kiln_store::Store;
use kiln_types::{Handle, Item, Object, TreeEntry};
use parking_lot::Mutex;
use tokio::{
    task::consume_budget,
    time::{Instant, timeout},
};

/// Comparing with an earlier blob only saves reading the new one, so it is given up after this
/// long.
const COMPARE_WITHIN: Duration = Duration::from_secs(1);
/// An earlier blob that was unavailable is not requested again for this long.
const UNAVAILABLE_FOR: Duration = Duration::from_secs(10);
const MAX_UNAVAILABLE: usize = 1024;

pub(super) struct StoredObjects {
    store: Store,
    unavailable: Mutex<IndexMap<Handle, Instant>>,
}

impl StoredObjects {
    pub(super) fn new(store: Store) -> Self {
        Self { store, unavailable: Mutex::default() }
    }

    fn note_unavailable(&self, blob: Handle) {
        let mut unavailable = self.unavailable.lock();
        if unavailable.len() >= MAX_UNAVAILABLE {
            unavailable.shift_remove_index(0);
        }
        unavailable.insert(blob, Instant::now() + UNAVAILABLE_FOR);
    }
}

/// Cached data is returned without yielding, so each method consumes Tokio's budget to let other
/// tasks run.
#[async_trait::async_trait]
impl ObjectReader for StoredObjects {
    async fn lookup(&self, folder: &Object, name: &str) -> Result<Option<Item>, Abandoned> {
        consume_budget().await;
        let entry = self.store.lookup(folder, name).await.map_err(|_| Abandoned)?;
        Ok(entry.map(|entry| entry.item))
    }

    async fn list(&self, folder: &Object, after: &str) -> Result<Vec<TreeEntry>, Abandoned> {
        consume_budget().await;
        self.store.list(folder, Some(after), PAGE_LEN).await.map_err(|_| Abandoned)
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, Abandoned> {
        consume_budget().await;
        self.store.read(blob, range).await.map_err(|_| Abandoned)
    }

    async fn agree(&self, earlier: &Object, blob: &Object, range: Range<u64>) -> bool {
        consume_budget().await;
        let until = self.unavailable.lock().get(&earlier.handle).copied();
        if until.is_some_and(|until| Instant::now() < until) {
            return false;
        }
        let agree = timeout(COMPARE_WITHIN, self.store.have_same_chunks(earlier, blob, range));
        agree.await.ok().and_then(Result::ok).unwrap_or_else(|| {
            self.note_unavailable(earlier.handle);
            false
        })
    }
}
