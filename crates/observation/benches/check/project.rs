//! A C++ project in memory, shaped like the `sources` workload, and the records of its compiles.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_observation::{Abandoned, ObjectReader, ObservationRecord, Recorder};
use kiln_types::{Handle, Item, Object, ObjectKind, TreeEntry};
use rand::{Rng, SeedableRng, rngs::StdRng};

const MODULES: usize = 334;
const UNITS_PER_MODULE: usize = 60;
const SDK_HEADERS: usize = 600;

/// The version of each file, by its path.
pub type Files = BTreeMap<String, u64>;

/// Every folder of every snapshot. It counts the lookups that are made in them.
#[derive(Default)]
pub struct Folders {
    pub by_handle: HashMap<Handle, BTreeMap<String, Item>>,
    pub lookups: AtomicU64,
}

/// The files, and the paths that each compile looks up. Most of those do not exist.
pub fn generate() -> (Files, Vec<BTreeSet<String>>) {
    let (mut rng, mut files, mut compiles) = (StdRng::seed_from_u64(1), Files::new(), Vec::new());
    files.extend((0..SDK_HEADERS).map(|number| (format!("sdk/include/std/h{number}.h"), 0)));
    for module in 0..MODULES {
        let used = [module].into_iter().chain((0..6).map(|_| rng.random_range(0..=module)));
        let used: Vec<_> = used.collect();
        let mut search = Vec::from_iter(used.iter().map(|it| format!("modules/m{it}/include")));
        search.push("sdk/include".into());
        let header = |number| (format!("modules/m{module}/include/m{module}/h{number}.h"), 0);
        files.extend((0..UNITS_PER_MODULE).map(header));
        for unit in 0..UNITS_PER_MODULE {
            let source = format!("modules/m{module}/src/u{unit}.cpp");
            files.insert(source.clone(), 0);
            let mut paths = BTreeSet::from([source]);
            for _ in 0..200 {
                let name = match used.get(rng.random_range(0..14)) {
                    Some(it) => format!("m{it}/h{}.h", rng.random_range(0..UNITS_PER_MODULE)),
                    None => format!("std/h{}.h", rng.random_range(0..SDK_HEADERS)),
                };
                search.iter().map(|folder| format!("{folder}/{name}")).any(|path| {
                    paths.insert(path.clone());
                    files.contains_key(&path)
                });
            }
            compiles.push(paths);
        }
    }
    (files, compiles)
}

impl Folders {
    pub fn put(&mut self, files: &Files) -> Object {
        self.put_folder(
            files.iter().map(|(path, &version)| (&path[..], (&path[..], version))).collect(),
        )
    }

    fn put_folder(&mut self, files: Vec<(&str, (&str, u64))>) -> Object {
        let object = |kind, text: String| {
            Object::from(Handle { kind, len_bytes: 1, hash: blake3::hash(text.as_bytes()).into() })
        };
        let (mut entries, mut inner) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (path, content) in files {
            match path.split_once('/') {
                Some((name, rest)) => inner.entry(name).or_default().push((rest, content)),
                None => {
                    let object = object(ObjectKind::Blob, format!("{content:?}"));
                    entries.insert(path.to_owned(), Item::File { object, executable: false });
                }
            }
        }
        for (name, files) in inner {
            entries.insert(name.into(), Item::Folder(self.put_folder(files)));
        }
        let folder = object(ObjectKind::Tree, format!("{entries:?}"));
        self.by_handle.insert(folder.handle, entries);
        folder
    }

    pub fn get(&self, folder: &Item, name: &str) -> Option<&Item> {
        let Item::Folder(folder) = folder else { return None };
        self.lookups.fetch_add(1, Relaxed);
        self.by_handle[&folder.handle].get(name)
    }

    /// The record of a task that looks these paths up, and reads those that exist.
    pub fn record(&self, root: &Object, paths: &BTreeSet<String>) -> ObservationRecord {
        let mut recorder = Recorder::new(std::slice::from_ref(root), true);
        for path in paths {
            let id = path.split('/').fold(0, |id, name| {
                recorder.child(id, name).unwrap_or_else(|| {
                    let item = recorder.item(id).and_then(|folder| self.get(folder, name));
                    recorder.add_child(id, name, item.cloned())
                })
            });
            recorder.observe_entry(id);
            if recorder.item(id).is_some() {
                recorder.observe_whole(id);
            }
        }
        recorder.record()
    }
}

#[async_trait]
impl ObjectReader for &Folders {
    async fn lookup(&self, folder: &Object, name: &str) -> Result<Option<Item>, Abandoned> {
        Ok(self.get(&Item::Folder(folder.clone()), name).cloned())
    }

    async fn list(&self, _folder: &Object, _after: &str) -> Result<Vec<TreeEntry>, Abandoned> {
        Err(Abandoned)
    }

    async fn read(&self, _blob: &Object, _range: Range<u64>) -> Result<Bytes, Abandoned> {
        Err(Abandoned)
    }

    async fn agree(&self, _earlier: &Object, _blob: &Object, _range: Range<u64>) -> bool {
        false
    }
}
