//! What readers and writers need of their process's own disk, if it is a node's.

use bytes::Bytes;
use kiln_format::{Hash, Pack, RecordKind};
use kiln_types::PackId;

use crate::wire::WritePackError;

/// A node's packs and cache.
#[async_trait::async_trait]
pub trait OwnDisk: Send + Sync {
    /// Whether a record seems to be here, without reading it.
    fn has(&self, pack: PackId, hash: &Hash) -> bool;

    /// Records of one pack, from that or from the cache, verified.
    async fn records(&self, pack: PackId, kind: RecordKind, hashes: &[Hash]) -> Vec<Option<Bytes>>;

    /// Succeeds only once `pack` is fsynced.
    async fn write_pack(&self, pack: Pack) -> Result<(), WritePackError>;

    /// Whether the cache seems to have a value for `key`.
    fn is_cached(&self, key: &Hash) -> bool;

    /// Reads a value from the cache and passes it through `verify`. One that fails is removed.
    async fn cached(
        &self,
        key: &Hash,
        verify: &(dyn Fn(Bytes) -> Option<Bytes> + Sync),
    ) -> Option<Bytes>;

    /// Caches verified values of no more than a chunk's size, if there is room.
    async fn write_to_cache(&self, values: Vec<(Hash, Bytes)>);

    /// The most that the cache may hold at the moment.
    fn cache_limit_bytes(&self) -> u64;
}
