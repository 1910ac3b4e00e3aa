//! A running attempt's table of objects, which notes what its guest learns about its arguments.
//!
//! An id stands for where an object came from, and not for its content: an argument, a path in
//! another object, or something that the attempt made or joined. So neither an id nor the number of
//! ids tells the guest anything that is not recorded here.
//!
//! Only the arguments, and the paths in them, are *recorded*. All else that a task holds follows
//! from its spec and from what it and its children have observed.

mod export;
mod ranges;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::Arc,
};

use ahash::RandomState;
use bytes::Bytes;
use hashbrown::HashTable;
use kiln_types::{
    Handle, Home, Item, Object, ObjectKind, Payload, ResultDigest, TaskId, TreeEntry,
};

use self::ranges::OpenRuns;
use crate::record::{Digest, FoundItem, Questions, item_of, object_of, page_digest};

/// The index of a row of the table.
pub type ObjectId = u32;

/// Roughly how much memory each of these takes, including its share of the indexes.
const ROW_BYTES: usize = 200;
const HOME_BYTES: usize = 128;
const PART_BYTES: usize = 96;
const PASSED_BYTES: usize = 192;

const MAX_NAME_BYTES: usize = 255;

/// One attempt's objects, and what it has observed of them.
pub struct Recorder {
    /// The arguments come first.
    rows: Vec<ObjectRow>,
    arg_count: usize,
    /// The rows that have a parent, indexed by that parent and their name. Each is stored with its
    /// hash, so that the table can grow without rehashing every row.
    paths: HashTable<(ObjectId, u32)>,
    hasher: RandomState,
    /// The objects that the attempt made or joined.
    others: HashMap<Handle, ObjectId>,
    runs: OpenRuns,
    first_read: Option<FirstRead>,
    has_read: bool,
    passed: HashMap<TaskId, PassedObjects>,
    folded_count: usize,
    size_bytes: usize,
}

struct ObjectRow {
    /// `None` for a path that does not exist.
    item: Option<Item>,
    parent: Option<ObjectId>,
    /// Its name in the parent.
    name: Option<Arc<str>>,
    is_recorded: bool,
    /// Whether the guest has been told this id. It is not told of the folders along a path.
    is_granted: bool,
    asked: Questions,
    /// A row's children form a list, latest first.
    first_child: Option<ObjectId>,
    next_sibling: Option<ObjectId>,
    parts: Option<Box<PartAnswers>>,
}

#[derive(Default)]
struct PartAnswers {
    /// The hash of each range that was read, keyed by its start and end.
    ranges: BTreeMap<(u64, u64), Digest>,
    /// The hash of each page that was listed, keyed by the name that precedes the page.
    pages: BTreeMap<Box<str>, Digest>,
}

struct FirstRead {
    blob: ObjectId,
    range: Range<u64>,
    digest: Digest,
}

/// The recorded objects that were passed to one cached child. The parent depends on whatever the
/// child observed of them.
pub struct PassedObjects {
    /// The objects, each with its position in the child's arguments.
    objects: Vec<(usize, ObjectId)>,
    /// Set once the child has succeeded.
    result: Option<ResultDigest>,
}

impl Recorder {
    /// Makes a table in which the ids of `args` are their positions. If `is_recording` is false, it
    /// hands out ids but records nothing.
    pub fn new(args: &[Object], is_recording: bool) -> Self {
        let mut this = Self {
            rows: Vec::new(),
            arg_count: args.len(),
            paths: HashTable::new(),
            hasher: RandomState::new(),
            others: HashMap::new(),
            runs: OpenRuns::default(),
            first_read: None,
            has_read: false,
            passed: HashMap::new(),
            folded_count: 0,
            size_bytes: 0,
        };
        for object in args {
            this.add_root(object.clone(), is_recording);
        }
        this
    }

    /// Roughly what it takes up in memory. This never falls.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Grants an object that the attempt made, or found in a result.
    pub fn hold(&mut self, object: Object) -> ObjectId {
        self.others.get(&object.handle).copied().unwrap_or_else(|| {
            self.others.insert(object.handle, self.rows.len() as ObjectId);
            self.add_root(object, false)
        })
    }

    /// Whether [`Self::hold`] has been given an equal object.
    pub fn holds(&self, handle: Handle) -> bool {
        self.others.contains_key(&handle)
    }

