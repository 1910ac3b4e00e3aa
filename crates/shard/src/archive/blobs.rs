//! What the archive needs from the store.

use std::{
    any::Any,
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use kiln_types::{Handle, Object, ObjectKind, PackId, Receipt};
use parking_lot::Mutex;

/// Stores blobs as durably as jobs' outputs.
#[async_trait::async_trait]
pub trait BlobStore: Send + Sync + 'static {
    /// Returns once the blob is durable. If it has an `owner`, it must fit in that user's quota.
    async fn write(
        &self,
        owner: Option<Arc<str>>,
        bytes: Bytes,
        third: ThirdCopy,
    ) -> Result<StoredBlob, BlobError>;

    /// Part of a blob that was written here or on another node.
    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, BlobError>;

    /// Whether the cluster's disks are known to be over half full.
    async fn is_half_full(&self) -> bool;

    /// Whether the blob's holders are all down. A read waits a good while for them to come back.
    async fn is_stranded(&self, blob: &Object) -> bool;

    /// Whether a part of `object` has been lost, and not merely collected. `user` has asked.
    async fn is_lost(&self, _user: &str, _object: Object) -> bool {
        false
    }

    /// Those of `packs` of which no node that is up is known to have a copy.
    async fn stranded_among(&self, _packs: Vec<PackId>) -> BTreeSet<PackId> {
        BTreeSet::new()
    }
}

/// Whether a write needs a third copy, in a cluster that has three nodes to store it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ThirdCopy {
    /// It takes the place of something that has three.
    Needed,
    /// Repair makes that copy later if no node has room for it now, as it does for an upload.
    IfRoom,
}

/// A blob that has just been written.
pub struct StoredBlob {
    /// The blob, with hints.
    pub object: Object,
    /// Who has it.
    pub receipts: Vec<Receipt>,
    /// The blob is not collected until this is dropped.
    pub hold: Box<dyn Any + Send>,
}

/// Why a blob could not be written or read.
#[derive(Clone, Debug, thiserror::Error)]
pub enum BlobError {
    /// Each of its holders has lost it, or has been down for long.
    #[error("every copy of a segment of finished jobs is lost")]
    Lost,
    /// Its owner has no room for it.
    #[error("the user is over their storage quota")]
    OverQuota,
    /// It may work later.
    #[error("{0}")]
    Unavailable(String),
}

/// A store for tests and the simulation. Its clones share their blobs.
#[derive(Clone, Debug, Default)]
pub struct MemoryBlobs(Arc<Mutex<Vec<Bytes>>>, Arc<AtomicBool>);

impl MemoryBlobs {
    /// Takes every holder down for good, so that reads never end.
    pub fn strand(&self) {
        self.1.store(true, Relaxed);
    }

    /// Loses every copy of the latest `count` blobs. No more may be written afterwards.
    pub fn lose_latest(&self, count: usize) {
        let mut blobs = self.0.lock();
        let kept_count = blobs.len().saturating_sub(count);
        blobs.truncate(kept_count);
    }
}

#[async_trait::async_trait]
impl BlobStore for MemoryBlobs {
    async fn write(
        &self,
        _owner: Option<Arc<str>>,
        bytes: Bytes,
        _: ThirdCopy,
    ) -> Result<StoredBlob, BlobError> {
        let mut blobs = self.0.lock();
        // A blob's place in the list stands in for its hash.
        let mut handle =
            Handle { kind: ObjectKind::Blob, len_bytes: bytes.len() as u64, hash: [0; 32] };
        handle.hash[..8].copy_from_slice(&(blobs.len() as u64).to_le_bytes());
        blobs.push(bytes);
        Ok(StoredBlob { object: handle.into(), receipts: Vec::new(), hold: Box::new(()) })
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, BlobError> {
        if self.is_stranded(blob).await {
            std::future::pending::<()>().await;
        }
        let place = blob.handle.hash.first_chunk().map_or(u64::MAX, |it| u64::from_le_bytes(*it));
        let bytes = self.0.lock().get(place as usize).cloned().ok_or(BlobError::Lost)?;
        Ok(bytes.slice(range.start as usize..range.end as usize))
    }

    async fn is_half_full(&self) -> bool {
        false
    }

    async fn is_stranded(&self, _blob: &Object) -> bool {
        self.1.load(Relaxed)
    }

    async fn stranded_among(&self, packs: Vec<PackId>) -> BTreeSet<PackId> {
        packs.into_iter().filter(|_| self.1.load(Relaxed)).collect()
    }
}
