//! Records come from other nodes' disks. Whatever is in one, checking, folding, comparing and
//! indexing it must not panic, or ask the store for bytes that a blob does not have.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::executor::block_on;
use kiln_fuzz::{damaged, fuzz};
use kiln_types::{Handle, Home, Item, JobId, Object, ObjectKind, PackId, TreeEntry};

use crate::{
    Abandoned, Checker, ObjectReader, ObservationRecord, Recorder, differences, index::shape_id,
    record::encode,
};

const BLOB_BYTES: u64 = 100;
const NAMES: [&str; 4] = ["file", "folder", "link", "missing"];

/// An endless tree, in which every folder has the same names. A handle's hash is its version.
pub(crate) struct Versions;

pub(crate) fn object(kind: ObjectKind, version: u8) -> Object {
    let handle = Handle { kind, len_bytes: BLOB_BYTES, hash: [version; 32] };
    Object { handle, home: Home::Pack { pack: PackId([version; 16]), holders: Vec::new() } }
}

fn item(version: u8, name: &str) -> Option<Item> {
    match name {
        "file" => Some(Item::File { object: object(ObjectKind::Blob, version), executable: false }),
        "folder" => Some(Item::Folder(object(ObjectKind::Tree, version))),
        "link" => Some(Item::Symlink("file".into())),
        _ => None,
    }
}

fn listing(version: u8) -> Vec<TreeEntry> {
    let entry = |name: &str| Some(TreeEntry { name: name.into(), item: item(version, name)? });
    NAMES.into_iter().filter_map(entry).collect()
}

#[async_trait]
impl ObjectReader for Versions {
    async fn lookup(&self, folder: &Object, name: &str) -> Result<Option<Item>, Abandoned> {
        assert_eq!(folder.handle.kind, ObjectKind::Tree);
        Ok(item(folder.handle.hash[0], name))
    }

    async fn list(&self, folder: &Object, _after: &str) -> Result<Vec<TreeEntry>, Abandoned> {
        assert_eq!(folder.handle.kind, ObjectKind::Tree);
        Ok(listing(folder.handle.hash[0]))
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, Abandoned> {
        assert!(range.start < range.end && range.end <= blob.handle.len_bytes);
        Ok(Bytes::from_iter(range.map(|at| at as u8)))
    }

    async fn agree(&self, earlier: &Object, blob: &Object, range: Range<u64>) -> bool {
        assert!(range.start < range.end);
        assert!([earlier, blob].iter().all(|it| range.end <= it.handle.len_bytes));
        range.start.is_multiple_of(2)
    }
}

/// The record of a task that asks every kind of question, two folders deep.
fn valid_record() -> ObservationRecord {
    let (mut recorder, mut folder) = (Recorder::new(&[object(ObjectKind::Tree, 0)], true), 0);
    for range in [1..9, 20..30] {
        let rows = NAMES.map(|name| recorder.add_child(folder, name, item(0, name)));
        rows.iter().for_each(|&row| recorder.observe_entry(row));
        let bytes = Bytes::from_iter(range.clone().map(|at| at as u8));
        recorder.observe_range(rows[0], range, &[bytes]);
        recorder.observe_length(rows[0], u64::MAX);
        recorder.observe_page(folder, "", listing(0));
        folder = rows[1];
    }
    recorder.record()
}

fn fold(record: &ObservationRecord, tree: Object) -> ObservationRecord {
    let (mut parent, child) = (Recorder::new(&[tree], true), JobId([0; 16]).root());
    parent.pass_to_child(child, &[0]);
    parent.child_succeeded(child, &Default::default());
    parent.take_passed().into_iter().for_each(|(.., passed)| parent.fold(passed, Some(record)));
    parent.record()
}

#[test]
fn fuzz_observations() {
    let (valid, checker) = (valid_record(), Checker::new(Versions));
    let encoded = encode(&valid);
    let seeds = (0..2_000).map(|seed| damaged(&encoded, seed)).chain([encoded.clone()]);
    fuzz("observations", seeds, &["rejected", "abandoned", "same", "different"], |input| {
        let Ok(record) = postcard::from_bytes::<ObservationRecord>(input) else {
            return "rejected";
        };
        shape_id(&record);
        shape_id(&fold(&record, object(ObjectKind::Tree, 0)));
        let edited = vec![(0, object(ObjectKind::Tree, 1))];
        let Ok(again) = block_on(checker.replay(&record, edited)) else { return "abandoned" };
        fold(&again, object(ObjectKind::Tree, 1));
        differences(&record, &again, 16);
        if again.fingerprint() == valid.fingerprint() { "same" } else { "different" }
    });
}
