//! The calls that read, write and publish blobs and trees.
#![allow(missing_docs, reason = "`kiln.wit` documents them")]

use std::{collections::BTreeMap, ops::Bound};

use super::{
    attempt::{MAX_WRITERS, allowed, current},
    objects::{self, Stored},
};
use crate::{
    Content,
    sys::{self, Entry, ObjectId, WriterId},
    tree::MAX_PATH_BYTES,
};

const MAX_NAME_BYTES: usize = 255;
const MAX_PUBLISHED: usize = 1024;
const MAX_PUBLISHED_BYTES: usize = 256 << 10;
const CLOSED: &str = "the blob is not open in this task";

pub fn describe(object: ObjectId) -> String {
    objects::get(object).text.clone()
}

pub fn length(object: ObjectId, at_most: u64) -> u64 {
    objects::get(object).len_bytes.min(at_most)
}

pub fn read(blob: ObjectId, start: u64, end: u64) -> Result<Vec<Vec<u8>>, String> {
    allowed("read", "read");
    let Stored::Blob(bytes) = &objects::get(blob).stored else { return Err("not a blob".into()) };
    let range = start as usize..bytes.len().min(end as usize);
    Ok(bytes.get(range).into_iter().map(Vec::from).collect())
}

pub fn prefetch(_blob: ObjectId, _start: u64, _end: u64) {
    allowed("read", "prefetch");
}

pub fn prefetch_path(_tree: ObjectId, _path: &str) {
    allowed("read", "prefetch-path");
}

pub fn lookup(tree: ObjectId, path: &str) -> Result<Option<sys::Content>, String> {
    allowed("read", "lookup");
    check_path(path)?;
    Ok(path.split('/').try_fold(sys::Content::Folder(tree), |found, name| {
        let sys::Content::Folder(folder) = found else { return None };
        let Stored::Tree(entries) = &objects::get(folder).stored else { return None };
        entries.get(name).cloned().map(Content::into_raw)
    }))
}

pub fn entries(tree: ObjectId, after: Option<&str>) -> Result<Vec<Entry>, String> {
    allowed("read", "entries");
    let Stored::Tree(entries) = &objects::get(tree).stored else { return Err("not a tree".into()) };
    let start = after.map_or(Bound::Unbounded, Bound::Excluded);
    Ok(entries.range::<str, _>((start, Bound::Unbounded)).map(entry).collect())
}

fn entry((name, content): (&String, &Content)) -> Entry {
    Entry { name: name.clone(), content: content.clone().into_raw() }
}

pub fn create() -> Result<WriterId, String> {
    let attempt = allowed("write", "create");
    let mut writers = attempt.writers.borrow_mut();
    let free = writers.iter().position(Option::is_none);
    let free = free.ok_or(format!("{MAX_WRITERS} blobs are open already; finish one first"))?;
    writers[free] = Some(Vec::new());
    Ok(free as WriterId)
}

pub fn write(writer: WriterId, bytes: &[u8]) -> Result<(), String> {
    let attempt = allowed("write", "write");
    attempt.charge_write(bytes.len() as u64);
    attempt.writers.borrow_mut()[writer as usize].as_mut().ok_or(CLOSED)?.extend(bytes);
    Ok(())
}

pub fn finish(writer: WriterId) -> Result<ObjectId, String> {
    let bytes = allowed("write", "finish").writers.borrow_mut()[writer as usize].take();
    Ok(objects::put(Stored::Blob(bytes.ok_or(CLOSED)?)))
}

pub fn discard(writer: WriterId) {
    current().writers.borrow_mut()[writer as usize] = None;
}

pub fn make_tree(entries: &[Entry]) -> Result<ObjectId, String> {
    let attempt = allowed("write", "make_tree");
    let mut tree = BTreeMap::new();
    for Entry { name, content } in entries {
        let content = Content::from_raw(content.clone());
        if !is_valid_name(name) {
            return Err(format!("{name:?} cannot be the name of a file"));
        }
        if matches!(&content, Content::Symlink(target) if !is_valid_target(target)) {
            return Err(format!("the symlink `{name}` does not lead to a path"));
        }
        if tree.insert(name.clone(), content).is_some() {
            return Err(format!("the tree has two entries called `{name}`"));
        }
    }
    attempt.charge_entries(&tree);
    Ok(objects::put(Stored::Tree(tree)))
}

pub fn publish(name: &str, object: ObjectId) -> Result<(), String> {
    let attempt = allowed("publish", "publish");
    check_path(name)?;
    let mut published = attempt.published.borrow_mut();
    if published.len() >= MAX_PUBLISHED {
        return Err(format!("a task may publish {MAX_PUBLISHED} names; publish a tree"));
    }
    if name.len() + published.keys().map(String::len).sum::<usize>() > MAX_PUBLISHED_BYTES {
        return Err(format!(
            "a task's published names may take {MAX_PUBLISHED_BYTES} bytes; publish a tree"
        ));
    }
    if published.contains_key(name) {
        return Err(format!("the task has published `{name}` already"));
    }
    published.insert(name.into(), objects::content(object));
    Ok(())
}

fn is_valid_name(name: &str) -> bool {
    !["", ".", ".."].contains(&name) && name.len() <= MAX_NAME_BYTES && !name.contains(['/', '\0'])
}

fn is_valid_target(target: &str) -> bool {
    (1..=MAX_PATH_BYTES).contains(&target.len()) && !target.contains('\0')
}

fn check_path(path: &str) -> Result<(), String> {
    let is_valid = path.len() <= MAX_PATH_BYTES && path.split('/').all(is_valid_name);
    is_valid.then_some(()).ok_or(format!("`{path}` is not a relative path without `.` or `..`"))
}
