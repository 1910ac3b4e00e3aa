//! Keeps each path's last scan in a file. One that is missing, old or damaged counts as empty.

use std::{
    fs,
    io::{self, Write},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use super::{EntryKind, LocalPath, ScannedEntry};
use crate::linux::boot_id;

/// The checksum depends on this, so raising the version here makes older files count as damaged.
const CHECKSUM_CONTEXT: &str = "kiln local index, version 4";
/// An index that has not been used for this long is deleted when another is saved.
const KEEP_UNUSED: Duration = Duration::from_secs(30 * 24 * 3600);
/// Anything that takes less work than reading this many bytes gets no index.
const MIN_INDEXED_BYTES: u64 = 1 << 20;
/// Opening a file takes about as long as reading this much.
const OPENING_BYTES: u64 = 8 << 10;

fn index_path(local: &LocalPath) -> Option<PathBuf> {
    let path = local.path.canonicalize().ok()?;
    let mut name = local.index_prefix.clone()?.into_os_string();
    name.push(blake3::hash(path.as_os_str().as_bytes()).to_hex().as_str());
    Some(name.into())
}

/// Stamps hold only until the machine stops, so an index from an earlier boot counts as damaged too.
fn checksum(bytes: &[u8]) -> [u8; 32] {
    let boot = boot_id().unwrap_or_else(rand::random).to_le_bytes();
    blake3::Hasher::new_derive_key(CHECKSUM_CONTEXT).update(&boot).update(bytes).finalize().into()
}

pub fn load(local: &LocalPath) -> Option<ScannedEntry> {
    let path = index_path(local)?;
    let bytes = fs::read(&path).ok()?;
    _ = fs::File::open(&path).and_then(|file| file.set_modified(SystemTime::now()));
    let (sum, encoded) = bytes.split_first_chunk::<32>()?;
    (*sum == checksum(encoded)).then(|| postcard::from_bytes(encoded).ok()).flatten()
}

pub fn save(local: &LocalPath, root: &ScannedEntry) -> io::Result<()> {
    let Some(path) = index_path(local).filter(|_| work_bytes(root) >= MIN_INDEXED_BYTES) else {
        return Ok(());
    };
    let folder = path.with_file_name("");
    fs::create_dir_all(&folder)?;
    let encoded = postcard::to_stdvec(root).map_err(io::Error::other)?;
    let mut file = tempfile::NamedTempFile::new_in(&folder)?;
    file.write_all(&checksum(&encoded))?;
    file.write_all(&encoded)?;
    file.persist(path)?;
    delete_unused(&folder)
}

fn work_bytes(scanned: &ScannedEntry) -> u64 {
    let own_bytes =
        if let EntryKind::File { len_bytes, .. } = scanned.kind { len_bytes } else { 0 };
    let children = scanned.children().iter().map(work_bytes);
    children.fold(own_bytes.saturating_add(OPENING_BYTES), u64::saturating_add)
}

fn delete_unused(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)?.flatten() {
        let used = entry.metadata().and_then(|metadata| metadata.modified());
        if used.is_ok_and(|used| used.elapsed().is_ok_and(|age| age > KEEP_UNUSED)) {
            // Another command may be deleting it too.
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}
