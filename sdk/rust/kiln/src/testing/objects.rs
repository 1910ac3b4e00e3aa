//! The test host's store, which holds every blob and tree of the process. Equal content has an
//! equal id here, so a handle stays valid from one test to the next.

use std::{
    collections::{BTreeMap, HashMap},
    hash::{DefaultHasher, Hash, Hasher},
    sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError},
};

use crate::{Blob, Content, Tree, sys};

pub(super) enum Stored {
    Blob(Vec<u8>),
    Tree(BTreeMap<String, Content>),
}

#[derive(Default)]
struct ObjectStore {
    by_id: Vec<Arc<StoredObject>>,
    by_text: HashMap<String, sys::ObjectId>,
}

pub(super) struct StoredObject {
    pub stored: Stored,
    pub len_bytes: u64,
    /// Stands in for a handle's text. No cluster would know it.
    pub text: String,
}

fn objects() -> MutexGuard<'static, ObjectStore> {
    static OBJECTS: LazyLock<Mutex<ObjectStore>> = LazyLock::new(Mutex::default);
    OBJECTS.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(super) fn put(stored: Stored) -> sys::ObjectId {
    let hash = |salt: u8| {
        let mut hasher = DefaultHasher::new();
        match &stored {
            Stored::Blob(bytes) => (salt, bytes).hash(&mut hasher),
            Stored::Tree(entries) => (salt, entries).hash(&mut hasher),
        }
        hasher.finish()
    };
    let (kind, len_bytes) = match &stored {
        Stored::Blob(bytes) => ("blob", bytes.len() as u64),
        Stored::Tree(entries) => ("tree", entries.values().map(size_bytes).sum()),
    };
    let text = format!("{kind}-test-{:016x}{:016x}-{len_bytes}", hash(0), hash(1));
    let ObjectStore { by_id, by_text } = &mut *objects();
    *by_text.entry(text.clone()).or_insert_with(|| {
        by_id.push(Arc::new(StoredObject { stored, len_bytes, text }));
        by_id.len() as sys::ObjectId - 1
    })
}

fn size_bytes(content: &Content) -> u64 {
    match content {
        Content::File { blob, .. } => blob.len(),
        Content::Folder(tree) => tree.size_bytes(),
        Content::Symlink(_) => 0,
    }
}

pub(super) fn get(id: sys::ObjectId) -> Arc<StoredObject> {
    objects().by_id[id as usize].clone()
}

pub(super) fn content(id: sys::ObjectId) -> Content {
    match get(id).stored {
        Stored::Blob(_) => Blob::from_raw(id).into(),
        Stored::Tree(_) => Tree::from_raw(id).into(),
    }
}

/// What the other side of a boundary is given.
pub(super) fn receive(sys::Sent { value, objects, tasks }: sys::Sent) -> sys::Received {
    let object = |id| match get(id).stored {
        Stored::Blob(_) => sys::Object { id, kind: sys::Kind::Blob },
        Stored::Tree(_) => sys::Object { id, kind: sys::Kind::Tree },
    };
    sys::Received { value, objects: objects.into_iter().map(object).collect(), tasks }
}
