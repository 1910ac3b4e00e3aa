//! A host that keeps objects in memory, checks its side of the contract, and notes what it is asked.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use kiln_format::hard_links::TABLE;
use kiln_types::{Failure, FailureKind, Handle};
use kiln_wasi::{ClockKind, Halt, HostEntry, HostItem, ObjectId, Pieces, WasiHost};

/// Few, so that small folders take several pages.
const PAGE_LEN: usize = 2;

/// An object with all that is in it, to compare and to print.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    File(Vec<u8>),
    Folder(BTreeMap<String, Content>),
    Symlink(String),
}

/// Makes a folder from `PATH=TEXT`, `PATH->TARGET` and `PATH/`, with spaces between them.
pub fn folder(description: &str) -> Content {
    let mut root = BTreeMap::new();
    for word in description.split_whitespace() {
        let (path, content) = match (word.split_once('='), word.split_once("->")) {
            (Some((path, text)), _) => (path, Content::File(text.into())),
            (_, Some((path, target))) => (path, Content::Symlink(target.into())),
            _ => (word.trim_end_matches('/'), folder("")),
        };
        let mut names: Vec<_> = path.split('/').collect();
        let last = names.pop().unwrap();
        let parent = names.into_iter().fold(&mut root, |parent, name| {
            match parent.entry(name.into()).or_insert(folder("")) {
                Content::Folder(inner) => inner,
                other => panic!("{other:?} is not a folder"),
            }
        });
        parent.insert(last.into(), content);
    }
    Content::Folder(root)
}

enum Object {
    Blob(Bytes),
    Tree(Vec<HostEntry>),
}

#[derive(Default)]
pub struct TestHost {
    /// Each has the path that it was put at, to name it in `asked`.
    objects: Vec<(String, Object)>,
    pub asked: Vec<String>,
    pub limit_bytes: u64,
    /// The most that has been charged at once.
    pub charged_bytes: u64,
    pub held_bytes: u64,
    pub stored_bytes: usize,
    pub checkpoint_count: usize,
    pub lines: Vec<String>,
}

impl TestHost {
    pub fn put(&mut self, path: &str, content: &Content) -> HostItem {
        match content {
            Content::File(bytes) => HostItem::File {
                blob: self.add(path, Object::Blob(bytes.clone().into())),
                executable: false,
            },
            Content::Folder(inside) => {
                let entry = |(name, content): (&String, _)| HostEntry {
                    item: self.put(&format!("{path}/{name}"), content),
                    name: name.clone(),
                };
                let entries = inside.iter().map(entry).collect();
                HostItem::Folder(self.add(path, Object::Tree(entries)))
            }
            Content::Symlink(target) => HostItem::Symlink(target.clone()),
        }
    }

    pub fn get(&self, id: ObjectId) -> Content {
        let content = |item: &HostItem| match item {
            HostItem::File { blob: id, .. } | HostItem::Folder(id) => self.get(*id),
            HostItem::Symlink(target) => Content::Symlink(target.clone()),
        };
        match &self.objects[id.0 as usize].1 {
            Object::Blob(bytes) => Content::File(bytes.to_vec()),
            Object::Tree(entries) => Content::Folder(
                entries.iter().map(|it| (it.name.clone(), content(&it.item))).collect(),
            ),
        }
    }

    fn add(&mut self, path: &str, object: Object) -> ObjectId {
        self.objects.push((path.into(), object));
        ObjectId(self.objects.len() as u32 - 1)
    }

    fn ask(&mut self, id: ObjectId, question: impl FnOnce(&str) -> String) -> &Object {
        let (path, object) = &self.objects[id.0 as usize];
        self.asked.push(question(path));
        object
    }
}

impl Object {
    fn bytes(&self) -> &Bytes {
        let Self::Blob(bytes) = self else { panic!("a tree was used as a blob") };
        bytes
    }

