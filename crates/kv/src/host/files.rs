//! A table's files, and how they are kept within the budget. Everything here blocks.
//!
//! Besides the values, an LSM tree has a journal, which fjall lets grow to 64 MB, and what has been
//! overwritten or evicted. A large budget leaves room for those. In a small one they do not fit, so the
//! values are copied to a new *generation* of the database from time to time, and the old one is removed.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use fjall::{
    KeyspaceCreateOptions,
    config::{PartitioningPolicy, PinningPolicy},
};

/// With the memtables, this is nearly all the memory that the table takes, however large it grows.
const CACHE_BYTES: u64 = 128 << 20;
/// A small budget gets a smaller cache, which would otherwise fill with the blocks of deleted files.
const BUDGET_PER_CACHE_BYTE: u64 = 4;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// The least that fjall allows. It bounds what a restart must read again.
const JOURNAL_BYTES: u64 = 64 << 20;
/// For the journal, the tree's top levels and a compaction. The lower levels' garbage is a tenth more.
const OVERHEAD_BYTES: u64 = 384 << 20;
/// Copying is not worth it for less.
const LEAST_GARBAGE_BYTES: u64 = 64 << 10;

/// What the values may add up to, in a folder that may take `budget_bytes`.
pub(super) fn value_budget_bytes(budget_bytes: u64) -> u64 {
    (budget_bytes / 10 * 9).saturating_sub(OVERHEAD_BYTES).max(budget_bytes / 2)
}

/// One database, in a folder that is named by its number. The lowest number is the one in use, so a
/// crash while the next is being filled loses nothing.
pub(super) struct Generation {
    pub database: fjall::Database,
    pub sets: fjall::Keyspace,
    parent: PathBuf,
    number: u64,
    budget_bytes: u64,
}

impl Generation {
    /// Opens the generation that is in use in `parent`, or makes one, and removes all else there.
    pub fn open_current(parent: &Path, budget_bytes: u64) -> fjall::Result<Self> {
        let entries = Vec::from_iter(fs::read_dir(parent).into_iter().flatten().flatten());
        let number_of = |entry: &fs::DirEntry| entry.file_name().to_str()?.parse::<u64>().ok();
        let number = entries.iter().filter_map(number_of).min().unwrap_or(0);
        for other in entries.iter().filter(|it| number_of(it) != Some(number)) {
            fs::remove_dir_all(other.path())?;
        }
        Self::open(parent, number, budget_bytes)
    }

    fn open(parent: &Path, number: u64, budget_bytes: u64) -> fjall::Result<Self> {
        let database = fjall::Database::builder(parent.join(format!("{number:08}")))
            .cache_size(CACHE_BYTES.min(budget_bytes / BUDGET_PER_CACHE_BYTE))
            .max_journaling_size(JOURNAL_BYTES)
            .max_cached_files(Some(256))
            .worker_threads(2)
            .open()?;
        // A new tree starts at its last level, so filters are partitioned at every level but the first.
        let partitioning = || PartitioningPolicy::new([false, true]);
        let options = KeyspaceCreateOptions::default()
            .max_memtable_size(MEMTABLE_BYTES)
            .index_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_pinning_policy(PinningPolicy::new([true, false]))
            .index_block_partitioning_policy(partitioning())
            .filter_block_partitioning_policy(partitioning());
        let sets = database.keyspace("sets", || options)?;
        Ok(Self { database, sets, parent: parent.into(), number, budget_bytes })
    }

    /// How much may be written between two calls of [`Self::needs_copying`].
    pub fn slack_bytes(&self) -> u64 {
        (self.budget_bytes / 16).max(LEAST_GARBAGE_BYTES)
    }

    /// Whether there might soon be no room for a copy of the values, which take `value_bytes` at most.
    pub fn needs_copying(&self, value_bytes: u64) -> bool {
        let is_small = value_budget_bytes(self.budget_bytes) == self.budget_bytes / 2;
        is_small
            && used_bytes(&self.parent) + value_bytes + 2 * self.slack_bytes() > self.budget_bytes
    }

    /// Makes the next generation. Nothing may be written to this one from now on.
    pub fn copy(&self) -> fjall::Result<Self> {
        let next = Self::open(&self.parent, self.number.saturating_add(1), self.budget_bytes)?;
        let mut ingestion = next.sets.start_ingestion()?;
        for pair in self.sets.iter() {
            let (key, value) = pair.into_inner()?;
            ingestion.write(key, value)?;
        }
        ingestion.finish()?;
        Ok(next)
    }

    /// Closes and removes this generation, which puts the next in use.
    pub fn remove(self) -> fjall::Result<()> {
        let Self { database, sets, parent, number, .. } = self;
        drop((sets, database));
        let removed = parent.join("removed");
        fs::rename(parent.join(format!("{number:08}")), &removed)?;
        fs::File::open(parent)?.sync_all()?;
        Ok(fs::remove_dir_all(removed)?)
    }
}

/// The blocks that a file or folder takes. A journal is as long as it will ever be, but sparse.
fn used_bytes(path: &Path) -> u64 {
    let below = fs::read_dir(path).into_iter().flatten().flatten().map(|it| used_bytes(&it.path()));
    path.metadata().map_or(0, |it| it.blocks() * 512) + below.sum::<u64>()
}
