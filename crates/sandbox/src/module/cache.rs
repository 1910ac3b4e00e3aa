//! The folder of compiled modules that a machine's nodes share.
//!
//! A module has an index, which holds its manifest and the hash of its code, and a file of code
//! that is named by that hash. Files appear by rename and never change, so readers take no lock.
//! Nothing is fsynced: whatever fails its hash is compiled again.

use std::{
    fs::{self, File},
    hash::{DefaultHasher, Hash, Hasher},
    io::{self, Write},
    path::{Path, PathBuf},
    time::SystemTime,
};

use kiln_types::{Handle, Manifest};
use serde::{Deserialize, Serialize};
use wasmtime::{Engine, component::Component};

const MAX_CACHE_BYTES: u64 = 1 << 30;
/// Changes when an index's layout does.
const FORMAT: u32 = 1;

/// One module's place in the cache.
#[derive(Clone)]
pub(super) struct Cached {
    dir: PathBuf,
    key: String,
}

#[derive(Serialize, Deserialize)]
struct Index {
    key: String,
    code_hash: [u8; 32],
    manifest: Manifest,
}

/// The claim to be the one that compiles a module. It only saves work; safety never rests on it.
pub(super) struct Claim {
    path: PathBuf,
    _lock: File,
}

impl Cached {
    pub(super) fn new(dir: &Path, engine: &Engine, module: Handle) -> Self {
        let mut version = DefaultHasher::new();
        (FORMAT, engine.precompile_compatibility_hash()).hash(&mut version);
        Self { dir: dir.into(), key: format!("{module}-{:016x}", version.finish()) }
    }

    fn index_path(&self) -> PathBuf {
        self.dir.join(format!("{}.index", self.key))
    }

    fn code_path(&self, code_hash: [u8; 32]) -> PathBuf {
        self.dir.join(format!("{}.code", hex::encode(code_hash)))
    }

    /// The compiled module, if it is here and whole.
    pub(super) fn open(&self, engine: &Engine) -> Option<(Component, Manifest)> {
        let bytes = fs::read(self.index_path()).ok()?;
        let (checksum, index) = bytes.split_first_chunk::<32>()?;
        let index = (blake3::hash(index) == *checksum).then_some(index)?;
        let Index { key, code_hash, manifest } = postcard::from_bytes(index).ok()?;
        let path = self.code_path(code_hash);
        let found_hash =
            blake3::Hasher::new().update_reader(File::open(&path).ok()?).ok()?.finalize();
        if key != self.key || found_hash != code_hash {
            return None;
        }
        // SAFETY: the file has the hash of what this machine's compiler wrote for this module, and
        // is only ever replaced by rename, with the same bytes.
        #[allow(unsafe_code)]
        let component = unsafe { Component::deserialize_file(engine, &path) };
        Some((component.ok()?, manifest))
    }

    pub(super) fn install(&self, code: &[u8], manifest: Manifest) -> io::Result<()> {
        self.make_room(code.len() as u64)?;
        let code_hash = blake3::hash(code).into();
        self.replace(&self.code_path(code_hash), &[code])?;
        let index = Index { key: self.key.clone(), code_hash, manifest };
        let index = postcard::to_stdvec(&index).map_err(io::Error::other)?;
        self.replace(&self.index_path(), &[blake3::hash(&index).as_bytes(), &index])
    }

    fn replace(&self, path: &Path, parts: &[&[u8]]) -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
        parts.iter().try_for_each(|part| file.write_all(part))?;
        file.persist(path)?;
        Ok(())
    }

    /// Removes the oldest files. A node that has one mapped keeps it until it lets go.
    fn make_room(&self, wanted_bytes: u64) -> io::Result<()> {
        let mut files: Vec<(SystemTime, u64, PathBuf)> = fs::read_dir(&self.dir)?
            .filter_map(|entry| {
                let (path, metadata) = entry.and_then(|e| Ok((e.path(), e.metadata()?))).ok()?;
                Some((metadata.modified().ok()?, metadata.len(), path))
            })
            .collect();
        files.sort();
        let mut total_bytes = wanted_bytes;
        for (_, len_bytes, path) in files.into_iter().rev() {
            total_bytes += len_bytes;
            if total_bytes > MAX_CACHE_BYTES {
                // Another node may have removed it first.
                let _ = fs::remove_file(path);
            }
        }
        Ok(())
    }

    /// Each round has its own claim, so that a node that is paused holds others up for only one.
    pub(super) fn claim(&self, round: u64) -> io::Result<Option<Claim>> {
        fs::create_dir_all(&self.dir)?;
        let path = self.dir.join(format!("{}.claim-{round}", self.key));
        let lock = File::create(&path)?;
        match lock.try_lock() {
            Ok(()) => Ok(Some(Claim { path, _lock: lock })),
            Err(fs::TryLockError::WouldBlock) => Ok(None),
            Err(fs::TryLockError::Error(error)) => Err(error),
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}
