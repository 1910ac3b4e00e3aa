//! Packs: records that are stored, copied and collected together.

use std::ops::Range;

use bytes::Bytes;
use kiln_types::PackId;
use serde::{Deserialize, Serialize};

use crate::{
    Chunk, FormatError, Hash, Linked, RecordKind,
    record::{MAX_RECORD_BYTES, prefix},
};

/// The most data in one pack.
pub const MAX_PACK_BYTES: usize = 9 << 20;
pub(crate) const MAX_SLOTS: usize = 8192;
pub(crate) const MAX_REFS: usize = 1024;

const HOOKS_PER_PACK: usize = 4;

/// Where one record lies in its pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// The chunk's or node's hash.
    pub hash: Hash,
    /// The checksum of a node's links. Zero for a chunk.
    pub links_sum: u64,
    /// From the start of the pack's data.
    pub offset_bytes: u32,
    /// The record's length.
    pub len_bytes: u32,
}

impl Slot {
    /// What sort of record it holds.
    pub fn kind(&self) -> RecordKind {
        if self.links_sum == 0 { RecordKind::Chunk } else { RecordKind::Node }
    }

    /// Its place in the pack's data.
    pub fn range(&self) -> Range<usize> {
        self.offset_bytes as usize..self.offset_bytes as usize + self.len_bytes as usize
    }

    /// Whether `record` is exactly what belongs here.
    pub fn verifies(&self, record: &[u8]) -> bool {
        record.len() == self.len_bytes as usize
            && (self.links_sum == 0 || record.ends_with(&self.links_sum.to_le_bytes()))
            && self.kind().verifies(&self.hash, record)
    }
}

/// What is in a pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Which pack.
    pub id: PackId,
    /// How many holders its writer wanted for it.
    pub copies: u8,
    /// The length of its data.
    pub len_bytes: u32,
    /// The other packs that its nodes link to, in order.
    pub refs: Vec<PackId>,
    /// Its records, in order of hash.
    pub slots: Vec<Slot>,
}

impl Manifest {
    /// Where the record that `hash` names is.
    pub fn slot(&self, hash: &Hash) -> Option<&Slot> {
        self.slots.get(self.slots.binary_search_by(|slot| slot.hash.cmp(hash)).ok()?)
    }

    /// The hooks of its first chunk and of a few others, evenly spaced.
    pub fn hooks(&self) -> Vec<u64> {
        let mut chunks: Vec<_> = self.slots.iter().filter(|slot| slot.links_sum == 0).collect();
        chunks.sort_by_key(|slot| slot.offset_bytes);
        let step = chunks.len().div_ceil(HOOKS_PER_PACK).max(1);
        chunks.iter().step_by(step).map(|slot| prefix(&slot.hash)).collect()
    }

    /// Stands for all that is in the pack, since an id is only its writer's choice.
    pub fn digest(&self) -> [u8; 16] {
        let hash = blake3::hash(&postcard::to_stdvec(self).expect("plain data always encodes"));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    /// Checks its bounds and order, so that it is safe to use.
    pub fn check(&self) -> Result<(), FormatError> {
        let len_bytes = self.len_bytes as usize;
        let fits =
            |slot: &Slot| slot.range().end <= len_bytes && slot.range().len() <= MAX_RECORD_BYTES;
        let is_good = len_bytes <= MAX_PACK_BYTES
            && self.slots.len() <= MAX_SLOTS
            && self.refs.len() <= MAX_REFS
            && self.refs.is_sorted()
            && self.slots.is_sorted_by(|a, b| a.hash < b.hash)
            && self.slots.iter().all(fits)
            && self.slots.iter().map(|slot| slot.range().len()).sum::<usize>() == len_bytes;
        is_good.then_some(()).ok_or(FormatError::Malformed("a pack's manifest breaks the rules"))
    }
}

impl Chunk {
    /// What an upload asks the catalog for, to find packs that may hold this chunk's neighbours.
    pub fn hook(&self) -> u64 {
        prefix(&self.hash)
    }
}

/// A whole pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    /// What is in it.
    pub manifest: Manifest,
    /// Its records, end to end.
    pub data: Bytes,
}

impl Pack {
    /// The record that `hash` names, unverified.
    pub fn record(&self, hash: &Hash) -> Option<Bytes> {
        Some(self.data.slice_ref(self.data.get(self.manifest.slot(hash)?.range())?))
    }

    /// Checks every record, and that the manifest owns up to every link.
    pub fn verify(&self) -> Result<(), FormatError> {
        let Manifest { id, refs, slots, len_bytes, .. } = &self.manifest;
        self.manifest.check()?;
        if self.data.len() != *len_bytes as usize {
            return Err(FormatError::Corrupt);
        }
        for slot in slots {
            let record = self.data.get(slot.range()).filter(|record| slot.verifies(record));
            let record = record.ok_or(FormatError::Corrupt)?;
            let is_declared = |pack: PackId| pack == *id || refs.binary_search(&pack).is_ok();
            if slot.kind() == RecordKind::Node
                && !Linked::decode(&slot.hash, record)?
                    .children()
                    .all(|link| is_declared(link.pack))
            {
                return Err(FormatError::Malformed("a pack hides a link"));
            }
        }
        Ok(())
    }
}
