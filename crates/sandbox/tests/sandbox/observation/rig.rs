//! Runs real guests, and keeps their records in an index in memory.

use std::{collections::HashMap, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_observation::{
    Abandoned, Checker, Digest, ObjectReader, ObservationRecord, PAGE_LEN, RecordIndex,
    RecordIndexEntry,
};
use kiln_types::{Item, Object, Outcome, Payload, Spec, SpecHash, TreeEntry};
use serde::Serialize;

use super::random::{Folder, Node, Snapshot, Step};
use crate::fake::{FakeStore, Farm, Mention};

/// What came of running a spec.
pub struct Run {
    pub spec: Arc<Spec>,
    pub outcome: Outcome,
    /// The record and its selector, if it succeeded.
    pub observed: Option<(ObservationRecord, ObservationRecord)>,
}

/// How `interpret` takes an object.
#[derive(Serialize)]
enum Held {
    Blob(Mention),
    Tree(Mention),
}

pub async fn interpret(farm: &Farm, steps: &[Step], snapshot: &Snapshot) -> Run {
    let (blob, tree) = (farm.store.put(snapshot.blob.clone()), put(&farm.store, &snapshot.tree));
    let args = (steps, [Held::Blob(Mention::Blob(0)), Held::Tree(Mention::Tree(1))]);
    run(farm, farm.spec("interpret", args, &[&blob, &tree]).await.into()).await
}

/// Each child is run a second time, for the sake of its record.
async fn run(farm: &Farm, spec: Arc<Spec>) -> Run {
    let host = farm.host();
    let outcome = host.run(spec.clone()).await.unwrap();
    let recorder = host.record.lock().observed.take();
    let Some(mut recorder) = recorder else { return Run { spec, outcome, observed: None } };
    for (child, _, passed) in recorder.take_passed() {
        let observed = Box::pin(run(farm, host.spec_of(child))).await.observed;
        recorder.fold(passed, observed.as_ref().map(|(record, _)| record));
    }
    let record = recorder.record();
    let selector = recorder.selector(&record);
    Run { spec, outcome, observed: Some((record, selector)) }
}

fn put(store: &FakeStore, folder: &Folder) -> Object {
    let item = |node: &Node| match *node {
        Node::File { ref bytes, executable } => {
            Item::File { object: store.put(bytes.clone()), executable }
        }
        Node::Symlink(ref target) => Item::Symlink(target.clone()),
        Node::Folder(ref inner) => Item::Folder(put(store, inner)),
    };
    let entries =
        folder.iter().map(|(name, node)| TreeEntry { name: name.clone(), item: item(node) });
    store.put_tree(entries.collect())
}

/// Keeps as many values for a key as a cluster does.
#[derive(Clone, Default)]
pub struct MemoryIndex(pub HashMap<Digest, Vec<(u64, Bytes)>>);

impl MemoryIndex {
    pub fn add(&mut self, spec: &Spec, record: &ObservationRecord, selector: &ObservationRecord) {
        // Each spec is run only once, so its key is enough to tell its result.
        let result = Payload::default().digest();
        for RecordIndexEntry { key, id, value } in
            kiln_observation::entries("ada", spec, result, record, selector)
        {
            let values = self.0.entry(key).or_default();
            values.retain(|(other, _)| *other != id);
            values.insert(0, (id, value));
            values.truncate(64);
        }
    }

    /// The reuse key of a task whose result would be reused for `spec`.
    pub async fn find(&self, farm: &Farm, spec: &Spec) -> Option<SpecHash> {
        let checker = Checker::new(Reader(farm.store.clone()));
        Some(kiln_observation::find("ada", spec, self, &checker).await?.equivalent.key)
    }
}

#[async_trait]
impl RecordIndex for MemoryIndex {
    type Reservation = ();

    async fn reserve(&self, _size_bytes: usize) {}

    async fn get(&self, key: Digest) -> Vec<Bytes> {
        self.0.get(&key).into_iter().flatten().map(|(_, value)| value.clone()).collect()
    }
}

struct Reader(Arc<FakeStore>);

#[async_trait]
impl ObjectReader for Reader {
    async fn lookup(&self, folder: &Object, name: &str) -> Result<Option<Item>, Abandoned> {
        Ok(self.0.lookup(folder, name).map(|entry| entry.item))
    }

    async fn list(&self, folder: &Object, after: &str) -> Result<Vec<TreeEntry>, Abandoned> {
        let entries = self.0.entries(folder);
        Ok(entries.iter().filter(|it| *it.name > *after).take(PAGE_LEN).cloned().collect())
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, Abandoned> {
        let bytes = self.0.bytes(blob).map_err(|_| Abandoned)?;
        Ok(bytes.slice(range.start as usize..range.end as usize))
    }

    async fn agree(&self, _earlier: &Object, _blob: &Object, _range: Range<u64>) -> bool {
        false
    }
}
