//! A disk in memory for tests and the simulation, which can go wrong as real ones do.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{DiskFile, DiskSpace, LazyBytes, NewFile, ReplicaDisk};

/// A disk that takes time to fsync, and forgets what was not fsynced when it loses power.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<MemoryDiskState>>);

/// What was durable on a [`MemoryDisk`] at some time. The default is an empty disk.
#[derive(Clone, Default)]
pub struct MemoryImage(BTreeMap<String, Vec<u8>>);

#[derive(Default)]
struct MemoryDiskState {
    files: BTreeMap<String, StoredFile>,
    sync_time: Duration,
    time_per_kib: Duration,
    failing: bool,
    size_bytes: Option<u64>,
}

struct StoredFile {
    durable: Vec<u8>,
    /// What a read gives. As on Linux, it keeps the writes that a failed fsync has given up on.
    cached: Vec<u8>,
    unsynced: Vec<(usize, Bytes)>,
}

impl StoredFile {
    fn new(durable: Vec<u8>) -> Self {
        Self { cached: durable.clone(), durable, unsynced: Vec::new() }
    }

    fn write(&mut self, offset: usize, data: Bytes) {
        write_at(&mut self.cached, offset, &data);
        self.unsynced.push((offset, data));
    }
}

fn write_at(file: &mut Vec<u8>, offset: usize, data: &[u8]) {
    file.resize(file.len().max(offset + data.len()), 0);
    file[offset..offset + data.len()].copy_from_slice(data);
}

impl MemoryDisk {
    /// Sets how long each fsync takes from now on.
    pub fn set_sync_time(&self, sync_time: Duration) {
        self.0.lock().sync_time = sync_time;
    }

    /// Sets how much longer a write takes for each KiB of it.
    pub fn set_time_per_kib(&self, time_per_kib: Duration) {
        self.0.lock().time_per_kib = time_per_kib;
    }

    /// Makes every fsync fail, as on a full or dying disk, or makes them work again.
    pub fn set_failing(&self, failing: bool) {
        self.0.lock().failing = failing;
    }

    /// Makes it a disk of this size, on which a new file must fit beside the one that it replaces.
    pub fn set_size(&self, size_bytes: u64) {
        self.0.lock().size_bytes = Some(size_bytes);
    }

    /// Tears the writes that were not fsynced: each small piece of them stays only if `survives`.
    pub fn lose_power(&self, mut survives: impl FnMut() -> bool) {
        const PIECE_BYTES: usize = 32;
        for file in self.0.lock().files.values_mut() {
            for (offset, data) in file.unsynced.drain(..) {
                for (index, chunk) in data.chunks(PIECE_BYTES).enumerate().filter(|_| survives()) {
                    write_at(&mut file.durable, offset + index * PIECE_BYTES, chunk);
                }
            }
            file.cached.clone_from(&file.durable);
        }
    }

    /// A backup of what is durable now.
    pub fn image(&self) -> MemoryImage {
        let state = self.0.lock();
        MemoryImage(state.files.iter().map(|(name, f)| (name.clone(), f.durable.clone())).collect())
    }

    /// Replaces everything with `image`.
    pub fn restore(&self, image: &MemoryImage) {
        let stored =
            |(name, durable): (&String, &Vec<u8>)| (name.clone(), StoredFile::new(durable.clone()));
        self.0.lock().files = image.0.iter().map(stored).collect();
    }

    /// Flips one durable bit in each file, chosen by `pick` from the number that the file has.
    pub fn flip_bits(&self, mut pick: impl FnMut(usize) -> usize) {
        for file in self.0.lock().files.values_mut().filter(|file| !file.durable.is_empty()) {
            let bit = pick(file.durable.len() * 8);
            file.durable[bit / 8] ^= 1 << (bit % 8);
            file.cached[bit / 8] ^= 1 << (bit % 8);
        }
    }

    async fn sync(&self) -> io::Result<()> {
        let sync_time = self.0.lock().sync_time;
        if !sync_time.is_zero() {
            tokio::time::sleep(sync_time).await;
        }
        match self.0.lock().failing {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }
}

#[async_trait]
impl ReplicaDisk for MemoryDisk {
    async fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().files.keys().cloned().collect())
    }

    async fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        Ok(self.0.lock().files.get(name).map(|file| file.cached.clone().into()))
    }

    async fn replace(&self, name: &str, source: LazyBytes) -> io::Result<NewFile> {
        self.sync().await?;
        let durable = source.to_vec()?;
        let length_bytes = durable.len() as u64;
        if self.space().await.is_some_and(|space| length_bytes > space.free_bytes) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.lock().files.insert(name.into(), StoredFile::new(durable));
        let file = Box::new(MemoryFile { disk: self.clone(), name: name.into() });
        Ok(NewFile { file, length_bytes })
    }

    async fn reopen(&self, name: &str) -> io::Result<NewFile> {
        let file = MemoryFile { disk: self.clone(), name: name.into() };
        file.sync().await?;
        let length_bytes = file.change(|file| file.cached.len() as u64)?;
        Ok(NewFile { file: Box::new(file), length_bytes })
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().files.remove(name);
        Ok(())
    }

    async fn space(&self) -> Option<DiskSpace> {
        let state = self.0.lock();
        let size_bytes = state.size_bytes?;
        let used_bytes = state.files.values().map(|file| file.cached.len() as u64).sum();
        let free_bytes = size_bytes.saturating_sub(used_bytes);
        Some(DiskSpace { free_bytes, used_bytes, ..DiskSpace::default() })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    name: String,
}

impl MemoryFile {
    fn change<T>(&self, change: impl FnOnce(&mut StoredFile) -> T) -> io::Result<T> {
        let mut state = self.disk.0.lock();
        state.files.get_mut(&self.name).map(change).ok_or(io::ErrorKind::NotFound.into())
    }

    async fn sync(&self) -> io::Result<()> {
        let synced = self.disk.sync().await;
        self.change(|file| {
            for (offset, data) in file.unsynced.drain(..).filter(|_| synced.is_ok()) {
                write_at(&mut file.durable, offset, &data);
            }
        })?;
        synced
    }
}

#[async_trait]
impl DiskFile for MemoryFile {
    async fn write(&mut self, offset: u64, data: Bytes, seal: Bytes) -> io::Result<()> {
        let end = offset as usize + data.len();
        let length = self.change(|file| file.cached.len())?;
        let growth_bytes = end.saturating_sub(length) as u64;
        if self.disk.space().await.is_some_and(|space| growth_bytes > space.free_bytes) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let transfer_time = self.disk.0.lock().time_per_kib * (data.len() >> 10) as u32;
        if !transfer_time.is_zero() {
            tokio::time::sleep(transfer_time).await;
        }
        self.change(|file| file.write(offset as usize, data))?;
        self.sync().await?;
        self.change(|file| file.write(end - seal.len(), seal))
    }
}
