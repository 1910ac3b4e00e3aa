//! Every blob and tree of the process. Equal content has an equal id, so a handle stays good from
//! one test to the next.

use std::{
    collections::{BTreeMap, HashMap},
    hash::{DefaultHasher, Hash, Hasher},
    sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError},
};

use crate::{Content, sys};

#[derive(PartialEq, Eq, Hash)]
pub(super) enum Stored {
    Blob(Vec<u8>),
    Tree(BTreeMap<String, Content>),
}

#[derive(Default)]
struct Objects {
    by_id: Vec<(sys::Object, Arc<Stored>)>,
    by_content: HashMap<Arc<Stored>, sys::Object>,
}

fn objects() -> MutexGuard<'static, Objects> {
    static OBJECTS: LazyLock<Mutex<Objects>> = LazyLock::new(Mutex::default);
    OBJECTS.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(super) fn put(stored: Stored) -> sys::Object {
    let (kind, len_bytes) = match &stored {
        Stored::Blob(bytes) => (sys::Kind::Blob, bytes.len() as u64),
        Stored::Tree(entries) => (sys::Kind::Tree, entries.values().map(size_bytes).sum()),
    };
    let Objects { by_id, by_content } = &mut *objects();
    *by_content.entry(Arc::new(stored)).or_insert_with_key(|stored| {
        let object = sys::Object { id: by_id.len() as u32, kind, len_bytes };
        by_id.push((object, stored.clone()));
        object
    })
}

fn size_bytes(content: &Content) -> u64 {
    match content {
        Content::File { blob, .. } => blob.len(),
        Content::Folder(tree) => tree.size_bytes(),
        Content::Symlink(_) => 0,
    }
}

pub(super) fn get(id: sys::ObjectId) -> (sys::Object, Arc<Stored>) {
    objects().by_id[id as usize].clone()
}

/// Stands in for a handle's text. No cluster would know it.
pub(super) fn describe(id: sys::ObjectId) -> String {
    let (object, stored) = get(id);
    let mut hasher = DefaultHasher::new();
    stored.hash(&mut hasher);
    let kind = if object.kind == sys::Kind::Blob { "blob" } else { "tree" };
    format!("{kind}-test-{:016x}-{}", hasher.finish(), object.len_bytes)
}

/// What the other side of a boundary is given.
pub(super) fn receive(sys::Sent { value, objects, tasks }: sys::Sent) -> sys::Received {
    sys::Received { value, objects: objects.into_iter().map(|id| get(id).0).collect(), tasks }
}
