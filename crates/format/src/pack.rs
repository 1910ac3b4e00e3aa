//! Packs: records that are stored, copied and collected together.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use kiln_types::{MAX_PACK_RECORDS, PackId, RecordSet, WriterId};
use serde::{Deserialize, Serialize};

use crate::{
    Chunk, FormatError, Hash, LinkedNode, RecordKind,
    record::{MAX_RECORD_BYTES, prefix},
};

/// The most data in one pack.
pub const MAX_PACK_BYTES: usize = 9 << 20;
pub(crate) const MAX_REFS: usize = 1024;

const HOOKS_PER_PACK: usize = 4;
/// What a record's slot takes in each holder's memory, and at most about as much on its disk.
const SLOT_BYTES: u32 = size_of::<RecordSlot>() as u32;

/// Where one record lies in its pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordSlot {
    /// The chunk's or node's hash.
    pub hash: Hash,
    /// The checksum of a node's links. Zero for a chunk.
    pub links_sum: u64,
    /// From the start of the pack's data.
    pub offset_bytes: u32,
    /// The record's length.
    pub len_bytes: u32,
}

impl RecordSlot {
    /// What sort of record it holds.
    pub fn kind(&self) -> RecordKind {
        if self.links_sum == 0 { RecordKind::Chunk } else { RecordKind::Node }
    }

    /// What the record takes up, with this slot.
    pub fn size_bytes(&self) -> u32 {
        self.len_bytes.saturating_add(SLOT_BYTES)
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
pub struct PackManifest {
    /// Which pack.
    pub id: PackId,
    /// How many holders its writer wanted for it.
    pub copies: u8,
    /// The length of its data.
    pub len_bytes: u32,
    /// The other packs that its nodes link to, in order.
    pub refs: Vec<PackId>,
    /// Its records, in order of hash.
    pub slots: Vec<RecordSlot>,
    /// Set if this copy lacks some of the records that the pack was written with.
    pub pruned: Option<Pruned>,
}

/// What a pruned copy remembers of the pack as it was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pruned {
    /// The digest of the original manifest.
    pub digest: [u8; 16],
    /// The records that have gone.
    pub dropped: RecordSet,
}

impl PackManifest {
    /// Where the record that `hash` names is.
    pub fn slot(&self, hash: &Hash) -> Option<&RecordSlot> {
        self.slots.get(self.slots.binary_search_by(|slot| slot.hash.cmp(hash)).ok()?)
    }

    /// The records that have been pruned from this copy.
    pub fn dropped(&self) -> RecordSet {
        self.pruned.as_ref().map(|pruned| pruned.dropped.clone()).unwrap_or_default()
    }

    /// Its records, each with the number that stands for it in a [`RecordSet`].
    pub fn numbered_slots(&self) -> impl Iterator<Item = (u16, &RecordSlot)> {
        let dropped = self.dropped();
        (0..=u16::MAX).filter(move |&number| !dropped.contains(number)).zip(&self.slots)
    }

    /// Finds records by their hashes, with their numbers. Make it once for many lookups.
    pub fn index<'a>(&'a self) -> impl Fn(&Hash) -> Option<(u16, &'a RecordSlot)> {
        let numbered = Vec::from_iter(self.numbered_slots());
        move |hash| Some(numbered[numbered.binary_search_by_key(hash, |it| it.1.hash).ok()?])
    }

    /// What those of `records` that it has take up.
    pub fn size_of(&self, records: &RecordSet) -> u32 {
        let slots = self.numbered_slots().filter(|&(number, _)| records.contains(number));
        slots.map(|(_, slot)| slot.size_bytes()).sum()
    }

    /// What all its records take up.
    pub fn size_bytes(&self) -> u32 {
        self.slots.iter().map(RecordSlot::size_bytes).fold(0, u32::saturating_add)
    }

    /// The manifest of a copy from which `records` have been pruned too. It keeps all of this
    /// manifest's references, since only [`Pack::without`] can tell which are no longer needed.
    pub fn without(&self, records: &RecordSet) -> Self {
        let (gone, kept): (Vec<_>, Vec<_>) =
            self.numbered_slots().partition(|&(number, _)| records.contains(number));
        if gone.is_empty() {
            return self.clone();
        }
        let (mut slots, mut len_bytes) = (Vec::from_iter(kept.iter().map(|it| *it.1)), 0);
        slots.sort_by_key(|slot| slot.offset_bytes);
        for slot in &mut slots {
            (slot.offset_bytes, len_bytes) = (len_bytes, len_bytes + slot.len_bytes);
        }
        slots.sort_by_key(|slot| slot.hash);
        let dropped = self.dropped().union(&gone.iter().map(|it| it.0).collect());
        let pruned = Some(Pruned { digest: self.digest(), dropped });
        Self { len_bytes, refs: self.refs.clone(), slots, pruned, ..*self }
    }

