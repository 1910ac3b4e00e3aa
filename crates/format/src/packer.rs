//! Gathers one writer's records into packs.
//!
//! A level-1 node goes in with its chunks, so the level above tells where a range's bytes are. Once
//! a writer has filled a pack, its higher nodes go in packs of their own. So a live pack of chunks
//! does not keep its neighbours alive, and references between packs never form a cycle.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kiln_types::{MAX_PACK_RECORDS, ObjectKind, PackId, RecordSet};

use crate::{
    Chunk, Fingerprints, FormatError, Hash, Link, LinkShape, LinkedNode, MerkleNode, Pack,
    PackManifest, Part, RecentMap, RecordKind, RecordSlot, UploadKey,
    fingerprint::Fingerprint,
    node::MAX_FAN_OUT,
    pack::{MAX_PACK_BYTES, MAX_REFS},
    record::MAX_RECORD_BYTES,
};

/// Once a pack has this much, it is sealed at the next end of a level-1 node or of a file.
const FULL_BYTES: usize = 2 << 20;

/// Chunks from about the last 8 GB are remembered.
const KNOWN_RECORDS: usize = 224 << 10;

/// Fills packs with records. A record that it has already written, or knows to be stored, is linked
/// to and not stored again.
#[derive(Debug)]
pub struct Packer {
    last_id: PackId,
    copies: u8,
    chunks: Option<OpenPack>,
    nodes: Option<OpenPack>,
    keeps_nodes_apart: bool,
    /// The records that it has written.
    known: RecentMap<(Hash, u64), PackId>,
    /// The records in other writers' packs, each with its number there.
    stored: RecentMap<Fingerprint, (PackId, u16)>,
    reused: BTreeMap<PackId, RecordSet>,
    avoided: BTreeMap<PackId, RecordSet>,
    sealed: Vec<Pack>,
    upload: Option<UploadIds>,
}

/// An uploaded pack's id is its hash, so until the pack is sealed, links name it by a *draft* id.
#[derive(Debug)]
struct UploadIds {
    key: UploadKey,
    by_draft: BTreeMap<PackId, PackId>,
    drafts: BTreeMap<PackId, PackId>,
}

#[derive(Debug)]
struct OpenPack {
    id: PackId,
    slots: BTreeMap<Hash, RecordSlot>,
    refs: BTreeSet<PackId>,
    data: Vec<u8>,
}

impl Packer {
    /// `seed` must be random. The packs' ids count up from it, and all fall in its shard.
    pub fn new(seed: PackId, copies: u8) -> Self {
        Self {
            last_id: seed,
            copies,
            chunks: None,
            nodes: None,
            keeps_nodes_apart: false,
            known: RecentMap::new(KNOWN_RECORDS),
            stored: RecentMap::new(KNOWN_RECORDS),
            reused: BTreeMap::new(),
            avoided: BTreeMap::new(),
            sealed: Vec::new(),
            upload: None,
        }
    }

    /// A packer for a client, whose packs' ids are [bound to their bytes](UploadKey). Its links
    /// must be passed through [`Self::settled`] before anything but this packer is given them.
    pub fn for_upload(key: UploadKey, copies: u8) -> Self {
        let ids = UploadIds { key, by_draft: BTreeMap::new(), drafts: BTreeMap::new() };
        Self { upload: Some(ids), ..Self::new(key.seed(), copies) }
    }

    /// The link with the id that its pack was given when it was sealed.
    pub fn settled(&self, link: Link) -> Link {
        Link { pack: self.upload.as_ref().map_or(link.pack, |ids| ids.settled(link.pack)), ..link }
    }

    /// Links to the records of a pack that is stored already, instead of storing them again.
    pub fn reuse(&mut self, Fingerprints { pack, records, .. }: &Fingerprints) {
        for &(number, fingerprint) in records {
            if self.stored.get(&fingerprint).is_none() {
                self.stored.insert(fingerprint, (*pack, number));
            }
        }
    }

