//! A disk in memory for tests and the simulation, which can go wrong as real ones do.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{Disk, DiskFile, NewFile, Source};

/// A disk that takes time to fsync, and forgets what was not fsynced when it loses power.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// What was durable on a [`MemoryDisk`] at some time. The default is an empty disk.
#[derive(Clone, Default)]
pub struct MemoryImage(BTreeMap<String, Vec<u8>>);

#[derive(Default)]
struct State {
    files: BTreeMap<String, Stored>,
    sync_time: Duration,
    failing: bool,
}

#[derive(Default)]
struct Stored {
    durable: Vec<u8>,
    unsynced: Vec<(usize, Bytes)>,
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

    /// Makes every fsync fail, as on a full or dying disk, or makes them work again.
    pub fn set_failing(&self, failing: bool) {
        self.0.lock().failing = failing;
    }

    /// Tears the writes that were not fsynced: each small piece of them stays only if `survives`.
    pub fn lose_power(&self, mut survives: impl FnMut() -> bool) {
        const PIECE_BYTES: usize = 32;
        for file in self.0.lock().files.values_mut() {
            for (offset, data) in file.unsynced.drain(..) {
                for (index, piece) in data.chunks(PIECE_BYTES).enumerate().filter(|_| survives()) {
                    write_at(&mut file.durable, offset + index * PIECE_BYTES, piece);
                }
            }
        }
    }

    /// A backup of what is durable now.
    pub fn image(&self) -> MemoryImage {
        let state = self.0.lock();
        MemoryImage(state.files.iter().map(|(name, f)| (name.clone(), f.durable.clone())).collect())
    }

    /// Replaces everything with `image`.
    pub fn restore(&self, image: &MemoryImage) {
        let stored = |durable: &Vec<u8>| Stored { durable: durable.clone(), unsynced: Vec::new() };
        self.0.lock().files = image.0.iter().map(|(name, f)| (name.clone(), stored(f))).collect();
    }

    /// Flips one durable bit in each file, chosen by `pick` from the number that the file has.
    pub fn flip_bits(&self, mut pick: impl FnMut(usize) -> usize) {
        for file in self.0.lock().files.values_mut().filter(|file| !file.durable.is_empty()) {
            let bit = pick(file.durable.len() * 8);
            file.durable[bit / 8] ^= 1 << (bit % 8);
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
impl Disk for MemoryDisk {
    async fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().files.keys().cloned().collect())
    }

    async fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        Ok(self.0.lock().files.get(name).map(|file| {
            let mut seen = file.durable.clone();
            file.unsynced.iter().for_each(|(offset, data)| write_at(&mut seen, *offset, data));
            seen.into()
        }))
    }

    async fn replace(&self, name: &str, source: Source) -> io::Result<NewFile> {
        self.sync().await?;
        let durable = source.to_vec()?;
        let length_bytes = durable.len() as u64;
        self.0.lock().files.insert(name.into(), Stored { durable, unsynced: Vec::new() });
        let file = Box::new(OpenFile { disk: self.clone(), name: name.into() });
        Ok(NewFile { file, length_bytes })
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().files.remove(name);
        Ok(())
    }
}

struct OpenFile {
    disk: MemoryDisk,
    name: String,
}

impl OpenFile {
    fn change(&self, change: impl FnOnce(&mut Stored)) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.files.get_mut(&self.name).map(change).ok_or(io::ErrorKind::NotFound.into())
    }
}

#[async_trait]
impl DiskFile for OpenFile {
    async fn write(&mut self, offset: u64, data: Bytes, seal: Bytes) -> io::Result<()> {
        let end = offset as usize + data.len();
        self.change(|file| file.unsynced.push((offset as usize, data)))?;
        self.disk.sync().await?;
        self.change(|file| {
            for (offset, data) in std::mem::replace(&mut file.unsynced, vec![(end, seal)]) {
                write_at(&mut file.durable, offset, &data);
            }
        })
    }
}