    /// A sample of its chunks' hash prefixes, for deduplication: that of the first chunk and a few
    /// others, evenly spaced.
    pub fn hooks(&self) -> Vec<u64> {
        let mut chunks: Vec<_> = self.slots.iter().filter(|slot| slot.links_sum == 0).collect();
        chunks.sort_by_key(|slot| slot.offset_bytes);
        let step = chunks.len().div_ceil(HOOKS_PER_PACK).max(1);
        chunks.iter().step_by(step).map(|slot| prefix(&slot.hash)).collect()
    }

    /// A hash of the manifest that the pack was written with. A task's pack needs it, since its id
    /// is only a number, and a recomputation may write other bytes under that.
    pub fn digest(&self) -> [u8; 16] {
        if let Some(pruned) = &self.pruned {
            return pruned.digest;
        }
        let hash = blake3::hash(&postcard::to_stdvec(self).expect("plain data always encodes"));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    /// Checks its bounds and order, so that it is safe to use.
    pub fn check(&self) -> Result<(), FormatError> {
        let len_bytes = self.len_bytes as usize;
        let fits = |slot: &RecordSlot| {
            slot.range().end <= len_bytes && slot.range().len() <= MAX_RECORD_BYTES
        };
        let is_good = len_bytes <= MAX_PACK_BYTES
            && self.slots.len() <= MAX_PACK_RECORDS
            && self.pruned.as_ref().is_none_or(|pruned| !pruned.dropped.is_oversized())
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
    pub manifest: PackManifest,
    /// Its records, end to end.
    pub data: Bytes,
}

impl Pack {
    /// The record that `hash` names, unverified.
    pub fn record(&self, hash: &Hash) -> Option<Bytes> {
        Some(self.data.slice_ref(self.data.get(self.manifest.slot(hash)?.range())?))
    }

    /// The pack as it would be if `writer` had written it. Links to the original writer's other
    /// packs are changed likewise.
    pub fn with_writer(&self, writer: WriterId) -> Result<Self, FormatError> {
        let own = self.manifest.id.writer();
        let rename = |pack: &mut PackId| {
            *pack = if pack.writer() == own { pack.with_writer(writer) } else { *pack };
        };
        let (mut manifest, mut data) = (self.manifest.clone(), Vec::with_capacity(self.data.len()));
        manifest.slots.sort_by_key(|slot| slot.offset_bytes);
        for slot in &mut manifest.slots {
            let record = self.data.get(slot.range()).ok_or(FormatError::Corrupt)?;
            slot.offset_bytes = data.len() as u32;
            if slot.kind() == RecordKind::Chunk {
                data.extend_from_slice(record);
                continue;
            }
            let mut node = LinkedNode::decode(&slot.hash, record)?;
            node.packs.iter_mut().for_each(rename);
            let encoded = node.encode();
            (slot.links_sum, slot.len_bytes) = (encoded.links_sum, encoded.record.len() as u32);
            data.extend(encoded.record);
        }
        manifest.slots.sort_by_key(|slot| slot.hash);
        rename(&mut manifest.id);
        manifest.refs.iter_mut().for_each(rename);
        manifest.refs.sort();
        manifest.len_bytes = data.len() as u32;
        Ok(Self { manifest, data: data.into() })
    }

    /// Puts a pack together from the records of `manifest`, and verifies them. It refers only to the
    /// packs that they link to.
    pub fn assemble(manifest: PackManifest, data: Bytes) -> Result<Self, FormatError> {
        let mut pack = Self { manifest, data };
        pack.manifest.refs = pack.verified_refs()?;
        Ok(pack)
    }

    /// The pack with these records pruned. Those that stay are verified.
    pub fn without(&self, records: &RecordSet) -> Result<Self, FormatError> {
        let manifest = self.manifest.without(records);
        let mut data = vec![0; manifest.len_bytes as usize];
        for slot in &manifest.slots {
            let record = self.record(&slot.hash).ok_or(FormatError::Corrupt)?;
            data[slot.range()].copy_from_slice(&record);
        }
        Self::assemble(manifest, data.into())
    }

    /// Checks every record, and that the manifest refers to exactly the packs that the records link
    /// to. A reference without a link would keep another pack alive, and pruning could never remove
    /// it.
    pub fn verify(&self) -> Result<(), FormatError> {
        let is_exact = self.verified_refs()? == self.manifest.refs;
        is_exact.then_some(()).ok_or(FormatError::Malformed("a pack misstates its links"))
    }

    /// Checks every record, and returns the other packs that they link to, in order.
    fn verified_refs(&self) -> Result<Vec<PackId>, FormatError> {
        let PackManifest { id, slots, len_bytes, .. } = &self.manifest;
        self.manifest.check()?;
        if self.data.len() != *len_bytes as usize {
            return Err(FormatError::Corrupt);
        }
        let mut refs = BTreeSet::new();
        for slot in slots {
            let record = self.data.get(slot.range()).filter(|record| slot.verifies(record));
            let record = record.ok_or(FormatError::Corrupt)?;
            if slot.kind() == RecordKind::Node {
                refs.extend(
                    LinkedNode::decode(&slot.hash, record)?.children().map(|link| link.pack),
                );
            }
        }
        refs.remove(id);
        Ok(Vec::from_iter(refs))
    }
}
