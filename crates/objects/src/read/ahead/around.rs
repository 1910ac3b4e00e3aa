//! Read-around, for files that are read in no order, such as a compiler's headers.
//!
//! Once a task has missed a few files of one folder, each further miss fetches all the small files
//! in the same leaf of that folder, which are a few dozen. They were stored side by side, so that
//! is usually one call. What matters most is that a holder of common headers is called a few times
//! by each node, and not once for each file.

use kiln_format::{Hash, Link, MerkleNode, RecentMap, RecordKind};
use kiln_types::{Object, ObjectKind};

use super::walks::ENTRIES_PER_NODE;
use crate::read::Reader;

/// One miss says nothing: many tasks each read one file of a folder, such as their own source.
const MIN_MISSES: u64 = 2;
/// A task must have missed once for this many of the folder's leaves. Otherwise it is picking a few
/// files out of very many, and is unlikely to want their neighbours.
const LEAVES_PER_MISS: u64 = 8;
/// A task must also have missed once for this many of the bytes that would be fetched. So large
/// files, which gain little from sharing a call, need more evidence.
const BYTES_PER_MISS: u64 = 256 << 10;
/// A leaf is fetched only by a cache that has room for this many times as much.
const ROOM_PER_BYTE: u64 = 16;
/// An attempt's misses are counted in up to twice this many folders.
const COUNTED_FOLDERS: usize = 128;

/// How many files an attempt has missed in each folder.
pub(super) struct FolderMisses(RecentMap<Hash, u64>);

impl Default for FolderMisses {
    fn default() -> Self {
        Self(RecentMap::new(COUNTED_FOLDERS))
    }
}

impl FolderMisses {
    /// Counts a miss, and returns the folder's count.
    pub fn add(&mut self, folder: Hash) -> u64 {
        let count = self.0.remove(&folder).unwrap_or(0) + 1;
        *self.0.insert(folder, count)
    }
}

impl Reader {
    /// Starts to fetch the files around `name`, if `miss_count` misses in its folder justify that.
    pub(super) fn read_around(&self, folder: &Object, name: &str, miss_count: u64) {
        let is_dense = |leaf_count| miss_count >= MIN_MISSES.max(leaf_count / LEAVES_PER_MISS);
        if !self.estimate_leaf_count(folder).is_some_and(is_dense) {
            return;
        }
        let Some(leaf) = self.leaf_in_memory(folder, name) else { return };
        let is_wanted = |link: &Link| {
            let is_small_file =
                link.shape.kind == ObjectKind::Blob && link.record_kind() == RecordKind::Chunk;
            is_small_file && !self.records.has(link)
        };
        let files = Vec::from_iter(leaf.children().filter(is_wanted));
        let len_bytes = files.iter().map(|it| it.part.len_bytes).fold(0, u64::saturating_add);
        let room_bytes = self.records.cache_limit_bytes() / ROOM_PER_BYTE;
        if len_bytes <= room_bytes.min(miss_count * BYTES_PER_MISS) {
            self.records.warm(files.into_iter());
        }
    }

    /// Estimates from a folder's root, if that is in memory.
    fn estimate_leaf_count(&self, folder: &Object) -> Option<u64> {
        let root = self.admitted_node(&self.hinted_root(folder)?)?;
        let MerkleNode::Branch { parts, .. } = root.node() else { return Some(1) };
        let levels_between = u32::from(root.node().level().saturating_sub(2));
        let leaves_per_part = (ENTRIES_PER_NODE as u64).saturating_pow(levels_between);
        Some(leaves_per_part.saturating_mul(parts.len() as u64))
    }
}
