//! What other users have put in the index costs a search little, and a record counts for no result
//! but its own.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::executor::block_on;
use kiln_types::{Caps, Entrypoint, ObjectKind, Options, Payload, ResultDigest, Spec};

use crate::{
    Checker, ChildRecord, Digest, Match, ObservationRecord, RecordIndex, RecordIndexEntry,
    Recorder, entries, find,
    fuzz::{Versions, object},
};

#[derive(Default)]
struct MeteredIndex {
    values: HashMap<Digest, Vec<(u64, Bytes)>>,
    opened_bytes: AtomicUsize,
}

#[async_trait]
impl RecordIndex for MeteredIndex {
    type Reservation = ();

    async fn reserve(&self, size_bytes: usize) {
        self.opened_bytes.fetch_add(size_bytes, Relaxed);
    }

    async fn get(&self, key: Digest) -> Vec<Bytes> {
        self.values.get(&key).into_iter().flatten().map(|(_, value)| value.clone()).collect()
    }
}

fn spec(version: u8) -> Spec {
    let args = Payload { objects: vec![object(ObjectKind::Tree, version)], ..Payload::default() };
    Entrypoint {
        name: String::new(),
        params: Vec::new(),
        caps: Caps::default(),
        grants: Caps::default(),
        options: Options::default(),
    }
    .spec(object(ObjectKind::Blob, 0), args)
}

fn result(byte: u8) -> ResultDigest {
    Payload { value: vec![byte].into(), ..Payload::default() }.digest()
}

impl MeteredIndex {
    /// Adds a task that did not find these names in its tree.
    fn add(&mut self, user: &str, version: u8, names: impl IntoIterator<Item = String>) {
        self.add_run(user, version, names, result(0));
    }

    fn add_run(
        &mut self,
        user: &str,
        version: u8,
        names: impl IntoIterator<Item = String>,
        result: ResultDigest,
    ) {
        let spec = spec(version);
        let mut recorder = Recorder::new(&spec.args.objects, true);
        for name in names {
            let row = recorder.add_child(0, &name, None);
            recorder.observe_entry(row);
        }
        let record = recorder.record();
        for RecordIndexEntry { key, id, value } in
            entries(user, &spec, result, &record, &recorder.selector(&record))
        {
            let values = self.values.entry(key).or_default();
            values.retain(|(other, _)| *other != id);
            values.insert(0, (id, value));
        }
    }

    /// Adds tasks that match no search, since every tree has a `file`.
    fn flood(&mut self, versions: std::ops::Range<u8>, name_count: usize) {
        for version in versions {
            let names = (0..name_count).map(|number| format!("{version}-{number}"));
            self.add("mallory", version, names.chain(["file".into()]));
        }
    }

    fn find(&self, version: u8) -> Option<Match> {
        block_on(find("ada", &spec(version), self, &Checker::new(Versions)))
    }

    /// The first name in the record that a parent would fold in for a child that gave `result`.
    fn folded(&self, found: Option<Match>, version: u8, result: ResultDigest) -> Option<String> {
        let record: ObservationRecord =
            match Match::record_for(found, spec(version).reuse_key(), result) {
                ChildRecord::Found(record) => record,
                ChildRecord::Stored(record) => block_on(record.get(self))?.0,
            };
        let args = record.args.open()?;
        Some(args.children[0].body.as_ref()?.open()?.children[0].name.into())
    }

    /// Whether `user` finds a result for a new tree, and how many bytes of records that took.
    fn search(&self, user: &str) -> (bool, usize) {
        let found = block_on(find(user, &spec(255), self, &Checker::new(Versions)));
        (found.is_some(), self.opened_bytes.swap(0, Relaxed))
    }
}

#[test]
fn a_flood_of_shapes_costs_a_user_with_records_nothing_and_any_other_a_bounded_amount() {
    let mut index = MeteredIndex::default();
    index.add("ada", 0, ["missing".into()]);
    let alone = index.search("ada");
    assert_eq!(index.search("bob"), alone);
    index.flood(1..21, 5_000);
    assert_eq!([index.search("ada"), index.search("bob")], [(true, alone.1); 2]);
    index.flood(21..41, 0);
    assert_eq!(index.search("ada"), alone);

    let mut index = MeteredIndex::default();
    index.flood(1..21, 5_000);
    assert!(matches!(index.search("bob"), (false, ..600_000)));
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "her result is hidden"]
fn a_flood_of_shapes_hides_no_result_from_a_user_who_has_no_records() {
    let mut index = MeteredIndex::default();
    index.add("ada", 0, (0..6_000).map(|number| format!("missing-{number}")));
    assert!(index.search("bob").0);
    index.flood(1..21, 5_000);
    assert!(index.search("bob").0, "her result is hidden");
}

#[test]
fn a_parent_folds_in_only_the_record_of_the_result_that_it_joined() {
    let mut index = MeteredIndex::default();
    index.add_run("ada", 0, ["a".into()], result(1));
    // The child is equal to that task or equivalent, but misses and runs. It reads something else.
    let found = [0, 1].map(|version| index.find(version));
    for (version, found) in (0..).zip(found) {
        assert_eq!(index.folded(found.clone(), version, result(1)).as_deref(), Some("a"));
        assert_eq!(index.folded(found.clone(), version, result(2)), None);
        index.add_run("ada", version, ["b".into()], result(2));
        assert_eq!(index.folded(found, version, result(2)).as_deref(), Some("b"));
    }
}

#[test]
fn a_record_that_is_replaced_after_it_has_matched_is_not_folded_in() {
    let mut index = MeteredIndex::default();
    index.add_run("ada", 0, (0..20_000).map(|number| format!("a{number}")), result(1));
    let found = index.find(1);
    assert!(found.as_ref().unwrap().record.is_none(), "it is too large to keep");
    assert_eq!(index.folded(found.clone(), 1, result(1)).as_deref(), Some("a0"));
    index.add_run("ada", 0, ["b".into()], result(1));
    assert_eq!(index.folded(found, 1, result(1)), None);
}
