//! Binds the id of an uploaded pack to its bytes.
//!
//! Links, hints, accounts and stored results name a pack by its id alone, some of them long after
//! the catalog has forgotten the pack. A client is not trusted to use an id for only one pack, so its
//! ids are hashes, which each receiver checks. A node is trusted, and numbers its tasks' packs.

use kiln_types::PackId;
use serde::{Deserialize, Serialize};

use crate::{FormatError, LinkedNode, Pack, PackManifest, RecordKind};

/// The secret of one upload. It keys the hashes that are its packs' ids, so two uploads of the same
/// bytes have different packs, and nobody else can store anything under those ids.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UploadKey(pub [u8; 32]);

impl UploadKey {
    /// A random id that stands for the upload, and that no pack has.
    pub fn seed(&self) -> PackId {
        truncated(&blake3::derive_key("kiln 2027-01 upload", &self.0))
    }

    /// Whether this upload gives `pack` the id that it has. With [`Pack::verify`], that fixes every
    /// byte of it.
    pub fn owns(&self, pack: &Pack) -> bool {
        self.id_of(&pack.manifest, &pack.data) == Ok(pack.manifest.id)
    }

    /// Hashes all of a pack except its own id, which its nodes' links contain. Chunks and the
    /// bodies of nodes are covered by their hashes. Links are hashed in full, since a writer could
    /// find two that have the same short checksum.
    pub(crate) fn id_of(
        &self,
        manifest: &PackManifest,
        data: &[u8],
    ) -> Result<PackId, FormatError> {
        let mut hasher = blake3::Hasher::new_derive_key("kiln 2027-01 pack id");
        hasher.update(&self.0).update(&[manifest.copies]);
        for slot in &manifest.slots {
            let links = match slot.kind() {
                RecordKind::Chunk => None,
                RecordKind::Node => {
                    let record = data.get(slot.range()).ok_or(FormatError::Corrupt)?;
                    let node = LinkedNode::decode(&slot.hash, record)?;
                    if node.encode().record != record {
                        return Err(FormatError::Malformed("a node's links are not canonical"));
                    }
                    let other = |pack| (pack != manifest.id).then_some(pack);
                    Some(Vec::from_iter(node.packs.into_iter().map(other)))
                }
            };
            let place = (slot.hash, slot.offset_bytes, slot.len_bytes, links);
            hasher.update(&postcard::to_stdvec(&place).expect("plain data always encodes"));
        }
        is_tiled(manifest)
            .then(|| truncated(hasher.finalize().as_bytes()))
            .ok_or(FormatError::Malformed("a pack has bytes that belong to no record"))
    }
}

/// Whether the records lie end to end, so that their hashes cover all of the pack's data.
fn is_tiled(manifest: &PackManifest) -> bool {
    let mut ranges = Vec::from_iter(manifest.slots.iter().map(|slot| slot.range()));
    ranges.sort_by_key(|range| (range.start, range.end));
    let end = ranges.iter().try_fold(0, |end, range| (range.start == end).then_some(range.end));
    end == Some(manifest.len_bytes as usize)
}

fn truncated(hash: &[u8; 32]) -> PackId {
    PackId(std::array::from_fn(|index| hash[index]))
}
