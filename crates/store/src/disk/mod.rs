//! One node's disk: durable packs in append-only segments, and a cache in what room is left.

mod cache;
mod commit;
mod health;
mod recover;
mod segment;
#[cfg(test)]
mod tests;

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, IoSliceMut},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use kiln_format::{Hash, RecordKind};
use kiln_types::PackId;
use parking_lot::Mutex;
use rustix::io::{ReadWriteFlags, preadv2};
pub(crate) use segment::{Condition, Copy};
use tokio::{runtime::Handle, sync::mpsc, task::spawn_blocking};

use crate::Stats;

/// The folder's name carries the version of the format.
const PACKS_DIR: &str = "packs-v1";

/// A change that the catalog should hear of. There is at most one of each for a copy.
pub(crate) enum Event {
    Kept(PackId),
    Damaged(PackId),
    /// A segment was cut short or removed under the running node.
    Disturbed,
}

pub(crate) struct Disk {
    packs_dir: PathBuf,
    budget_bytes: u64,
    runtime: Handle,
    events: mpsc::UnboundedSender<Event>,
    copies: Mutex<HashMap<PackId, Arc<Copy>>>,
    unread: Mutex<recover::Backlog>,
    durable_bytes: AtomicU64,
    /// Started by the first write.
    committer: OnceLock<Option<commit::Queue>>,
    cache: cache::Cache,
    pub health: health::Health,
}

impl Disk {
    /// Finds the packs in `dir`. None counts as a copy until it has been checked.
    pub fn open(
        dir: &Path,
        budget_bytes: u64,
        runtime: Handle,
        events: mpsc::UnboundedSender<Event>,
    ) -> io::Result<Self> {
        let packs_dir = dir.join(PACKS_DIR);
        // A node with a full or failing disk can still compute, and read from others.
        let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
        for name in entries(dir).filter_map(|entry| entry.file_name().into_string().ok()) {
            if name.starts_with("packs-v") && name != PACKS_DIR {
                let advice = "is in another format; run the release that wrote it, or remove it";
                return Err(io::Error::other(format!("{} {advice}", dir.join(name).display())));
            }
        }
        let disk = Self {
            cache: cache::Cache::open(dir.join("cache"), budget_bytes),
            packs_dir,
            budget_bytes,
            runtime,
            events,
            copies: Mutex::default(),
            unread: Mutex::default(),
            durable_bytes: AtomicU64::new(0),
            committer: OnceLock::new(),
            health: health::Health::default(),
        };
        let paths = entries(&disk.packs_dir).map(|entry| entry.path());
        disk.unread.lock().segments.extend(paths);
        disk.read_unread();
        Ok(disk)
    }

    fn install(&self, copy: Copy) {
        self.durable_bytes.fetch_add(copy.size_bytes(), Relaxed);
        let replaced = self.copies.lock().insert(copy.manifest.id, Arc::new(copy));
        replaced.inspect(|old| self.erase(old));
    }

    /// Deletes a pack. It blocks.
    pub fn remove(&self, pack: PackId) {
        let removed = self.copies.lock().remove(&pack);
        removed.inspect(|old| self.erase(old));
    }

    fn erase(&self, copy: &Copy) {
        self.durable_bytes.fetch_sub(copy.size_bytes(), Relaxed);
        copy.erase();
    }

    pub fn copy(&self, pack: PackId) -> Option<Arc<Copy>> {
        self.copies.lock().get(&pack).cloned()
    }

    pub fn pack_ids(&self) -> Vec<PackId> {
        self.copies.lock().keys().copied().collect()
    }

    /// Reads all of a copy, to find whether it is sound. Returns how much it read. It blocks.
    ///
    /// One that cannot be read is damaged. It is erased only once a whole one has been fsynced.
    pub fn check(&self, pack: PackId) -> u64 {
        let Some(copy) = self.copy(pack) else { return 0 };
        match copy.count_faults() {
            Ok(0) => copy.pass_check(),
            _ => self.found_damage(&copy),
        }
        copy.size_bytes()
    }

    fn found_damage(&self, copy: &Copy) {
        if copy.fail_check() {
            tracing::warn!(pack = %copy.manifest.id, "found damage in a pack");
            _ = self.events.send(Event::Damaged(copy.manifest.id));
        }
    }

    /// Whether a record seems to be here, without reading it.
    pub fn has(&self, pack: PackId, hash: &Hash) -> bool {
        self.copies.lock().contains_key(&pack) || self.cache.find(hash).is_some()
    }

    /// A record from a pack or the cache. Promise 3, true bytes: it is verified on every read.
    pub async fn record(&self, pack: PackId, kind: RecordKind, hash: &Hash) -> Option<Bytes> {
        if let Some(copy) = self.copy(pack)
            && let Some(slot) = copy.manifest.slot(hash).filter(|slot| slot.kind() == kind)
        {
            match self.read(copy.extent(slot)).await {
                Some(record) if slot.verifies(&record) => return Some(record),
                _ => self.found_damage(&copy),
            }
        }
        let extent = self.cache.find(hash).filter(|_| kind == RecordKind::Chunk)?;
        let chunk = self.read(extent).await.filter(|chunk| kind.verifies(hash, chunk));
        if chunk.is_none() {
            self.cache.forget(hash);
        }
        chunk
    }

    /// Stays on the caller's thread if the kernel has the bytes in memory.
    async fn read(&self, extent: Extent) -> Option<Bytes> {
        let mut bytes = vec![0; extent.len_bytes];
        let buffers = &mut [IoSliceMut::new(&mut bytes)];
        if preadv2(&extent.file, buffers, extent.offset, ReadWriteFlags::NOWAIT)
            == Ok(extent.len_bytes)
        {
            return Some(bytes.into());
        }
        // A blocking thread that a guest's thread started would inherit its low priority.
        let read = async { spawn_blocking(move || extent.read()).await };
        Some(self.runtime.spawn(read).await.ok()?.ok()?.ok()?.into())
    }

    /// Caches verified chunks, if there is room. It blocks.
    pub fn cache(&self, chunks: &[(Hash, Bytes)]) {
        self.cache.insert(chunks, self.spare_bytes());
    }

    fn spare_bytes(&self) -> u64 {
        self.budget_bytes.saturating_sub(self.durable_bytes.load(Relaxed))
    }

    pub fn stats(&self) -> Stats {
        let free = self.packs_dir.ancestors().find_map(|dir| rustix::fs::statvfs(dir).ok());
        let free_bytes = free.map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize));
        let room_bytes = self.spare_bytes().min(free_bytes.saturating_add(self.cache.size_bytes()));
        let copies = self.copies.lock();
        let damaged = copies.values().filter(|copy| copy.condition() == Condition::Damaged);
        Stats {
            durable_bytes: self.durable_bytes.load(Relaxed),
            cache_bytes: self.cache.size_bytes(),
            budget_bytes: self.budget_bytes,
            room_bytes,
            packs: copies.len() as u64,
            damaged_packs: damaged.count() as u64,
            ..Stats::default()
        }
    }
}

/// Some bytes of an open file.
struct Extent {
    file: Arc<File>,
    offset: u64,
    len_bytes: usize,
}

impl Extent {
    fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.len_bytes];
        self.file.read_exact_at(&mut bytes, self.offset).map(|()| bytes)
    }
}

fn create_file(path: &Path) -> io::Result<Arc<File>> {
    File::options().read(true).write(true).create_new(true).open(path).map(Arc::new)
}
