//! One of the cache's files: `N` has the values end to end, and `N.index-v1` says where each is.
//!
//! The index is kept apart so that a node that starts reads a thousandth of its cache, in order.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, IoSlice, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use kiln_format::{Hash, MAX_CHUNK_BYTES};

use super::{CacheKey, MAX_FILE_ENTRIES, key};
use crate::create_file;

/// The extension carries the version of the format. Files of any other version are removed.
const INDEX_EXTENSION: &str = "index-v1";
const ENTRY_BYTES: usize = 24;
/// No file is written to be this long. Offsets must fit in 32 bits.
const MAX_FILE_BYTES: u64 = 1 << 30;

pub(super) struct CacheFile {
    path: PathBuf,
    pub data: Arc<File>,
    /// Open only in the file that is being appended to.
    index: Option<File>,
    pub len_bytes: u64,
    /// One for each entry of the index.
    pub keys: Vec<CacheKey>,
}

pub(super) struct CacheEntry {
    pub key: CacheKey,
    pub offset: u32,
    pub len_bytes: u32,
}

/// Returns the numbers of the files in `dir` that have an index, and removes everything else.
pub(super) fn sweep(dir: &Path) -> BTreeSet<u64> {
    let number = |path: &Path| {
        let number: u32 = path.file_stem()?.to_str()?.parse().ok()?;
        let data = dir.join(number.to_string());
        let pair = [index_path(&data), data];
        let is_whole = pair.iter().all(|it| it.is_file());
        (is_whole && pair.iter().any(|it| it == path)).then_some(u64::from(number))
    };
    let mut numbers = BTreeSet::new();
    for path in fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        match number(&path) {
            Some(number) => _ = numbers.insert(number),
            None => _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)),
        }
    }
    numbers
}

impl CacheFile {
    pub fn create(dir: &Path, number: u64) -> io::Result<Self> {
        let path = dir.join(number.to_string());
        let data = fs::create_dir_all(dir).and_then(|()| create_file(&path))?;
        Ok(Self { path, data, index: None, len_bytes: 0, keys: Vec::new() })
    }

    /// Opens an earlier run's file, and returns the entries that lie within it. If that fails, the
    /// file is removed.
    pub fn reopen(dir: &Path, number: u64) -> Option<(Self, Vec<CacheEntry>)> {
        let path = dir.join(number.to_string());
        Self::read(path.clone()).inspect_err(|_| remove_pair(&path)).ok()
    }

    fn read(path: PathBuf) -> io::Result<(Self, Vec<CacheEntry>)> {
        let data = Arc::new(File::options().read(true).write(true).open(&path)?);
        let (len_bytes, mut index) = (data.metadata()?.len(), Vec::new());
        if !(1..MAX_FILE_BYTES).contains(&len_bytes) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let max_index_bytes = (MAX_FILE_ENTRIES * ENTRY_BYTES) as u64;
        File::open(index_path(&path))?.take(max_index_bytes).read_to_end(&mut index)?;
        let mut entries = Vec::from_iter(index.as_chunks().0.iter().map(CacheEntry::decode));
        let keys = entries.iter().map(|entry| entry.key).collect();
        entries.retain(|entry| entry.fits_in(len_bytes));
        Ok((Self { path, data, index: None, len_bytes, keys }, entries))
    }

    /// Writes the values and then their entries, over whatever a failed write or a crash left.
    pub fn append(&mut self, values: &[(Hash, Bytes)]) -> io::Result<Vec<CacheEntry>> {
        let (mut entries, mut end) = (Vec::with_capacity(values.len()), self.len_bytes);
        for (hash, value) in values {
            entries.push(CacheEntry {
                key: key(hash),
                offset: end as u32,
                len_bytes: value.len() as u32,
            });
            end += value.len() as u64;
        }
        let mut slices = Vec::from_iter(values.iter().map(|(_, value)| IoSlice::new(value)));
        write_all_vectored_at(&self.data, &mut slices, self.len_bytes)?;
        let encoded = Vec::from_iter(entries.iter().flat_map(CacheEntry::encode));
        let index_bytes = (self.keys.len() * ENTRY_BYTES) as u64;
        self.open_index()?.write_all_at(&encoded, index_bytes)?;
        self.len_bytes = end;
        self.keys.extend(entries.iter().map(|entry| entry.key));
        Ok(entries)
    }

    fn open_index(&mut self) -> io::Result<&File> {
        let open = || {
            File::options().write(true).create(true).truncate(false).open(index_path(&self.path))
        };
        let index = self.index.take().map_or_else(open, Ok)?;
        Ok(self.index.insert(index))
    }

    pub fn close_index(&mut self) {
        self.index = None;
    }

    pub fn remove(self) {
        remove_pair(&self.path);
    }
}

impl CacheEntry {
    fn encode(&self) -> impl Iterator<Item = u8> + use<> {
        self.key.into_iter().chain(self.offset.to_le_bytes()).chain(self.len_bytes.to_le_bytes())
    }

    fn decode(bytes: &[u8; ENTRY_BYTES]) -> Self {
        let word = |at: usize| u32::from_le_bytes(std::array::from_fn(|index| bytes[at + index]));
        Self {
            key: std::array::from_fn(|index| bytes[index]),
            offset: word(16),
            len_bytes: word(20),
        }
    }

    /// A damaged length must not make a reader allocate gigabytes.
    fn fits_in(&self, file_bytes: u64) -> bool {
        self.len_bytes as usize <= MAX_CHUNK_BYTES
            && u64::from(self.offset) + u64::from(self.len_bytes) <= file_bytes
    }
}

fn write_all_vectored_at(
    file: &File,
    mut slices: &mut [IoSlice],
    mut offset: u64,
) -> io::Result<()> {
    IoSlice::advance_slices(&mut slices, 0);
    while !slices.is_empty() {
        let written_bytes = rustix::io::pwritev(file, slices, offset)?;
        if written_bytes == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut slices, written_bytes);
        offset += written_bytes as u64;
    }
    Ok(())
}

fn index_path(data: &Path) -> PathBuf {
    data.with_extension(INDEX_EXTENSION)
}

fn remove_pair(data: &Path) {
    _ = fs::remove_file(data);
    _ = fs::remove_file(index_path(data));
}