    /// Like [`Self::reuse`], for a packer that reuses nothing else. It forgets none of them.
    pub fn reuse_all(&mut self, packs: &[&Fingerprints]) {
        self.stored = RecentMap::new(packs.iter().map(|it| it.records.len()).sum());
        packs.iter().for_each(|it| self.reuse(it));
    }

    /// Stops linking to these records of stored packs. Each set replaces any earlier one for the
    /// same pack.
    pub fn avoid(&mut self, records: BTreeMap<PackId, RecordSet>) {
        self.avoided.extend(records);
    }

    /// The records of stored packs that it has linked to since the last call.
    pub fn take_reused(&mut self) -> BTreeMap<PackId, RecordSet> {
        std::mem::take(&mut self.reused)
    }

    /// The packs that have been sealed since the last call.
    pub fn take_sealed(&mut self) -> Vec<Pack> {
        std::mem::take(&mut self.sealed)
    }

    /// Roughly what its open packs, and its memory of earlier records, take up.
    pub fn memory_bytes(&self) -> usize {
        let open = self.chunks.iter().chain(&self.nodes);
        open.map(|open| open.data.len()).sum::<usize>()
            + self.known.memory_bytes()
            + self.stored.memory_bytes()
    }

    /// Seals the open packs, however little is in them.
    pub fn flush(&mut self) {
        self.seal(false);
        self.seal(true);
        self.keeps_nodes_apart = false;
    }

    /// A record that is not sealed yet.
    pub fn open_record(&self, pack: PackId, hash: &Hash) -> Option<Bytes> {
        let open =
            [&self.chunks, &self.nodes].into_iter().flatten().find(|open| open.id == pack)?;
        Some(Bytes::copy_from_slice(open.data.get(open.slots.get(hash)?.range())?))
    }

    /// Adds a chunk, unless it can link to a copy.
    pub fn add_chunk(&mut self, chunk: &Chunk) -> Link {
        let pack = self.add(false, (chunk.hash, 0), &chunk.bytes, []);
        let part = Part { hash: chunk.hash, len_bytes: chunk.bytes.len() as u64 };
        Link { part, shape: LinkShape { kind: ObjectKind::Blob, level: Some(0) }, pack }
    }

    /// Adds a node whose children are in `packs`, unless it can link to a copy.
    pub fn add_node(
        &mut self,
        node: MerkleNode,
        mut packs: Vec<PackId>,
    ) -> Result<Link, FormatError> {
        // A node that named one pack by both its ids would change its length when it is sealed.
        if let Some(UploadIds { drafts, .. }) = &self.upload {
            packs.iter_mut().for_each(|pack| *pack = *drafts.get(pack).unwrap_or(pack));
        }
        let len_bytes = node.len_bytes().ok_or(FormatError::Malformed("it is too long"))?;
        let shape = LinkShape { kind: node.kind(), level: Some(node.level()) };
        let apart = self.keeps_nodes_apart && !matches!(node, MerkleNode::Blob { level: 1, .. });
        let linked = LinkedNode { node, packs };
        let encoded = linked.encode();
        let refs = linked.children().map(|link| link.pack);
        let pack = self.add(apart, (encoded.hash, encoded.links_sum), &encoded.record, refs);
        self.seal_if_full(apart);
        Ok(Link { part: Part { hash: encoded.hash, len_bytes }, shape, pack })
    }