    fn entries(&self) -> impl Iterator<Item = &HostEntry> {
        let Self::Tree(entries) = self else { panic!("a blob was used as a tree") };
        entries.iter()
    }
}

fn assert_valid_name(name: &str) {
    let is_special = matches!(name, "" | "." | "..") || name.contains(['/', '\0']);
    assert!(!is_special && name.len() <= 255, "{name:?}");
}

impl WasiHost for TestHost {
    async fn lookup(&mut self, tree: ObjectId, name: &str) -> Result<Option<HostItem>, Halt> {
        assert_valid_name(name);
        let mut entries = self.ask(tree, |path| format!("lookup {path}/{name}")).entries();
        Ok(entries.find(|entry| entry.name == name).map(|entry| entry.item.clone()))
    }

    async fn list(&mut self, tree: ObjectId, after: Option<&str>) -> Result<Vec<HostEntry>, Halt> {
        let entries = self.ask(tree, |path| format!("list {path}")).entries();
        Ok(entries
            .filter(|it| Some(&*it.name) > after && it.name != TABLE)
            .take(PAGE_LEN)
            .cloned()
            .collect())
    }

    fn length(&mut self, blob: ObjectId) -> Result<u64, Halt> {
        Ok(self.ask(blob, |path| format!("length {path}")).bytes().len() as u64)
    }

    fn handle(&mut self, blob: ObjectId) -> Result<Handle, Halt> {
        Ok(kiln_format::blob_handle(self.ask(blob, |path| format!("whole {path}")).bytes())
            .unwrap())
    }

    async fn read(&mut self, blob: ObjectId, range: Range<u64>) -> Result<Vec<Bytes>, Halt> {
        assert!(range.end - range.start <= 1 << 20);
        let bytes = self.ask(blob, |path| format!("read {path} {range:?}")).bytes();
        let [start, end] = [range.start, range.end].map(|at| bytes.len().min(at as usize));
        let middle = start.midpoint(end);
        Ok(vec![bytes.slice(start..middle), bytes.slice(middle..end)])
    }

    async fn make_blob(&mut self, pieces: Pieces<'_>) -> Result<ObjectId, Halt> {
        self.stored_bytes += pieces.len_bytes() as usize;
        let pieces = Vec::from_iter(pieces);
        assert!(pieces.iter().all(|piece| piece.len() <= 1 << 20));
        Ok(self.add("new", Object::Blob(pieces.concat().into())))
    }

    async fn make_tree(&mut self, entries: Vec<HostEntry>) -> Result<ObjectId, Halt> {
        entries.iter().for_each(|entry| assert_valid_name(&entry.name));
        assert!(entries.is_sorted_by(|a, b| a.name < b.name));
        Ok(self.add("new", Object::Tree(entries)))
    }

    fn charge(&mut self, size_bytes: u64) -> Result<(), Halt> {
        self.held_bytes = self.held_bytes.saturating_add(size_bytes);
        self.charged_bytes = self.charged_bytes.max(self.held_bytes);
        match self.charged_bytes > self.limit_bytes {
            true => Err(Failure::new(FailureKind::MemoryLimit, "").into()),
            false => Ok(()),
        }
    }

    fn release(&mut self, size_bytes: u64) {
        self.held_bytes -= size_bytes;
    }

    async fn checkpoint(&mut self) -> Result<(), Halt> {
        self.checkpoint_count += 1;
        Ok(())
    }

    async fn log(&mut self, line: String) -> Result<(), Halt> {
        self.lines.push(line);
        Ok(())
    }

    fn random(&mut self, buffer: &mut [u8]) {
        assert!(buffer.len() <= 1 << 20);
        buffer.fill(4);
    }

    fn now(&mut self, _: ClockKind) -> Duration {
        panic!("the process was given no real clock")
    }

    async fn sleep(&mut self, _: Duration) -> Result<(), Halt> {
        panic!("the process was given no real clock")
    }
}
