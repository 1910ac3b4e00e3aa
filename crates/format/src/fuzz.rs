//! Fuzzes all that the format decodes. Anyone may upload any bytes under their true hash, so the
//! targets work the hashes out, and libFuzzer need not guess them.

use kiln_fuzz::{damaged, fuzz};

use crate::{
    record::{EncodedRecord, links_sum, node_hash},
    tests::{packer, sealed, stream, write_blob, write_tree},
    *,
};

/// Each of `sound`, and then `count` damaged copies of them.
fn seeds(sound: &[Vec<u8>], count: u64) -> impl Iterator<Item = Vec<u8>> {
    let copies = (0..count).zip(sound.iter().cycle()).map(|(seed, bytes)| damaged(bytes, seed));
    sound.iter().cloned().chain(copies)
}

/// The hash and the record of a node whose body and links are `input`.
fn seal(input: &[u8]) -> Option<(Hash, Vec<u8>)> {
    let (node, links) = postcard::take_from_bytes::<MerkleNode>(input).ok()?;
    let hash = node_hash(&node, &input[..input.len() - links.len()]);
    Some((hash, [input, &links_sum(&hash, links).to_le_bytes()].concat()))
}

#[test]
fn fuzz_records() {
    let mut packer = packer(1);
    write_blob(&mut packer, &stream(3 << 20), 1 << 20);
    [0, 2, 200].into_iter().for_each(|file_count| _ = write_tree(&mut packer, file_count));
    let mut nodes = Vec::new();
    for Pack { manifest, data } in sealed(packer).into_values() {
        let slots = manifest.slots.into_iter().filter(|slot| slot.kind() == RecordKind::Node);
        nodes.extend(slots.map(|slot| (slot, data.slice(slot.range()))));
    }
    let unsealed =
        Vec::from_iter(nodes.iter().map(|(_, record)| record[..record.len() - 8].into()));
    fuzz("records", seeds(&unsealed, 20_000), &["unreadable", "refused", "admitted"], |input| {
        let Some((hash, record)) = seal(input) else { return "unreadable" };
        for (slot, original) in nodes.iter().filter(|(slot, _)| slot.range().len() == record.len())
        {
            assert_eq!(slot.verifies(&record), record == *original);
            let with_old_sum = [input, &slot.links_sum.to_le_bytes()].concat();
            assert_eq!(slot.verifies(&with_old_sum), with_old_sum == *original);
        }
        let Ok(linked) = LinkedNode::decode(&hash, &record) else { return "refused" };
        assert!(linked.children().all(|link| link.shape.level < Some(linked.node().level())));
        assert!(linked.overlapping(0..u64::MAX).count() <= linked.children().count());
        let EncodedRecord { hash, record, .. } = linked.encode();
        assert_eq!(LinkedNode::decode(&hash, &record), Ok(linked));
        "admitted"
    });
}

#[test]
fn fuzz_packs() {
    let mut packer = packer(1);
    write_tree(&mut packer, 5);
    let encode = |pack| postcard::to_stdvec(&pack).expect("plain data always encodes");
    let packs = Vec::from_iter(sealed(packer).into_values().map(encode));
    fuzz("packs", seeds(&packs, 20_000), &["unreadable", "refused", "verified"], |input| {
        let Ok(pack) = postcard::from_bytes::<Pack>(input) else { return "unreadable" };
        let is_verified = pack.verify().is_ok();
        pack.manifest.hooks();
        for slot in &pack.manifest.slots {
            let record = pack.record(&slot.hash);
            let is_true = record.is_some_and(|record| slot.kind().verifies(&slot.hash, &record));
            assert!(is_true || !is_verified);
        }
        if is_verified { "verified" } else { "refused" }
    });
}