    /// Returns the object, if the guest has been granted `id`. This records nothing, so the caller
    /// must record whatever it reveals to the guest. Other methods take only ids that have passed
    /// this check.
    pub fn granted(&self, id: ObjectId) -> Option<&Object> {
        self.rows.get(id as usize).filter(|row| row.is_granted)?.object()
    }

    /// What is at a row. This observes nothing.
    pub fn item(&self, id: ObjectId) -> Option<&Item> {
        self.row(id).item.as_ref()
    }

    /// Each folder above a row, from the nearest up, with the name in it that leads to the row.
    /// This observes nothing.
    pub fn ancestors(&self, id: ObjectId) -> impl Iterator<Item = (&Object, &Arc<str>)> {
        let rows = std::iter::successors(Some(self.row(id)), |row| Some(self.row(row.parent?)));
        rows.map_while(|row| Some((self.row(row.parent?).object()?, row.name.as_ref()?)))
    }

    /// Returns the id of the top-level object that contains a row, and the names that lead from
    /// there to the row, last first. For an argument, that id is its position. This observes
    /// nothing.
    pub fn origin(&self, mut id: ObjectId) -> (ObjectId, Vec<&str>) {
        let mut names = Vec::new();
        while let (Some(parent), name) = self.row(id).path() {
            names.push(name);
            id = parent;
        }
        (id, names)
    }

    /// The row for `name` in the folder `parent`, if there is one yet.
    pub fn child(&self, parent: ObjectId, name: &str) -> Option<ObjectId> {
        let path = (Some(parent), name);
        let hash = self.hasher.hash_one(path) as u32;
        let is_match =
            |&(id, known): &(ObjectId, u32)| known == hash && self.row(id).path() == path;
        self.paths.find(widened(hash), is_match).map(|&(id, _)| id)
    }

    /// Adds a row for `name` in the folder `parent`, where `item` was found, unless there is one
    /// already. This neither grants nor observes it.
    pub fn add_child(&mut self, parent: ObjectId, name: &str, item: Option<Item>) -> ObjectId {
        self.child(parent, name).unwrap_or_else(|| {
            let id = self.add(item, Some(parent), self.row(parent).is_recorded);
            self.row_mut(id).name = Some(name.into());
            self.row_mut(id).next_sibling = self.row_mut(parent).first_child.replace(id);
            let hash = self.hasher.hash_one(self.row(id).path()) as u32;
            self.paths.insert_unique(widened(hash), (id, hash), |&(_, hash)| widened(hash));
            self.size_bytes += name.len();
            id
        })
    }

    /// Records that the guest has learned what kind of entry is at a row, if any, and grants it the
    /// row.
    pub fn observe_entry(&mut self, id: ObjectId) {
        self.ask(id, Questions::ENTRY).is_granted = true;
    }

    /// Records that the guest may depend on anything at all about an object.
    pub fn observe_whole(&mut self, id: ObjectId) {
        self.ask(id, Questions::WHOLE);
    }

    /// Returns the lesser of an object's length and `limit_bytes`, and records that the guest has
    /// learned that.
    pub fn observe_length(&mut self, id: ObjectId, limit_bytes: u64) -> u64 {
        let Some(handle) = self.row(id).object().map(|object| object.handle) else { return 0 };
        if handle.kind == ObjectKind::Blob && limit_bytes <= handle.len_bytes {
            self.observe_range(id, limit_bytes..limit_bytes, &[])
        } else {
            _ = self.ask(id, Questions::LENGTH)
        }
        handle.len_bytes.min(limit_bytes)
    }

    /// Records that the guest has read these bytes from `range` of a blob.
    pub fn observe_range(&mut self, blob: ObjectId, range: Range<u64>, pieces: &[Bytes]) {
        self.has_read |= self.row(blob).is_recorded && !range.is_empty();
        if self.row(blob).needs_detail() {
            self.note_range(blob, range, pieces);
        } else if self.row(blob).is_recorded && self.row(blob).parent.is_some() {
            self.note_whole_read(blob);
        }
    }

    /// Whether the guest has read any byte of its arguments.
    pub fn has_read(&self) -> bool {
        self.has_read
    }

