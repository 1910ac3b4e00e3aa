//! Fetched chunks, in a queue of append-only files. The oldest file is evicted whole.
//!
//! Nothing here is fsynced or outlives the process, and nothing here counts as a copy.

use std::{
    collections::{HashMap, VecDeque},
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;
use kiln_format::Hash;
use parking_lot::Mutex;

use super::{Extent, create_file};

/// Bounds the index to about 70 MB. It is some 30 GB of ordinary chunks.
const MAX_CHUNKS: usize = 900_000;

/// Half a hash is enough, since every read is verified.
type Key = [u8; 16];

pub(super) struct Cache {
    dir: PathBuf,
    file_bytes: u64,
    /// Held while writing. Readers never wait for it.
    files: Mutex<Files>,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Files {
    queue: VecDeque<CacheFile>,
    next_number: u64,
}

struct CacheFile {
    path: PathBuf,
    file: Arc<File>,
    len_bytes: u64,
    keys: Vec<Key>,
}

#[derive(Default)]
struct Index {
    /// File, offset and length.
    chunks: HashMap<Key, (Arc<File>, u32, u32)>,
    size_bytes: u64,
}

impl Cache {
    pub fn open(dir: PathBuf, budget_bytes: u64) -> Self {
        _ = fs::remove_dir_all(&dir);
        let file_bytes = (budget_bytes / 64).clamp(256 << 10, 256 << 20);
        Self { dir, file_bytes, files: Mutex::default(), index: Mutex::default() }
    }

    pub fn size_bytes(&self) -> u64 {
        self.index.lock().size_bytes
    }

    pub fn find(&self, hash: &Hash) -> Option<Extent> {
        let (file, offset, len_bytes) = self.index.lock().chunks.get(&key(hash))?.clone();
        Some(Extent { file, offset: offset.into(), len_bytes: len_bytes as usize })
    }

    pub fn forget(&self, hash: &Hash) {
        self.index.lock().chunks.remove(&key(hash));
    }

    pub fn insert(&self, chunks: &[(Hash, Bytes)], limit_bytes: u64) {
        let new_bytes = chunks.iter().map(|(_, chunk)| chunk.len() as u64).sum();
        let Some(room_bytes) = limit_bytes.checked_sub(new_bytes) else { return };
        let mut files = self.files.lock();
        self.evict(&mut files, room_bytes);
        if chunks.iter().try_for_each(|(hash, chunk)| self.append(&mut files, hash, chunk)).is_err()
        {
            // Something else has filled the disk, and packs need the room more.
            self.evict(&mut files, self.size_bytes() / 2);
        }
    }

    pub fn shrink_to(&self, limit_bytes: u64) {
        if self.size_bytes() > limit_bytes {
            self.evict(&mut self.files.lock(), limit_bytes);
        }
    }

    fn append(&self, files: &mut Files, hash: &Hash, chunk: &[u8]) -> io::Result<()> {
        let is_full = |last: &CacheFile| {
            last.len_bytes >= self.file_bytes || last.keys.len() >= MAX_CHUNKS / 16
        };
        if files.queue.back().is_none_or(is_full) {
            files.next_number += 1;
            let path = self.dir.join(files.next_number.to_string());
            let file = fs::create_dir_all(&self.dir).and_then(|()| create_file(&path))?;
            files.queue.push_back(CacheFile { path, file, len_bytes: 0, keys: Vec::new() });
        }
        let Some(last) = files.queue.back_mut() else { return Ok(()) };
        last.file.write_all_at(chunk, last.len_bytes)?;
        let mut index = self.index.lock();
        index
            .chunks
            .insert(key(hash), (last.file.clone(), last.len_bytes as u32, chunk.len() as u32));
        index.size_bytes += chunk.len() as u64;
        last.len_bytes += chunk.len() as u64;
        last.keys.push(key(hash));
        Ok(())
    }

    fn evict(&self, files: &mut Files, limit_bytes: u64) {
        let is_over =
            |index: &Index| index.size_bytes > limit_bytes || index.chunks.len() > MAX_CHUNKS;
        while is_over(&self.index.lock())
            && let Some(oldest) = files.queue.pop_front()
        {
            _ = fs::remove_file(&oldest.path);
            let mut index = self.index.lock();
            index.size_bytes -= oldest.len_bytes;
            for key in &oldest.keys {
                if index.chunks.get(key).is_some_and(|(file, ..)| Arc::ptr_eq(file, &oldest.file)) {
                    index.chunks.remove(key);
                }
            }
        }
    }
}

fn key(hash: &Hash) -> Key {
    std::array::from_fn(|index| hash[index])
}
