//! The format's fixed points.

use std::collections::BTreeMap;

use kiln_types::{Handle, ObjectKind, PackId};

use crate::*;

pub(crate) fn stream(len_bytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; len_bytes];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

pub(crate) fn packer(seed: u8) -> Packer {
    Packer::new(PackId([seed; 16]), 2)
}

pub(crate) fn write_blob(packer: &mut Packer, bytes: &[u8], piece_bytes: usize) -> Link {
    let (mut chunker, mut blob) = (Chunker::default(), BlobBuilder::default());
    let mut chunks: Vec<_> = bytes.chunks(piece_bytes).flat_map(|it| chunker.push(it)).collect();
    chunks.extend(chunker.finish());
    chunks.into_iter().for_each(|bytes| blob.push(packer, &Chunk::new(bytes)).unwrap());
    blob.finish(packer).unwrap()
}

pub(crate) fn write_tree(packer: &mut Packer, file_count: usize) -> Link {
    let mut tree = TreeBuilder::default();
    for index in 0..file_count {
        let file = write_blob(packer, &(index as u64).to_le_bytes(), 8);
        tree.push(packer, format!("file-{index:06}"), file, index % 2 == 0).unwrap();
    }
    tree.push_symlink(packer, "link".into(), "../away".into()).unwrap();
    tree.finish(packer).unwrap()
}

pub(crate) fn sealed(mut packer: Packer) -> BTreeMap<PackId, Pack> {
    packer.flush();
    let packs = packer.take_sealed().into_iter().inspect(|pack| pack.verify().unwrap());
    packs.map(|pack| (pack.manifest.id, pack)).collect()
}

fn read(packs: &BTreeMap<PackId, Pack>, link: Link) -> Vec<u8> {
    let record = packs[&link.pack].record(&link.part.hash).unwrap();
    if link.record_kind() == RecordKind::Chunk {
        return record.into();
    }
    let linked = LinkedNode::decode(&link.part.hash, &record).unwrap();
    link.admit(&linked).unwrap();
    linked.children().flat_map(|child| read(packs, child)).collect()
}

#[test]
fn handles_never_change() {
    let mut packer = packer(0);
    let roots = [write_blob(&mut packer, &stream(5 << 20), 1 << 20), write_tree(&mut packer, 100)];
    assert_eq!(
        roots.map(|root| root.handle().to_string()),
        [
            "blob-978d41bbe525a6c342da466579e81f83734a97e67aa30872a61dba1c29e1e5da-5242880",
            "tree-cc321d80d35f3e7bd2f312ad5b2a0a2b0029106e1e6ce83b1284d4b04c8a7701-800"
        ]
    );
}

#[test]
fn a_handle_depends_on_the_bytes_alone_and_reads_back() {
    for len_bytes in [0, 1, MAX_CHUNK_BYTES, MAX_CHUNK_BYTES + 1, 3 << 20, 40 << 20] {
        for bytes in [stream(len_bytes), vec![0; len_bytes]] {
            let (mut one, mut other) = (packer(1), packer(2));
            let root = write_blob(&mut one, &bytes, 1000);
            assert_eq!(root.handle(), write_blob(&mut other, &bytes, usize::MAX).handle());
            assert!(read(&sealed(one), Link::root(root.handle(), root.pack)) == bytes);
        }
    }
}

#[test]
fn an_insert_stores_little_that_is_new() {
    let mut bytes = stream(40 << 20);
    let (mut first, mut second) = (packer(1), packer(2));
    write_blob(&mut first, &bytes, 1 << 20);
    let mut packs = sealed(first);
    packs.values().for_each(|pack| second.reuse(&pack.manifest.fingerprints()));
    bytes.insert(11 << 20, 7);
    let root = write_blob(&mut second, &bytes, 1 << 20);
    let new = sealed(second);
    assert!(new.values().map(|pack| pack.data.len()).sum::<usize>() < 300 << 10);
    packs.extend(new);
    assert!(read(&packs, root) == bytes);
}

#[test]
fn a_large_folder_is_many_small_nodes_in_packs_without_a_cycle() {
    let mut packer = packer(1);
    let root = write_tree(&mut packer, 60_000);
    let mut packs = sealed(packer);
    assert_eq!(read(&packs, root), (0..60_000).flat_map(u64::to_le_bytes).collect::<Vec<_>>());
    assert!(packs.values().flat_map(|pack| &pack.manifest.slots).all(|slot| slot.len_bytes < 4096));
    while !packs.is_empty() {
        let is_referred_to = |id| packs.values().any(|pack| pack.manifest.refs.contains(id));
        let free = *packs.keys().find(|&id| !is_referred_to(id)).unwrap();
        packs.remove(&free);
    }
}

