//! Lends this node's disk to its readers and writers.

use std::sync::Arc;

use bytes::Bytes;
use kiln_disk::{Disk, Verify, WriteError};
use kiln_format::{Hash, Pack, RecordKind};
use kiln_objects::{OwnDisk, wire::WritePackError};
use kiln_types::PackId;

pub(super) struct StoreDisk(pub Arc<Disk>);

/// What a pack's writer is told of the disk's error.
pub(super) fn refusal(error: WriteError) -> WritePackError {
    match error {
        WriteError::Full => WritePackError::Full,
        WriteError::Busy => WritePackError::Busy,
        WriteError::Failed(reason) => WritePackError::Failed(reason),
    }
}

#[async_trait::async_trait]
impl OwnDisk for StoreDisk {
    fn has(&self, pack: PackId, hash: &Hash) -> bool {
        self.0.has(pack, hash)
    }

    async fn records(&self, pack: PackId, kind: RecordKind, hashes: &[Hash]) -> Vec<Option<Bytes>> {
        self.0.records(pack, kind, hashes, Verify::Always).await
    }

    async fn write_pack(&self, pack: Pack) -> Result<(), WritePackError> {
        self.0.write_pack(pack).await.map_err(refusal)
    }

    fn is_cached(&self, key: &Hash) -> bool {
        self.0.is_cached(key)
    }

    async fn cached(
        &self,
        key: &Hash,
        verify: &(dyn Fn(Bytes) -> Option<Bytes> + Sync),
    ) -> Option<Bytes> {
        self.0.cached(key, verify).await
    }

    async fn write_to_cache(&self, values: Vec<(Hash, Bytes)>) {
        self.0.write_to_cache(values).await;
    }

    fn cache_limit_bytes(&self) -> u64 {
        self.0.cache_limit_bytes()
    }
}
