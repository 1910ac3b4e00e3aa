//! A pack as it lies on the disk, with each chunk [compressed](kiln_format::compressed) that gains by it.
//!
//! Each holder compresses its own copy. The manifest, the catalog and quotas know only the plain pack.

use std::ops::Range;

use bytes::Bytes;
use kiln_format::{
    Pack, PackManifest, RecordKind, RecordSlot,
    compressed::{compress, expand, may_shrink},
};

pub(crate) struct StoredPack {
    pub manifest: PackManifest,
    pub layout: Layout,
    pub data: Bytes,
}

/// Where each of a manifest's records is in the stored data. It is empty if that is the plain data.
#[derive(Clone, Default)]
pub(crate) struct Layout(Box<[Range<u32>]>);

impl StoredPack {
    /// Whether [`Self::compressed`] has any work to do.
    pub fn may_shrink(pack: &Pack) -> bool {
        let mut chunks = pack.manifest.slots.iter().filter(|it| it.kind() == RecordKind::Chunk);
        chunks.any(|slot| pack.data.get(slot.range()).is_some_and(may_shrink))
    }

    pub fn plain(Pack { manifest, data }: Pack) -> Self {
        Self { manifest, layout: Layout::default(), data }
    }

    /// It takes about 3 ms for each megabyte that shrinks.
    pub fn compressed(pack: Pack) -> Self {
        let slots = &pack.manifest.slots;
        let (mut data, mut places) = (Vec::new(), vec![0..0; slots.len()]);
        for index in in_order_of_data(slots) {
            let (slot, start) = (&slots[index], data.len() as u32);
            let record = pack.data.get(slot.range()).unwrap_or_default();
            let smaller = (slot.kind() == RecordKind::Chunk).then(|| compress(&slot.hash, record));
            data.extend_from_slice(smaller.flatten().as_deref().unwrap_or(record));
            places[index] = start..data.len() as u32;
        }
        match data.len() < pack.data.len() {
            true => {
                Self { manifest: pack.manifest, layout: Layout(places.into()), data: data.into() }
            }
            false => Self::plain(pack),
        }
    }

    /// The plain pack, unverified. A record that cannot be expanded is left as zeros.
    pub fn expanded(self) -> Pack {
        let Self { manifest, layout, data: stored } = self;
        if layout.0.is_empty() {
            return Pack { manifest, data: stored };
        }
        let mut data = vec![0; manifest.len_bytes as usize];
        for slot in &manifest.slots {
            let record = layout.record(&manifest, slot, &stored);
            if let Some(record) = record.filter(|it| it.len() == slot.range().len()) {
                data[slot.range()].copy_from_slice(&record);
            }
        }
        Pack { manifest, data: data.into() }
    }

    /// The manifest, and then each record's stored length unless all are plain. So a plain pack is
    /// written as every earlier format wrote it.
    pub fn encode_header(&self) -> postcard::Result<Vec<u8>> {
        let lengths = Vec::from_iter(self.layout.0.iter().map(|it| it.end - it.start));
        match lengths.is_empty() {
            true => postcard::to_stdvec(&self.manifest),
            false => postcard::to_stdvec(&(&self.manifest, lengths)),
        }
    }
}

/// Reads what [`StoredPack::encode_header`] wrote, if it keeps the rules.
pub(crate) fn decode_header(header: &[u8]) -> Option<(PackManifest, Layout)> {
    let (manifest, rest) = postcard::take_from_bytes::<PackManifest>(header).ok()?;
    manifest.check().ok()?;
    if rest.is_empty() {
        return Some((manifest, Layout::default()));
    }
    let (slots, lengths) = (&manifest.slots, postcard::from_bytes::<Vec<u32>>(rest).ok()?);
    let (mut places, mut end) = (vec![0..0; slots.len()], 0);
    for index in in_order_of_data(slots) {
        let len_bytes = lengths.get(index).filter(|&&it| it <= slots[index].len_bytes)?;
        places[index] = end..end + len_bytes;
        end += len_bytes;
    }
    Some((manifest, Layout(places.into())))
}

fn in_order_of_data(slots: &[RecordSlot]) -> Vec<usize> {
    let mut indexes = Vec::from_iter(0..slots.len());
    indexes.sort_by_key(|&index| slots[index].offset_bytes);
    indexes
}

impl Layout {
    /// The length of the stored data.
    pub fn len_bytes(&self, manifest: &PackManifest) -> u32 {
        self.0.iter().map(|it| it.end).max().unwrap_or(manifest.len_bytes)
    }

    /// Where one of the manifest's records is.
    pub fn place(&self, manifest: &PackManifest, slot: &RecordSlot) -> Range<usize> {
        if self.0.is_empty() {
            return slot.range();
        }
        let place = &self.0[manifest.slots.partition_point(|it| it.hash < slot.hash)];
        place.start as usize..place.end as usize
    }

    /// That record of the stored `data`, plain and unverified.
    pub fn record(
        &self,
        manifest: &PackManifest,
        slot: &RecordSlot,
        data: &Bytes,
    ) -> Option<Bytes> {
        let place = Some(self.place(manifest, slot)).filter(|it| it.end <= data.len())?;
        Some(expand(&slot.hash, data.slice(place)))
    }
}
