//! One node's disk: durable packs in append-only segments, and an archive and a cache in what room is left.

mod archive;
mod cache;
mod cache_writer;
mod commit;
mod health;
mod read;
mod recover;
mod reserve;
mod segment;
mod stored;
#[cfg(test)]
mod tests;
mod writers;

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

pub use archive::ArchiveUser;
use bytes::Bytes;
pub use commit::WriteError;
pub use health::DiskHealth;
use kiln_format::{Hash, Pack};
use kiln_types::PackId;
use parking_lot::Mutex;
use read::Extent;
pub use read::Verify;
pub use segment::{Condition, PackCopy};
use tokio::{runtime::Handle, sync::mpsc};
pub use writers::Writers;

/// The folder's name carries the version of the format.
const PACKS_DIR: &str = "packs-v1";

/// A change on the disk that the node must act on. Each is sent at most once for a copy.
pub enum DiskEvent {
    /// A new copy has been fsynced.
    Written(PackId),
    /// A copy has failed a check.
    Damaged(PackId),
    /// Something else truncated or removed a segment while the node was running.
    SegmentChanged,
}

/// What a [`Disk`] holds.
pub struct Usage {
    /// What its packs take.
    pub durable_bytes: u64,
    /// What its cache and its archive take.
    pub cache_bytes: u64,
    /// The most that those two may take together.
    pub budget_bytes: u64,
    /// How much more its packs could take.
    pub room_bytes: u64,
    /// How many packs it has.
    pub packs: u64,
    /// How many of those are damaged.
    pub damaged_packs: u64,
}

/// The store's folder on one node. It knows nothing of other nodes, or of the catalog.
pub struct Disk {
    packs_dir: PathBuf,
    /// The device that it was on when it was opened.
    device: Option<u64>,
    /// What the names of this run's segments start with.
    segment_prefix: String,
    budget_bytes: u64,
    runtime: Handle,
    events: mpsc::UnboundedSender<DiskEvent>,
    copies: Mutex<HashMap<PackId, Arc<PackCopy>>>,
    unscanned: Mutex<recover::UnscannedSegments>,
    durable_bytes: AtomicU64,
    loss_count: Arc<AtomicU64>,
    writers: Writers,
    compresses: bool,
    /// The queue of the commit thread, which the first write starts.
    committer: OnceLock<Option<commit::CommitQueue>>,
    /// The queue of the thread that writes the cache, which the first such write starts.
    cache_writer: Mutex<Option<cache_writer::CacheQueue>>,
    reserve: reserve::Reserve,
    archive: archive::PackArchive,
    cache: cache::ChunkCache,
    /// The most that the cache can take and still [leave enough free](Self::keep_free).
    cache_ceiling_bytes: AtomicU64,
    /// How much that is.
    wanted_free_bytes: AtomicU64,
    /// How much of the file system [new packs must leave](Self::leave_for_ledger).
    ledger_bytes: AtomicU64,
    /// Whether it has failed or hangs.
    pub health: Arc<health::DiskHealth>,
}

