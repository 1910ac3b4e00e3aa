//! The folder by itself. `crates/cli/tests/cluster/team/backup.rs` has the tests with clusters.
#![allow(clippy::unwrap_used)]

use std::{fs, sync::Arc};

use kiln_format::{Chunk, EntryTarget, FolderEntry, Hash, MerkleNode, Part};
use kiln_upgrade::FORMAT_VERSION;
use tempfile::TempDir;

use crate::{
    Error,
    folder::Folder,
    manifest::{Manifest, first_line},
    record::Record,
    records::Records,
    walk::ChildrenFirst,
};

async fn open(folder: &Arc<Folder>) -> Records {
    Records::open(folder.clone(), Records::list(folder).unwrap(), true, &drop).await.unwrap()
}

fn new_folder() -> (TempDir, Arc<Folder>) {
    let dir = TempDir::new().unwrap();
    let folder = Arc::new(Folder::open_to_write(dir.path()).unwrap());
    (dir, folder)
}

fn add(records: &mut Records, record: Record) -> Hash {
    let encoded = record.encode();
    let hash = encoded.label.hash;
    records.add(encoded).unwrap();
    hash
}

fn add_noise(records: &mut Records, seed: u8, len_bytes: usize) -> Hash {
    let mut bytes = vec![0; len_bytes];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    add(records, Record::Chunk(Chunk::new(bytes.into())))
}

fn add_folder(records: &mut Records, children: &[Hash]) -> Hash {
    let entry = |(at, &hash)| FolderEntry {
        name: format!("{at:02}"),
        target: EntryTarget::Folder(Part { hash, len_bytes: 0 }),
    };
    add(records, Record::Node(MerkleNode::Leaf(children.iter().enumerate().map(entry).collect())))
}

#[tokio::test]
async fn a_change_to_any_byte_of_a_data_file_is_found() {
    let (_dir, folder) = new_folder();
    let mut records = open(&folder).await;
    let chunk = add_noise(&mut records, 0, 50);
    let root = add_folder(&mut records, &[chunk]);
    records.flush().unwrap();
    let path = folder.data().join(Records::list(&folder).unwrap().first().unwrap());
    let sound = fs::read(&path).unwrap();
    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped, &sound[..at]] {
            fs::write(&path, damaged).unwrap();
            let mut records = open(&folder).await;
            assert!(!records.is_whole(root) && records.damaged_files().len() == 1, "{at}");
        }
    }
    fs::write(&path, sound).unwrap();
    assert!(open(&folder).await.is_whole(root));
}

#[tokio::test]
async fn a_file_that_cannot_be_opened_costs_only_its_own_records() {
    let (_dir, folder) = new_folder();
    let mut records = open(&folder).await;
    let chunks = [0, 1].map(|seed| add_noise(&mut records, seed, 100_000));
    let path = folder.data().join(Records::list(&folder).unwrap().first().unwrap());
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let mut records = open(&folder).await;
    assert_eq!(chunks.into_iter().filter(|&it| records.is_whole(it)).count(), 1);
    assert_eq!((records.damaged_files().len(), records.unopened.len()), (1, 1));
}

#[tokio::test]
async fn a_deep_tree_that_repeats_itself_is_walked_once_and_children_first() {
    let (_dir, folder) = new_folder();
    let mut records = open(&folder).await;
    let mut hashes = vec![add_folder(&mut records, &[])];
    for depth in 0..20_000 {
        hashes.push(add_folder(&mut records, &[hashes[depth]; 2]));
    }
    let root = hashes[20_000];
    assert!(records.is_whole(root));
    let (all, _) =
        ChildrenFirst::of([root, root].into_iter()).next(&mut records, u64::MAX).unwrap();
    assert!(all.iter().map(|it| it.encode().label.hash).eq(hashes));
}

#[tokio::test]
async fn compaction_frees_what_is_unneeded_and_deletes_nothing_until_it_is_told_to() {
    let (_dir, folder) = new_folder();
    let mut records = open(&folder).await;
    let chunks = Vec::from_iter((0..64).map(|seed| add_noise(&mut records, seed, 10_000)));
    let all = add_folder(&mut records, &chunks);
    let few = add_folder(&mut records, &Vec::from_iter(chunks.into_iter().step_by(8)));
    assert!(records.is_whole(few));
    let (kept, size_bytes) = records.compact(true).unwrap();
    assert!((80_000..100_000).contains(&size_bytes), "{size_bytes}");
    assert!(open(&folder).await.is_whole(all));
    Records::delete(&folder, &(&Records::list(&folder).unwrap() - &kept)).unwrap();
    let mut records = open(&folder).await;
    assert!(records.is_whole(few) && !records.is_whole(all));
    assert_eq!(records.stored_bytes(), size_bytes);
}

#[test]
fn a_manifest_that_is_changed_or_of_a_later_format_is_refused() {
    let (_dir, folder) = new_folder();
    Manifest::default().write(&folder).unwrap();
    let sound = fs::read(folder.manifest()).unwrap();
    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        fs::write(folder.manifest(), flipped).unwrap();
        assert!(matches!(Manifest::read(&folder), Err(Error::DamagedManifest(_))), "{at}");
    }
    fs::write(folder.manifest(), first_line(FORMAT_VERSION + 1, "?") + "\n?").unwrap();
    assert!(matches!(Manifest::read(&folder), Err(Error::LaterFormat { .. })));
}
