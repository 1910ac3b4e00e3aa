//! Objects in memory. Each method asserts what the sandbox promises its host.

use std::{collections::HashMap, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_sandbox::{HostError, MAX_TRANSFER_BYTES, Writer};
use kiln_types::{Entry, Handle, Item, Kind, Object};
use parking_lot::Mutex;

#[derive(Default)]
pub struct FakeStore {
    blobs: Mutex<HashMap<Handle, Bytes>>,
    trees: Mutex<HashMap<Handle, Arc<[Entry]>>>,
}

pub fn assert_valid_name(name: &str) {
    assert!(!["", ".", ".."].contains(&name) && !name.contains(['/', '\0']), "{name:?}");
}

impl FakeStore {
    pub fn put(&self, bytes: impl Into<Bytes>) -> Object {
        let bytes = bytes.into();
        let hash = blake3::hash(&bytes).into();
        let handle = Handle { kind: Kind::Blob, len_bytes: bytes.len() as u64, hash };
        self.blobs.lock().insert(handle, bytes);
        handle.into()
    }

    pub fn lose(&self, blob: &Object) {
        self.blobs.lock().remove(&blob.handle);
    }

    pub fn bytes(&self, blob: &Object) -> Result<Bytes, HostError> {
        assert_eq!(blob.handle.kind, Kind::Blob);
        let bytes = self.blobs.lock().get(&blob.handle).cloned();
        bytes.ok_or_else(|| HostError::Data(format!("{} is lost", blob.handle)))
    }

    pub fn put_tree(&self, entries: Vec<Entry>) -> Object {
        assert!(entries.is_sorted_by(|a, b| a.name < b.name));
        entries.iter().for_each(|entry| assert_valid_name(&entry.name));
        let hash = blake3::hash(format!("{entries:?}").as_bytes()).into();
        let handle = Handle { kind: Kind::Tree, len_bytes: 0, hash };
        self.trees.lock().insert(handle, entries.into());
        handle.into()
    }

    pub fn entries(&self, tree: &Object) -> Arc<[Entry]> {
        self.trees.lock()[&tree.handle].clone()
    }

    pub fn lookup(&self, tree: &Object, path: &str) -> Option<Entry> {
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
impl Writer for FakeWriter {
    async fn write(&mut self, bytes: Bytes) -> Result<(), HostError> {
        assert!(bytes.len() <= MAX_TRANSFER_BYTES);
        self.1.extend_from_slice(&bytes);
        Ok(())
    }

    async fn finish(self: Box<Self>) -> Result<Object, HostError> {
        Ok(self.0.put(self.1))
    }
}