    /// Records that the guest has listed one page of a folder, and grants it the entries. Returns
    /// each entry's name and id.
    pub fn observe_page(
        &mut self,
        folder: ObjectId,
        after: &str,
        page: Vec<TreeEntry>,
    ) -> Vec<(String, ObjectId)> {
        if after.len() > MAX_NAME_BYTES {
            self.observe_whole(folder);
        } else if self.row(folder).needs_detail() {
            self.add_page(folder, after, page_digest(&page));
        }
        let grant = |TreeEntry { name, item }| {
            // A maliciously built folder could list one thing and give a lookup another. The guest
            // would then have seen what no well-formed folder with this listing shows, so it
            // depends on the whole folder.
            let known = self.child(folder, &name).map(|id| FoundItem::of(self.item(id)));
            if known.is_some_and(|known| known != FoundItem::of(Some(&item))) {
                self.observe_whole(folder);
            }
            let id = self.add_child(folder, &name, Some(item));
            self.row_mut(id).is_granted = true;
            (name, id)
        };
        page.into_iter().map(grant).collect()
    }

    /// Notes that `ids` are the object arguments of a child that keeps a record of its own.
    pub fn pass_to_child(&mut self, child: TaskId, ids: &[ObjectId]) {
        let recorded = ids.iter().copied().enumerate().filter(|it| self.row(it.1).needs_detail());
        let objects: Vec<_> = recorded.collect();
        if !objects.is_empty() {
            self.size_bytes += PASSED_BYTES + size_of_val(&objects[..]);
            self.passed.insert(child, PassedObjects { objects, result: None });
        }
    }

    /// Notes that a child has succeeded. Only a child that succeeded leaves a record of what it
    /// observed.
    pub fn child_succeeded(&mut self, child: TaskId, result: &Payload) {
        if let Some(passed) = self.passed.get_mut(&child) {
            passed.result = Some(result.digest());
        }
    }

    fn ask(&mut self, id: ObjectId, question: Questions) -> &mut ObjectRow {
        let row = self.row_mut(id);
        row.asked = row.asked.with(question);
        row
    }

    fn add_page(&mut self, folder: ObjectId, after: &str, digest: Digest) {
        if self.parts_mut(folder).pages.insert(after.into(), digest).is_none() {
            self.size_bytes += PART_BYTES + after.len();
        }
    }

    fn add_root(&mut self, object: Object, is_recorded: bool) -> ObjectId {
        let id = self.add(Some(item_of(object)), None, is_recorded);
        self.row_mut(id).is_granted = true;
        id
    }

    fn add(&mut self, item: Option<Item>, parent: Option<ObjectId>, is_recorded: bool) -> ObjectId {
        self.size_bytes += ROW_BYTES + item.as_ref().map_or(0, heap_bytes);
        self.rows.push(ObjectRow {
            item,
            parent,
            name: None,
            is_recorded,
            is_granted: false,
            asked: Questions::default(),
            first_child: None,
            next_sibling: None,
            parts: None,
        });
        self.rows.len() as ObjectId - 1
    }

    fn children(&self, parent: ObjectId) -> impl Iterator<Item = ObjectId> {
        std::iter::successors(self.row(parent).first_child, |&id| self.row(id).next_sibling)
    }

    fn parts_mut(&mut self, id: ObjectId) -> &mut PartAnswers {
        self.row_mut(id).parts.get_or_insert_default()
    }

    fn row(&self, id: ObjectId) -> &ObjectRow {
        &self.rows[id as usize]
    }

    fn row_mut(&mut self, id: ObjectId) -> &mut ObjectRow {
        &mut self.rows[id as usize]
    }
}

impl ObjectRow {
    /// Empty for a row that has no parent.
    fn name(&self) -> &str {
        self.name.as_deref().unwrap_or_default()
    }

    fn path(&self) -> (Option<ObjectId>, &str) {
        (self.parent, self.name())
    }

    fn object(&self) -> Option<&Object> {
        object_of(self.item.as_ref()?)
    }

    /// Whether observations inside this object still need recording. They do not once it has been
    /// observed whole, or if it is not part of an argument.
    fn needs_detail(&self) -> bool {
        self.is_recorded && !self.asked.has(Questions::WHOLE)
    }
}

/// Widens a hash to 64 bits, since the hash table uses both its lowest and its highest bits.
fn widened(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

fn heap_bytes(item: &Item) -> usize {
    match item {
        Item::Symlink(target) => target.len(),
        Item::File { object: Object { home: Home::Inline(bytes), .. }, .. } => bytes.len(),
        Item::File { .. } | Item::Folder(_) => HOME_BYTES,
    }
}
