//! Keeps shards' segments of finished jobs in the store, as ordinary blobs whose handles only nodes know.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use kiln_shard::{BlobError, BlobStore, StoredBlob, ThirdCopy};
use kiln_store::{Durability, Store, StoreError};
use kiln_types::{Object, PackId};
use tokio::{
    runtime,
    task::{JoinError, JoinSet},
};

/// Runs its work on the bulk runtime, because its callers run on the control thread, which must not
/// be held up.
pub(crate) struct SegmentStore {
    pub(crate) store: Store,
    pub(crate) bulk: runtime::Handle,
}

#[async_trait::async_trait]
impl BlobStore for SegmentStore {
    async fn write(
        &self,
        owner: Option<Arc<str>>,
        bytes: Bytes,
        third: ThirdCopy,
    ) -> Result<StoredBlob, BlobError> {
        let store = &self.store;
        let scratch = owner.map_or_else(|| store.scratch(), |it| store.scratch_for(it));
        // This write must not wait for disk space, because other users' segments are queued behind
        // it.
        scratch.stop_waiting_for_room();
        self.on_bulk(async move {
            let blob = [scratch.write_deduplicated(bytes).await?];
            let (mut stored, receipts) = scratch.persist(&blob, Durability::Output).await?;
            if third == ThirdCopy::Needed {
                scratch.await_third_copies().await?;
            }
            Ok(StoredBlob { object: stored.remove(0), receipts, hold: Box::new(scratch) })
        })
        .await
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, BlobError> {
        let (store, blob) = (self.store.clone(), blob.clone());
        // The set ends the read if the user who asked hangs up.
        let mut task = JoinSet::new();
        task.spawn_on(async move { store.read(&blob, range).await }, &self.bulk);
        explain(task.join_next().await.expect("it has a task"))
    }

    async fn is_half_full(&self) -> bool {
        let store = self.store.clone();
        self.on_bulk(async move { store.is_fuller_than(0.5).await }).await.unwrap_or(false)
    }

    async fn is_stranded(&self, blob: &Object) -> bool {
        self.store.is_stranded(blob).await.unwrap_or(false)
    }

    async fn is_lost(&self, user: &str, object: Object) -> bool {
        let (store, user) = (self.store.clone(), user.to_owned());
        let check = async move { Ok(store.is_lost(&user, &object).await) };
        self.store.while_awaited(|_| check).await.unwrap_or(false)
    }

    async fn stranded_among(&self, packs: Vec<PackId>) -> BTreeSet<PackId> {
        self.store.stranded_among(packs).await.unwrap_or_default()
    }
}

impl SegmentStore {
    async fn on_bulk<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, BlobError> {
        explain(self.bulk.spawn(work).await)
    }
}

fn explain<T>(outcome: Result<Result<T, StoreError>, JoinError>) -> Result<T, BlobError> {
    outcome.map_err(StoreError::from).flatten().map_err(|error| match error {
        StoreError::Lost { .. } => BlobError::Lost,
        StoreError::OverQuota(_) => BlobError::OverQuota,
        other => BlobError::Unavailable(other.to_string()),
    })
}