#[test]
fn no_object_can_pass_for_another() {
    let mut packer = packer(1);
    let root = write_tree(&mut packer, 3);
    let record = sealed(packer)[&root.pack].record(&root.part.hash).unwrap();
    let linked = LinkedNode::decode(&root.part.hash, &record).unwrap();
    assert!((0..=record.len()).all(|end| chunk_hash(&record[..end]) != root.part.hash));
    let handle = root.handle();
    for forged in [Handle { kind: ObjectKind::Blob, ..handle }, Handle { len_bytes: 1, ..handle }] {
        assert!(Link::root(forged, root.pack).admit(&linked).is_err());
    }
}

#[test]
fn names_that_could_leave_a_folder_are_refused_when_written_and_when_read() {
    for name in ["", ".", "..", "a/b", "/etc", "a\0", &"n".repeat(256)] {
        assert!(
            TreeBuilder::default().push_symlink(&mut packer(1), name.into(), "x".into()).is_err()
        );
        let node = MerkleNode::Leaf(vec![FolderEntry {
            name: name.into(),
            target: EntryTarget::Symlink("x".into()),
        }]);
        let encoded = LinkedNode { node, packs: vec![PackId([0; 16])] }.encode();
        assert!(matches!(
            LinkedNode::decode(&encoded.hash, &encoded.record),
            Err(FormatError::BadName(_))
        ));
    }
}

/// A reader holds thousands of a blob's nodes at once, and links are outside the hash.
#[test]
fn a_node_s_links_cannot_be_padded() {
    let node = MerkleNode::Blob { level: 1, parts: vec![Part { hash: [1; 32], len_bytes: 9 }] };
    let hash = LinkedNode { node: node.clone(), packs: vec![PackId([1; 16])] }.encode().hash;
    let decodes = |distinct_count, padding_bytes| {
        let links = (vec![PackId([1; 16]); distinct_count], vec![0_u8]);
        let links = [postcard::to_stdvec(&links).unwrap(), vec![0; padding_bytes]].concat();
        let sum = record::links_sum(&hash, &links).to_le_bytes();
        let record = [&postcard::to_stdvec(&node).unwrap(), &links, &sum[..]].concat();
        LinkedNode::decode(&hash, &record).is_ok()
    };
    assert_eq!([decodes(1, 0), decodes(1, 300_000), decodes(18_000, 0)], [true, false, false]);
}

#[test]
fn a_blob_s_node_is_refused_if_its_parts_are_too_short_for_its_level() {
    let decodes = |level, len_bytes| {
        let parts = [len_bytes, 1].map(|len_bytes| Part { hash: [1; 32], len_bytes }).to_vec();
        let encoded =
            LinkedNode { node: MerkleNode::Blob { level, parts }, packs: vec![PackId([1; 16]); 2] }
                .encode();
        LinkedNode::decode(&encoded.hash, &encoded.record).is_ok()
    };
    for (level, least_bytes) in [(1, 8 << 10), (2, 128 << 10), (4, 32 << 20)] {
        assert!(decodes(level, least_bytes) && !decodes(level, least_bytes - 1));
    }
    assert!(!decodes(18, 1 << 60));
}

#[test]
fn an_upload_s_packs_are_named_by_their_hashes_and_all_its_links_lead_to_them() {
    let (key, bytes) = (UploadKey([1; 32]), stream(9 << 20));
    let mut packer = Packer::for_upload(key, 3);
    // So many folders fill a pack of nodes while the pack of chunks that it links to is open.
    let (mut top, blob) = (TreeBuilder::default(), write_blob(&mut packer, &bytes, 1 << 20));
    for index in 0..2 * kiln_types::MAX_PACK_RECORDS {
        let (mut folder, name) = (TreeBuilder::default(), format!("{index:06}"));
        let file = write_blob(&mut packer, &[(index / 100) as u8], 1);
        folder.push(&mut packer, name.clone(), file, false).unwrap();
        let folder = folder.finish(&mut packer).unwrap();
        top.push(&mut packer, name, folder, false).unwrap();
    }
    let top = top.finish(&mut packer).unwrap();
    packer.flush();
    let (blob, top, packs) = (packer.settled(blob), packer.settled(top), sealed(packer));
    assert!(packs.values().all(|pack| key.owns(pack) && !UploadKey([2; 32]).owns(pack)));
    assert!(read(&packs, blob) == bytes);
    assert_eq!(read(&packs, top).len(), 2 * kiln_types::MAX_PACK_RECORDS);
}
