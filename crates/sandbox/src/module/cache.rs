//! The on-disk cache of compiled modules, which the nodes of one machine share.
//!
//! A module's file holds its native code, its [`LineTable`], a [`FileLabel`], the user who is charged
//! for the file, and a checksum of all that. The table and the label are each followed by their
//! length, since the file is read from its end. Files appear by rename and never change, so readers
//! take no lock. Nothing is fsynced: whatever fails its checksum is compiled again.

use std::{
    fs::{self, File},
    hash::{DefaultHasher, Hash, Hasher},
    io::{self, Read, Seek, Write},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use kiln_types::{Handle, Manifest};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;
use wasmtime::Engine;

use super::{
    Code, LineTable, UserKey, compile::Compiled, compile_lock::LockContender, fair_cache::FairCache,
};
use crate::{MAX_CACHE_BYTES, SandboxConfig};

const MAX_FILES: u64 = 1024;
/// The most native code that one module may have.
pub(super) const MAX_CODE_BYTES: u64 = MAX_CACHE_BYTES / 2;
/// Raise this when the layout of a file changes, or the way in which modules are inspected, or
/// rewritten before compiling.
const FORMAT: u32 = 10;

/// Where each field at the end of a file begins, counting back from that end.
const USER_OFFSET: u64 = 40;
const CHECKSUM_OFFSET: u64 = 32;

/// One module's entry in the cache, which may not exist yet.
#[derive(Clone)]
pub(super) struct CachedModule {
    dir: PathBuf,
    max_bytes: u64,
    /// Identifies the module, and every setting of the engine and the processor that its code
    /// depends on.
    key: String,
}

/// Says what the code in a file is.
#[derive(Serialize, Deserialize)]
struct FileLabel {
    key: String,
    manifest: Manifest,
}

/// The contents of a verified file.
pub(super) struct OpenedModule {
    pub(super) code: Code,
    pub(super) lines: LineTable,
    pub(super) manifest: Manifest,
    /// The memory that the module takes once it is loaded.
    pub(super) size_bytes: u64,
}

impl CachedModule {
    pub(super) fn new(config: &SandboxConfig, engine: &Engine, module: Handle) -> Self {
        let mut version = DefaultHasher::new();
        (FORMAT, engine.precompile_compatibility_hash()).hash(&mut version);
        Self {
            dir: config.cache_dir.clone(),
            max_bytes: config.cache_bytes,
            key: format!("{module}-{:016x}", version.finish()),
        }
    }

    pub(super) fn key(&self) -> &str {
        &self.key
    }

    pub(super) fn path(&self) -> PathBuf {
        self.dir.join(format!("{}.module", self.key))
    }

    pub(super) fn contender(&self) -> LockContender {
        LockContender::new(self.path())
    }

    /// Opens the compiled module, if its file exists and passes its checksum.
    pub(super) fn open(&self, engine: &Engine) -> Option<OpenedModule> {
        let stored = File::open(self.path()).ok()?;
        let file = sealed_copy(&stored).ok()?;
        let size_bytes = file.metadata().ok()?.len();
        let checked = (&file).take(size_bytes.checked_sub(CHECKSUM_OFFSET)?);
        let checksum = blake3::Hasher::new().update_reader(checked).ok()?.finalize();
        if checksum != read_back::<32>(&file, CHECKSUM_OFFSET)? {
            return None;
        }
        let mut end = size_bytes.checked_sub(USER_OFFSET)?;
        let label =
            read_field::<FileLabel>(&file, &mut end).filter(|label| label.key == self.key)?;
        let lines: LineTable = read_field(&file, &mut end)?;
        let size_bytes = size_bytes + lines.size_bytes() as u64;
        // SAFETY: the copy has the checksum of what a node's compiler wrote for this module, and
        // is sealed against any change.
        #[allow(unsafe_code)]
        let code = unsafe { Code::map(engine, &format!("/proc/self/fd/{}", file.as_raw_fd())) };
        _ = stored.set_modified(SystemTime::now());
        Some(OpenedModule { code: code.ok()?, lines, manifest: label.manifest, size_bytes })
    }

    /// Creates an empty temporary file, which is removed unless it is installed.
    pub(super) fn draft(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::with_prefix_in(format!("{}.draft-", self.key), &self.dir)
    }

    /// Appends the label, the user and the checksum to a draft that [`write_draft`] has filled, and
    /// renames it into place.
    pub(super) fn install(
        &self,
        mut draft: NamedTempFile,
        manifest: Manifest,
        user: UserKey,
    ) -> io::Result<()> {
        let label = FileLabel { key: self.key.clone(), manifest };
        let tail = [&encode_field(&label)?[..], &user.0.to_le_bytes()].concat();
        let checksum = blake3::Hasher::new().update_reader(&mut draft)?.update(&tail).finalize();
        draft.write_all(&[&tail[..], checksum.as_bytes()].concat())?;
        self.install_complete(draft)
    }

    /// Renames a draft that is already complete into place. It is verified when it is opened.
    pub(super) fn install_complete(&self, draft: NamedTempFile) -> io::Result<()> {
        draft.persist(self.path())?;
        self.evict()
    }

    /// Evicts files until the folder is within its limits. A node that has loaded an evicted file
    /// can keep using its copy.
    fn evict(&self) -> io::Result<()> {
        let describe = |entry: io::Result<fs::DirEntry>| {
            let path = Some(entry.ok()?.path()).filter(|it| is_named_for_a_module(it))?;
            let file = File::open(&path).ok()?;
            let metadata = file.metadata().ok()?;
            // Drafts and lock files have no user. Those that a crash left behind are evicted as
            // they age.
            let is_module = path.extension().is_some_and(|extension| extension == "module");
            let user = read_back(&file, USER_OFFSET).filter(|_| is_module).map(u64::from_le_bytes);
            Some((metadata.modified().ok()?, path, user.unwrap_or_default(), metadata.len()))
        };
        let mut files = Vec::from_iter(fs::read_dir(&self.dir)?.filter_map(describe));
        files.sort();
        let mut kept = FairCache::new(self.max_bytes, MAX_FILES);
        for (_, path, user, size_bytes) in files {
            for (evicted, ()) in kept.insert(path, (), UserKey(user), size_bytes, None) {
                // Another node may have removed it first. The newest has yet to be loaded.
                _ = (evicted != self.path()).then(|| fs::remove_file(evicted));
            }
        }
        Ok(())
    }
}

/// Whether a file's name begins with a key, as that of each module, draft and lock does. The folder may
/// hold its owner's files too.
fn is_named_for_a_module(path: &Path) -> bool {
    let module = path.file_stem().and_then(|key| key.to_str()?.rsplit_once('-'));
    module.is_some_and(|(handle, version)| handle.parse::<Handle>().is_ok() && version.len() == 16)
}

/// Copies a file to memory, where nothing can change it. Pages that were mapped from the disk would
/// be read again long after they had been checked, and run as they then were.
fn sealed_copy(stored: &File) -> io::Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let mut copy = File::from(memfd_create("kiln-module", flags)?);
    io::copy(&mut stored.take(MAX_CACHE_BYTES), &mut copy)?;
    fcntl_add_seals(
        &copy,
        SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL,
    )?;
    copy.rewind().map(|()| copy)
}

