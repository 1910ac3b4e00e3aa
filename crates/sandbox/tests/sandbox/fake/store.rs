//! Objects in memory. Each method asserts what the sandbox promises its host.

use std::{collections::HashMap, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_sandbox::{BlobSink, HostError, MAX_TRANSFER_BYTES};
use kiln_types::{Handle, Item, Object, ObjectKind, TreeEntry};
use parking_lot::Mutex;

#[derive(Default)]
pub struct FakeStore {
    blobs: Mutex<HashMap<Handle, Bytes>>,
    trees: Mutex<HashMap<Handle, Arc<[TreeEntry]>>>,
}

pub fn assert_valid_name(name: &str) {
    assert!(!["", ".", ".."].contains(&name) && !name.contains(['/', '\0']), "{name:?}");
}

impl FakeStore {
    pub fn put(&self, bytes: impl Into<Bytes>) -> Object {
        let bytes = bytes.into();
        let hash = blake3::hash(&bytes).into();
        let handle = Handle { kind: ObjectKind::Blob, len_bytes: bytes.len() as u64, hash };
        self.blobs.lock().insert(handle, bytes);
        handle.into()
    }

    pub fn lose(&self, blob: &Object) {
        self.blobs.lock().remove(&blob.handle);
    }

    pub fn bytes(&self, blob: &Object) -> Result<Bytes, HostError> {
        assert_eq!(blob.handle.kind, ObjectKind::Blob);
        let bytes = self.blobs.lock().get(&blob.handle).cloned();
        bytes.ok_or_else(|| HostError::Data(format!("{} is lost", blob.handle)))
    }

    pub fn put_tree(&self, entries: Vec<TreeEntry>) -> Object {
        assert!(entries.is_sorted_by(|a, b| a.name < b.name));
        entries.iter().for_each(|entry| assert_valid_name(&entry.name));
        let hash = blake3::hash(format!("{entries:?}").as_bytes()).into();
        let lengths = entries.iter().map(|entry| match &entry.item {
            Item::File { object, .. } | Item::Folder(object) => object.handle.len_bytes,
            Item::Symlink(_) => 0,
        });
        let handle = Handle { kind: ObjectKind::Tree, len_bytes: lengths.sum(), hash };
        self.trees.lock().insert(handle, entries.into());
        handle.into()
    }

    pub fn entries(&self, tree: &Object) -> Arc<[TreeEntry]> {
        self.trees.lock()[&tree.handle].clone()
    }

    pub fn lookup(&self, tree: &Object, path: &str) -> Option<TreeEntry> {
        let (name, rest) = path.split_once('/').map_or((path, None), |(a, b)| (a, Some(b)));
        assert_valid_name(name);
        let entry = self.entries(tree).iter().find(|entry| entry.name == name)?.clone();
        match (rest, &entry.item) {
            (None, _) => Some(entry),
            (Some(rest), Item::Folder(folder)) => self.lookup(folder, rest),
            (Some(_), _) => None,
        }
    }
}

pub struct FakeWriter(pub Arc<FakeStore>, pub Vec<u8>);

#[async_trait]
impl BlobSink for FakeWriter {
    async fn write(&mut self, bytes: Bytes) -> Result<(), HostError> {
        assert!(bytes.len() <= MAX_TRANSFER_BYTES);
        self.1.extend_from_slice(&bytes);
        Ok(())
    }

    async fn finish(self: Box<Self>) -> Result<Object, HostError> {
        Ok(self.0.put(self.1))
    }
}
