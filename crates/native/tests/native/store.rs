//! Stands in for the store. It has trees in memory, and this machine's programs as an image.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    ops::{Bound, Range},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_format::times::{PathKey, row};
use kiln_image::capture;
use kiln_native::{Source, SourceError};
use kiln_observation::{Abandoned, FoundItem, ObjectReader, PAGE_LEN};
use kiln_types::{Handle, Item, Object, ObjectKind, TreeEntry};
use parking_lot::RwLock;

type Entries = Arc<BTreeMap<String, Item>>;

#[derive(Clone)]
enum Stored {
    Blob(Bytes),
    Tree(Entries),
    /// A file or a folder of this machine, which is read when it is first needed.
    Local(PathBuf),
}

#[derive(Clone, Default)]
pub struct Store {
    objects: Arc<RwLock<HashMap<Handle, Stored>>>,
    pub read_bytes: Arc<AtomicU64>,
    pub lookups: Arc<AtomicU64>,
}

impl Store {
    pub fn blob(&self, bytes: impl Into<Vec<u8>>) -> Object {
        let bytes = Bytes::from(bytes.into());
        self.add(ObjectKind::Blob, &bytes, bytes.len() as u64, Stored::Blob(bytes.clone()))
    }

    /// Makes a tree of paths and their texts. A text that begins with `#!` is executable, and one
    /// that begins with `-> ` is a symlink's target.
    pub fn tree(&self, files: &[(&str, &str)]) -> Object {
        let mut folders = BTreeMap::<_, Vec<_>>::new();
        let mut entries = BTreeMap::new();
        for &(path, text) in files {
            let file =
                || Item::File { object: self.blob(text), executable: text.starts_with("#!") };
            match (path.split_once('/'), text.strip_prefix("-> ")) {
                (Some((folder, rest)), _) => folders.entry(folder).or_default().push((rest, text)),
                (None, Some(target)) => {
                    _ = entries.insert(path.into(), Item::Symlink(target.into()))
                }
                (None, None) => _ = entries.insert(path.into(), file()),
            }
        }
        entries.extend(folders.iter().map(|(&name, files)| (name.into(), self.tree(files).into())));
        self.folder(entries)
    }

    pub fn folder(&self, entries: BTreeMap<String, Item>) -> Object {
        let found =
            Vec::from_iter(entries.iter().map(|(name, it)| (name, FoundItem::of(Some(it)))));
        let content = postcard::to_stdvec(&found).unwrap();
        self.add(ObjectKind::Tree, &content, 0, Stored::Tree(Arc::new(entries)))
    }

    /// This machine's image, as it is captured.
    pub fn image(&self) -> Object {
        let made_up = self.tree(&capture::MADE_UP_FILES.map(|(path, text)| (&path[4..], text)));
        let (mut root, mut etc) = (self.captured("/".as_ref()), self.captured("/etc".as_ref()));
        etc.extend(BTreeMap::clone(&self.entries(&made_up)));
        root.insert("etc".into(), self.folder(etc).into());
        self.folder(root)
    }

    /// What the image has of a local folder.
    fn captured(&self, folder: &Path) -> BTreeMap<String, Item> {
        let entry = |it: fs::DirEntry| {
            let path = it.path();
            capture::includes(path.strip_prefix("/").ok()?, &it.metadata().ok()?).then_some(())?;
            Some((it.file_name().into_string().ok()?, self.local(&path)?))
        };
        fs::read_dir(folder).into_iter().flatten().flatten().filter_map(entry).collect()
    }

    /// A table of the true times of all that is in a local folder.
    pub fn times(&self, folder: &str) -> Object {
        let key = folder.split('/').skip(1).fold(PathKey::root(), PathKey::child);
        let (mut to_visit, mut rows) = (vec![(PathBuf::from(folder), key)], BTreeMap::new());
        while let Some((path, key)) = to_visit.pop() {
            let time =
                fs::metadata(&path).map_or(0, |it| it.mtime() * 1_000_000_000 + it.mtime_nsec());
            let TreeEntry { name, item } = row(key, time as i128);
            rows.insert(name, item);
            for entry in fs::read_dir(&path).into_iter().flatten().flatten() {
                to_visit.push((entry.path(), key.child(&entry.file_name().to_string_lossy())));
            }
        }
        self.folder(rows)
    }

    /// Its handle comes from its path, so that nothing is read before it is needed.
    pub fn local(&self, path: &Path) -> Option<Item> {
        let metadata = path.symlink_metadata().ok()?;
        let add = |kind, len| {
            self.add(kind, path.to_str().unwrap().as_bytes(), len, Stored::Local(path.into()))
        };
        Some(match metadata {
            it if it.is_symlink() => Item::Symlink(fs::read_link(path).ok()?.to_str()?.into()),
            it if it.is_dir() => Item::Folder(add(ObjectKind::Tree, 0)),
            it => Item::File {
                object: add(ObjectKind::Blob, it.len()),
                executable: it.mode() & 0o100 != 0,
            },
        })
    }

    fn add(&self, kind: ObjectKind, content: &[u8], len_bytes: u64, stored: Stored) -> Object {
        let handle = Handle { kind, len_bytes, hash: blake3::hash(content).into() };
        self.objects.write().entry(handle).or_insert(stored);
        handle.into()
    }

    fn entries(&self, tree: &Object) -> Entries {
        let stored = self.objects.read()[&tree.handle].clone();
        let entries = match stored {
            Stored::Tree(entries) => return entries,
            Stored::Local(path) => Arc::new(self.captured(&path)),
            Stored::Blob(_) => panic!("a blob was used as a tree"),
        };
        self.objects.write().insert(tree.handle, Stored::Tree(entries.clone()));
        entries
    }
}

#[async_trait]
impl Source for Store {
    async fn lookup(&self, tree: &Object, name: &str) -> Result<Option<Item>, SourceError> {
        self.lookups.fetch_add(1, Relaxed);
        Ok(self.entries(tree).get(name).cloned())
    }

    async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<TreeEntry>, SourceError> {
        let entries = self.entries(tree);
        let rest =
            entries.range::<str, _>((Bound::Excluded(after.unwrap_or("")), Bound::Unbounded));
        Ok(rest
            .take(limit)
            .map(|(name, it)| TreeEntry { name: name.clone(), item: it.clone() })
            .collect())
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, SourceError> {
        self.read_bytes.fetch_add(range.end - range.start, Relaxed);
        let stored = self.objects.read()[&blob.handle].clone();
        match stored {
            Stored::Blob(bytes) => Ok(bytes.slice(range.start as usize..range.end as usize)),
            Stored::Local(path) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                fs::File::open(path)?.read_exact_at(&mut bytes, range.start)?;
                Ok(bytes.into())
            }
            Stored::Tree(_) => panic!("a tree was used as a blob"),
        }
    }
}

#[async_trait]
impl ObjectReader for Store {
    async fn lookup(&self, folder: &Object, name: &str) -> Result<Option<Item>, Abandoned> {
        Source::lookup(self, folder, name).await.or(Err(Abandoned))
    }

    async fn list(&self, folder: &Object, after: &str) -> Result<Vec<TreeEntry>, Abandoned> {
        Source::list(self, folder, Some(after), PAGE_LEN).await.or(Err(Abandoned))
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, Abandoned> {
        Source::read(self, blob, range).await.or(Err(Abandoned))
    }

    async fn agree(&self, _: &Object, _: &Object, _: Range<u64>) -> bool {
        false
    }
}