/// Writes the compiler's part of a file.
pub(super) fn write_draft(path: &Path, compiled: &Compiled) -> io::Result<()> {
    let mut draft = File::create(path)?;
    draft.write_all(&compiled.code)?;
    draft.write_all(&encode_field(&compiled.lines)?)
}

/// A value's encoding, followed by its length.
fn encode_field(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
    bytes.extend((bytes.len() as u64).to_le_bytes());
    Ok(bytes)
}

/// Reads the field that ends at `end`, and moves `end` back to where the field begins.
fn read_field<T: DeserializeOwned>(file: &File, end: &mut u64) -> Option<T> {
    let mut len = [0; size_of::<u64>()];
    let len_at = end.checked_sub(len.len() as u64)?;
    file.read_exact_at(&mut len, len_at).ok()?;
    *end = len_at.checked_sub(u64::from_le_bytes(len))?;
    let mut bytes = vec![0; (len_at - *end) as usize];
    file.read_exact_at(&mut bytes, *end).ok()?;
    postcard::from_bytes(&bytes).ok()
}

/// The bytes that begin `offset` before the file's end.
fn read_back<const N: usize>(file: &File, offset: u64) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact_at(&mut bytes, file.metadata().ok()?.len().checked_sub(offset)?).ok()?;
    Some(bytes)
}
