//! Caches the chunks that this node has fetched, in a queue of append-only files. The oldest file
//! is evicted whole.
//!
//! The cache survives a restart, but nothing here is fsynced or counts as a copy. After a crash or
//! on a damaged disk, a key may lead to any bytes at all, so every reader must verify them.

mod file;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, fs::File, io, path::PathBuf, sync::Arc};

use ahash::HashMap;
use bytes::Bytes;
use file::{CacheEntry, CacheFile};
use kiln_format::Hash;
use parking_lot::Mutex;

use super::Extent;

/// Bounds the index to about 70 MB. It is some 30 GB of ordinary chunks.
const MAX_ENTRIES: usize = 900_000;
const MAX_FILE_ENTRIES: usize = MAX_ENTRIES / 16;

/// Half a hash is enough, since every read is verified.
type CacheKey = [u8; 16];

pub(super) struct ChunkCache {
    dir: PathBuf,
    file_bytes: u64,
    /// Held while writing. Readers never wait for it.
    files: Mutex<CacheFiles>,
    index: Mutex<CacheIndex>,
}

#[derive(Default)]
struct CacheFiles {
    queue: VecDeque<CacheFile>,
    last_number: u64,
}

#[derive(Default)]
struct CacheIndex {
    /// File, offset and length.
    entries: HashMap<CacheKey, (Arc<File>, u32, u32)>,
    size_bytes: u64,
}

impl ChunkCache {
    /// Takes over what an earlier run left in `dir`, and removes whatever it cannot use. It blocks.
    pub fn open(dir: PathBuf, budget_bytes: u64) -> Self {
        let file_bytes = (budget_bytes / 64).clamp(256 << 10, 256 << 20);
        let cache = Self { dir, file_bytes, files: Mutex::default(), index: Mutex::default() };
        cache.reopen_files(budget_bytes);
        cache
    }

    fn reopen_files(&self, limit_bytes: u64) {
        let mut files = self.files.lock();
        for number in file::sweep(&self.dir) {
            files.last_number = number;
            if let Some((file, entries)) = CacheFile::reopen(&self.dir, number) {
                self.index.lock().add(&file, &entries, file.len_bytes);
                files.queue.push_back(file);
                self.evict(&mut files, limit_bytes);
            }
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.index.lock().size_bytes
    }

    pub fn find(&self, hash: &Hash) -> Option<Extent> {
        let (file, offset, len_bytes) = self.index.lock().entries.get(&key(hash))?.clone();
        Some(Extent { file, offset: offset.into(), len_bytes: len_bytes as usize })
    }

    pub fn forget(&self, hash: &Hash) {
        self.index.lock().entries.remove(&key(hash));
    }

    pub fn insert(&self, values: &[(Hash, Bytes)], limit_bytes: u64) {
        let new_bytes = values.iter().map(|(_, value)| value.len() as u64).sum();
        let Some(room_bytes) = limit_bytes.checked_sub(new_bytes) else { return };
        let mut files = self.files.lock();
        self.evict(&mut files, room_bytes);
        if self.append(&mut files, values).is_err() {
            // Something else has filled the disk, and packs need the room more.
            self.evict(&mut files, self.size_bytes() / 2);
        }
    }

    pub fn shrink_to(&self, limit_bytes: u64) {
        if self.size_bytes() > limit_bytes {
            self.evict(&mut self.files.lock(), limit_bytes);
        }
    }

    fn append(&self, files: &mut CacheFiles, values: &[(Hash, Bytes)]) -> io::Result<()> {
        let is_full = |last: &CacheFile| {
            last.len_bytes >= self.file_bytes || last.keys.len() + values.len() > MAX_FILE_ENTRIES
        };
        if files.queue.back().is_none_or(is_full) {
            if let Some(full) = files.queue.back_mut() {
                full.close_index();
            }
            files.last_number += 1;
            files.queue.push_back(CacheFile::create(&self.dir, files.last_number)?);
        }
        let Some(last) = files.queue.back_mut() else { return Ok(()) };
        let len_bytes_before = last.len_bytes;
        let entries = last.append(values)?;
        self.index.lock().add(last, &entries, last.len_bytes - len_bytes_before);
        Ok(())
    }

    fn evict(&self, files: &mut CacheFiles, limit_bytes: u64) {
        let is_over = |index: &CacheIndex| {
            index.size_bytes > limit_bytes || index.entries.len() > MAX_ENTRIES
        };
        while is_over(&self.index.lock())
            && let Some(oldest) = files.queue.pop_front()
        {
            self.index.lock().remove(&oldest);
            oldest.remove();
        }
    }
}

impl CacheIndex {
    fn add(&mut self, file: &CacheFile, entries: &[CacheEntry], size_bytes: u64) {
        self.size_bytes += size_bytes;
        let located = |it: &CacheEntry| (it.key, (file.data.clone(), it.offset, it.len_bytes));
        self.entries.extend(entries.iter().map(located));
    }

    fn remove(&mut self, file: &CacheFile) {
        self.size_bytes -= file.len_bytes;
        for key in &file.keys {
            if self.entries.get(key).is_some_and(|(data, ..)| Arc::ptr_eq(data, &file.data)) {
                self.entries.remove(key);
            }
        }
    }
}

fn key(hash: &Hash) -> CacheKey {
    std::array::from_fn(|index| hash[index])
}