impl Disk {
    /// Finds the packs in `dir`. None counts as a copy until it has been checked.
    pub fn open(
        dir: &Path,
        budget_bytes: u64,
        runtime: Handle,
        events: mpsc::UnboundedSender<DiskEvent>,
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
            archive: archive::PackArchive::open(dir.join("archive"), budget_bytes),
            cache: cache::ChunkCache::open(dir.join("cache"), budget_bytes),
            cache_ceiling_bytes: AtomicU64::new(u64::MAX),
            wanted_free_bytes: AtomicU64::new(0),
            ledger_bytes: AtomicU64::new(0),
            reserve: reserve::Reserve::new(dir.join("reserve")),
            device: health::device_of(&packs_dir),
            packs_dir,
            segment_prefix: format!("{:016x}", rand::random::<u64>()),
            budget_bytes,
            runtime,
            events,
            copies: Mutex::default(),
            unscanned: Mutex::default(),
            durable_bytes: AtomicU64::new(0),
            loss_count: Arc::default(),
            writers: Writers::default(),
            compresses: true,
            committer: OnceLock::new(),
            cache_writer: Mutex::default(),
            health: Arc::default(),
        };
        disk.retry_unscanned();
        disk.cache.shrink_to(disk.cache_limit_bytes());
        Ok(disk)
    }

    /// Makes `copy` this node's copy of its pack if that `is_wanted` in place of the current one.
    /// Erases the one that is left over, and returns whether `copy` stays.
    fn install(
        &self,
        copy: PackCopy,
        is_wanted: impl FnOnce(&PackCopy, Option<&Arc<PackCopy>>) -> bool,
    ) -> bool {
        self.durable_bytes.fetch_add(copy.size_bytes(), Relaxed);
        let (pack, copy, mut copies) = (copy.manifest.id, Arc::new(copy), self.copies.lock());
        let stays = is_wanted(&copy, copies.get(&pack));
        if stays {
            copy.loss_count.get_or_init(|| self.loss_count.clone());
        }
        let left_over = if stays { copies.insert(pack, copy) } else { Some(copy) };
        drop(copies);
        left_over.inspect(|it| self.erase(it));
        stays
    }

    /// Deletes a copy, unless another has replaced it. It blocks.
    pub fn remove(&self, copy: &Arc<PackCopy>) {
        let mut copies = self.copies.lock();
        if copies.get(&copy.manifest.id).is_some_and(|it| Arc::ptr_eq(it, copy)) {
            copies.remove(&copy.manifest.id);
            drop(copies);
            self.erase(copy);
        }
    }

    fn erase(&self, copy: &PackCopy) {
        self.durable_bytes.fetch_sub(copy.size_bytes(), Relaxed);
        copy.erase();
    }

    /// This node's copy of a pack, in whatever condition.
    pub fn copy(&self, pack: PackId) -> Option<Arc<PackCopy>> {
        self.copies.lock().get(&pack).cloned()
    }

    /// How often a copy has been damaged, pruned, replaced or given up since the disk was opened. While
    /// this stays the same, every copy that was sound still is. It is `None` while the disk has failed.
    pub fn loss_count(&self) -> Option<u64> {
        (!self.health.has_failed())
            .then(|| self.loss_count.load(std::sync::atomic::Ordering::SeqCst))
    }

    /// The packs that it has a copy of.
    pub fn pack_ids(&self) -> Vec<PackId> {
        self.copies.lock().keys().copied().collect()
    }

    /// Reads the whole of a copy to find out whether it is sound, and returns how many bytes it
    /// read. It blocks.
    ///
    /// An unreadable copy counts as damaged. It is erased only once a sound replacement has been
    /// fsynced.
    pub fn check(&self, pack: PackId) -> u64 {
        let Some(copy) = self.copy(pack) else { return 0 };
        match copy.count_faults() {
            Ok(0) => copy.pass_check(),
            _ => self.found_damage(&copy),
        }
        copy.size_bytes()
    }

    /// A copy that has been replaced or removed may have been erased under its reader.
    fn is_current(&self, copy: &PackCopy) -> bool {
        self.copy(copy.manifest.id).is_some_and(|it| std::ptr::eq(&*it, copy))
    }

    fn found_damage(&self, copy: &PackCopy) {
        if self.is_current(copy) && copy.fail_check() {
            tracing::warn!(pack = %copy.manifest.id, "found damage in a pack");
            _ = self.events.send(DiskEvent::Damaged(copy.manifest.id));
        }
    }

    /// Whether a record seems to be here, without reading it.
    pub fn has(&self, pack: PackId, hash: &Hash) -> bool {
        self.copies.lock().contains_key(&pack) || self.is_cached(hash)
    }

    /// Caches verified chunks by their hashes, or other values of no more than a chunk's size, if
    /// there is room. It blocks.
    fn cache(&self, values: &[(Hash, Bytes)]) {
        self.cache.insert(values, self.cache_limit_bytes());
    }

    /// The most that the cache may hold at the moment.
    pub fn cache_limit_bytes(&self) -> u64 {
        let spare_bytes = self.spare_bytes().saturating_sub(self.archive.size_bytes());
        spare_bytes.min(self.cache_ceiling_bytes.load(Relaxed))
    }

    /// Has the cache leave this much of the file system free, and returns the cache's size. It blocks.
    pub fn keep_free(&self, wanted_bytes: u64) -> u64 {
        self.wanted_free_bytes.store(wanted_bytes, Relaxed);
        let usable_bytes = self.free_bytes().saturating_add(self.cache.size_bytes());
        self.cache_ceiling_bytes.store(usable_bytes.saturating_sub(wanted_bytes), Relaxed);
        self.cache.shrink_to(self.cache_limit_bytes());
        self.cache.size_bytes()
    }

    /// Has new packs leave this much of the file system free. A ledger that cannot write its log could
    /// not even record the unpins that would make room.
    pub fn leave_for_ledger(&self, size_bytes: u64) {
        self.ledger_bytes.store(size_bytes, Relaxed);
    }

    /// Fails unless the disk works, and has most of what is to be [kept free](Self::keep_free). The
    /// cache then gives way to what is written. It blocks.
    pub fn check_room_to_swap(&self) -> io::Result<()> {
        match self.health.has_failed()
            || self.free_bytes() <= self.wanted_free_bytes.load(Relaxed) / 4 * 3
        {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }

    /// Copies a pack that is about to be removed to the archive, if there is room. It blocks.
    pub fn archive(&self, copy: &PackCopy, user: ArchiveUser) {
        let Some(whole) = copy.read_all().ok().filter(|_| self.is_current(copy)) else { return };
        let room_bytes = self.room_bytes().saturating_add(copy.size_bytes());
        if self.archive.insert(&whole, user, archive_share(room_bytes)).is_ok() {
            self.cache.shrink_to(room_bytes.saturating_sub(self.archive.size_bytes()));
        }
    }

    /// Reads a copy without the records that it is to drop, and verifies the rest. It blocks.
    pub fn read_pruned(&self, copy: &PackCopy) -> Option<Pack> {
        let pruned = copy.read_all().ok().and_then(|whole| whole.without(&copy.dropped()).ok());
        if pruned.is_none() {
            self.found_damage(copy);
        }
        pruned
    }

    /// A pack from the archive, verified. It blocks.
    pub fn read_archived(&self, pack: PackId) -> Option<(Pack, ArchiveUser)> {
        self.archive.read(pack)
    }

    /// The packs in the archive.
    pub fn archived_ids(&self) -> Vec<PackId> {
        self.archive.ids()
    }

    /// Puts another node's pack in the archive, and returns whether there was room. It blocks.
    pub fn add_archived(&self, pack: &Pack, user: ArchiveUser) -> bool {
        let room_bytes = self.room_bytes();
        let limit_bytes = archive_share(room_bytes);
        let is_added = (pack.data.len() as u64) < limit_bytes
            && self.archive.insert(pack, user, limit_bytes).is_ok();
        self.cache.shrink_to(room_bytes.saturating_sub(self.archive.size_bytes()));
        is_added
    }

    /// Deletes a pack from the archive. It blocks.
    pub fn remove_archived(&self, pack: PackId) {
        self.archive.remove(pack);
    }

    /// Has the archive and the cache take no more than `limit_bytes` together. It blocks.
    fn shrink_evictable(&self, limit_bytes: u64) {
        self.archive.shrink_to(archive_share(limit_bytes));
        self.cache.shrink_to(limit_bytes.saturating_sub(self.archive.size_bytes()));
    }

    fn evictable_bytes(&self) -> u64 {
        self.archive.size_bytes() + self.cache.size_bytes()
    }

    fn spare_bytes(&self) -> u64 {
        self.budget_bytes.saturating_sub(self.durable_bytes.load(Relaxed))
    }

    /// How many more bytes of packs would fit, within both the budget and the disk's free space.
    pub fn room_bytes(&self) -> u64 {
        self.spare_bytes().min(self.file_system_room_bytes())
    }

    fn file_system_room_bytes(&self) -> u64 {
        let usable_bytes = self.free_bytes().saturating_add(self.evictable_bytes());
        usable_bytes.saturating_sub(self.ledger_bytes.load(Relaxed))
    }

    fn free_bytes(&self) -> u64 {
        let free = self.packs_dir.ancestors().find_map(|dir| rustix::fs::statvfs(dir).ok());
        free.map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize))
    }

    /// What it holds now.
    pub fn usage(&self) -> Usage {
        let room_bytes = self.room_bytes();
        let copies = self.copies.lock();
        let damaged = copies.values().filter(|copy| copy.condition() == Condition::Damaged);
        Usage {
            durable_bytes: self.durable_bytes.load(Relaxed),
            cache_bytes: self.evictable_bytes(),
            budget_bytes: self.budget_bytes,
            room_bytes,
            packs: copies.len() as u64,
            damaged_packs: damaged.count() as u64,
        }
    }
}

/// The archive leaves a quarter of the spare room to the cache.
fn archive_share(spare_bytes: u64) -> u64 {
    spare_bytes / 4 * 3
}

fn create_file(path: &Path) -> io::Result<Arc<File>> {
    File::options().read(true).write(true).create_new(true).open(path).map(Arc::new)
}
