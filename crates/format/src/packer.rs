//! Gathers one writer's records into packs.
//!
//! A level-1 node goes in with its chunks, so the level above tells where a range's bytes are. Once
//! a writer has filled a pack, its higher nodes go in packs of their own. So a live pack of chunks
//! does not keep its neighbours alive, and references between packs never form a cycle.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kiln_types::{Kind, PackId};

use crate::{
    Chunk, FormatError, Hash, Link, Linked, Manifest, Node, Pack, Part, Recent, Shape, Slot,
    node::MAX_FAN_OUT,
    pack::{MAX_PACK_BYTES, MAX_REFS, MAX_SLOTS},
    record::MAX_RECORD_BYTES,
};

/// A pack is sealed at the first good place after this.
const FULL_BYTES: usize = 2 << 20;

/// Chunks from about the last 8 GB are remembered.
const KNOWN_RECORDS: usize = 224 << 10;

/// Fills packs, and never stores a record that it knows a place for.
#[derive(Debug)]
pub struct Packer {
    last_id: PackId,
    copies: u8,
    chunks: Option<OpenPack>,
    nodes: Option<OpenPack>,
    keeps_nodes_apart: bool,
    known: Recent<(Hash, u64), PackId>,
    sealed: Vec<Pack>,
}

#[derive(Debug)]
struct OpenPack {
    id: PackId,
    slots: BTreeMap<Hash, Slot>,
    refs: BTreeSet<PackId>,
    data: Vec<u8>,
}

impl Packer {
    /// `seed` must be random. The packs' ids count up from it, and all fall in its shard.
    pub fn new(seed: PackId, copies: u8) -> Self {
        let known = Recent::new(KNOWN_RECORDS);
        let (chunks, nodes, sealed) = (None, None, Vec::new());
        Self { last_id: seed, copies, chunks, nodes, keeps_nodes_apart: false, known, sealed }
    }

    /// Links to the records of a pack that is stored already, instead of storing them again.
    pub fn reuse(&mut self, manifest: &Manifest) {
        for slot in &manifest.slots {
            let key = (slot.hash, slot.links_sum);
            if self.known.get(&key).is_none() {
                self.known.insert(key, manifest.id);
            }
        }
    }

    /// The packs that have been sealed since the last call.
    pub fn take_sealed(&mut self) -> Vec<Pack> {
        std::mem::take(&mut self.sealed)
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

    pub(crate) fn add_chunk(&mut self, chunk: &Chunk) -> Link {
        let pack = self.add(false, (chunk.hash, 0), &chunk.bytes, []);
        let part = Part { hash: chunk.hash, len_bytes: chunk.bytes.len() as u64 };
        Link { part, shape: Shape { kind: Kind::Blob, level: Some(0) }, pack }
    }

    pub(crate) fn add_node(&mut self, node: Node, packs: Vec<PackId>) -> Result<Link, FormatError> {
        let len_bytes = node.len_bytes().ok_or(FormatError::Malformed("it is too long"))?;
        let shape = Shape { kind: node.kind(), level: Some(node.level()) };
        let apart = self.keeps_nodes_apart && !matches!(node, Node::Blob { level: 1, .. });
        let linked = Linked { node, packs };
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
        if let Some(&mut pack) = self.known.get(&(hash, links_sum)) {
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
            Slot { hash, links_sum, offset_bytes, len_bytes }
        });
        if open.data.len() + MAX_RECORD_BYTES > MAX_PACK_BYTES
            || open.slots.len() == MAX_SLOTS
            || open.refs.len() + MAX_FAN_OUT > MAX_REFS
        {
            self.seal(apart);
        }
        self.known.insert((hash, links_sum), id);
        id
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
        let Some(OpenPack { id, slots, refs, data }) = open else { return };
        let manifest = Manifest {
            id,
            copies: self.copies,
            len_bytes: data.len() as u32,
            refs: refs.into_iter().collect(),
            slots: slots.into_values().collect(),
        };
        self.sealed.push(Pack { manifest, data: data.into() });
        self.keeps_nodes_apart = true;
    }
}