    fn add(
        &mut self,
        apart: bool,
        (hash, links_sum): (Hash, u64),
        record: &[u8],
        refs: impl IntoIterator<Item = PackId>,
    ) -> PackId {
        let own = self.known.get(&(hash, links_sum)).copied();
        if let Some(pack) = own.or_else(|| self.link_to_stored(&hash, links_sum)) {
            return pack;
        }
        // A writer that has filled one pack will likely fill the next, and growing it would copy it.
        let room_bytes =
            if self.keeps_nodes_apart && !apart { 2 * FULL_BYTES + MAX_RECORD_BYTES } else { 0 };
        let open = if apart { &mut self.nodes } else { &mut self.chunks };
        let open = open.get_or_insert_with(|| {
            self.last_id =
                PackId(u128::from_be_bytes(self.last_id.0).wrapping_add(1).to_be_bytes());
            OpenPack {
                id: self.last_id,
                slots: BTreeMap::new(),
                refs: BTreeSet::new(),
                data: Vec::with_capacity(room_bytes),
            }
        });
        let id = open.id;
        // If the same node is here with other links, those serve just as well.
        open.slots.entry(hash).or_insert_with(|| {
            let (offset_bytes, len_bytes) = (open.data.len() as u32, record.len() as u32);
            open.data.extend_from_slice(record);
            open.refs.extend(refs.into_iter().filter(|&pack| pack != id));
            RecordSlot { hash, links_sum, offset_bytes, len_bytes }
        });
        if open.data.len() + MAX_RECORD_BYTES > MAX_PACK_BYTES
            || open.slots.len() == MAX_PACK_RECORDS
            || open.refs.len() + MAX_FAN_OUT > MAX_REFS
        {
            self.seal(apart);
        }
        self.known.insert((hash, links_sum), id);
        id
    }

    /// Another writer's pack that has this record, if there is one that may be linked to.
    fn link_to_stored(&mut self, hash: &Hash, links_sum: u64) -> Option<PackId> {
        // Most tasks reuse nothing, and so compute no fingerprints.
        if self.stored.is_empty() {
            return None;
        }
        let &mut (pack, number) = self.stored.get(&Fingerprint::of(hash, links_sum))?;
        if self.avoided.get(&pack).is_some_and(|records| records.contains(number)) {
            return None;
        }
        self.reused.entry(pack).or_default().insert(number);
        Some(pack)
    }

    /// Called between level-1 nodes, and between files.
    pub(crate) fn seal_if_full(&mut self, apart: bool) {
        let open = if apart { &self.nodes } else { &self.chunks };
        if open.as_ref().is_some_and(|open| open.data.len() >= FULL_BYTES) {
            self.seal(apart);
        }
    }

    fn seal(&mut self, apart: bool) {
        let open = if apart { self.nodes.take() } else { self.chunks.take() };
        let Some(OpenPack { id, slots, refs, mut data }) = open else { return };
        // A pack's hash covers the ids of those that it links to, so they must be sealed first.
        if self.upload.is_some() && self.chunks.as_ref().is_some_and(|it| refs.contains(&it.id)) {
            self.seal(false);
        }
        let mut manifest = PackManifest {
            id,
            copies: self.copies,
            len_bytes: data.len() as u32,
            refs: refs.into_iter().collect(),
            slots: slots.into_values().collect(),
            pruned: None,
        };
        if let Some(ids) = &mut self.upload {
            ids.bind(&mut manifest, &mut data).expect("a packer's own records are well formed");
        }
        self.sealed.push(Pack { manifest, data: data.into() });
        self.keeps_nodes_apart = true;
    }
}

impl UploadIds {
    fn settled(&self, pack: PackId) -> PackId {
        self.by_draft.get(&pack).copied().unwrap_or(pack)
    }

    /// Gives a full pack its id, and replaces every draft id in it.
    fn bind(&mut self, manifest: &mut PackManifest, data: &mut [u8]) -> Result<(), FormatError> {
        self.relink(manifest, data)?;
        let (draft, id) = (manifest.id, self.key.id_of(manifest, data)?);
        self.by_draft.insert(draft, id);
        self.drafts.insert(id, draft);
        self.relink(manifest, data)
    }

    fn relink(&self, manifest: &mut PackManifest, data: &mut [u8]) -> Result<(), FormatError> {
        for slot in manifest.slots.iter_mut().filter(|slot| slot.kind() == RecordKind::Node) {
            let mut node = LinkedNode::decode(&slot.hash, &data[slot.range()])?;
            node.packs.iter_mut().for_each(|pack| *pack = self.settled(*pack));
            let encoded = node.encode();
            slot.links_sum = encoded.links_sum;
            data[slot.range()].copy_from_slice(&encoded.record);
        }
        manifest.id = self.settled(manifest.id);
        manifest.refs.iter_mut().for_each(|pack| *pack = self.settled(*pack));
        manifest.refs.sort();
        Ok(())
    }
}
