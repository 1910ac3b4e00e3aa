//! Keeps each path's last scan in a file. One that is missing, old or damaged counts as empty.
//!
//! Each folder's entries are a *listing*, which follows those of the folders in it and has their
//! checksums. So a scan reads one folder at a time, and an unchanged folder is copied as bytes. The root's
//! entry comes last, and then its length and its checksum. A file never changes once it has its name.

use std::{
    borrow::Cow,
    fs::{self, File},
    io::{self, BufWriter, Write},
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};

use super::{EntryKind, LocalPath, ScannedEntry};
use crate::linux::boot_id;

/// The checksum depends on this, so raising the version here makes older files count as damaged.
const CHECKSUM_CONTEXT: &str = "kiln local index, version 6";
/// An index that has not been used for this long is deleted when another is saved.
const KEEP_UNUSED: Duration = Duration::from_secs(30 * 24 * 3600);
/// Anything that takes less work than reading this many bytes gets no index.
const MIN_INDEXED_BYTES: u64 = 1 << 20;
/// Opening a file takes about as long as reading this much.
const OPENING_BYTES: u64 = 8 << 10;
const TRAILER_BYTES: u64 = 8 + 32;
const COPY_BYTES: u64 = 1 << 20;

/// A folder whose entries are in an index, and not in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexedFolder {
    pub inode: Option<u64>,
    /// The length of the listings of all the folders below it.
    below_bytes: u64,
    listing_bytes: u64,
    checksum: [u8; 32],
    /// The index, and where in it the first of those listings starts.
    #[serde(skip)]
    place: Option<(Arc<File>, u64)>,
}

impl IndexedFolder {
    fn place(&self) -> io::Result<&(Arc<File>, u64)> {
        self.place.as_ref().ok_or_else(damaged)
    }

    fn len_bytes(&self) -> u64 {
        self.below_bytes.saturating_add(self.listing_bytes)
    }

    fn entries(&self) -> io::Result<Vec<ScannedEntry>> {
        let &(ref file, mut start) = self.place()?;
        let mut listing = vec![0; self.listing_bytes as usize];
        file.read_exact_at(&mut listing, start.saturating_add(self.below_bytes))?;
        let listing =
            (checksum(&listing) == self.checksum).then_some(listing).ok_or_else(damaged)?;
        let mut entries: Vec<ScannedEntry> =
            postcard::from_bytes(&listing).map_err(|_| damaged())?;
        for entry in &mut entries {
            if let EntryKind::Indexed(folder) = &mut entry.kind {
                folder.place = Some((file.clone(), start));
                start = start.saturating_add(folder.len_bytes());
            }
        }
        Ok(entries)
    }

    fn copy_to(&self, out: &mut impl Write) -> io::Result<()> {
        let (file, start) = self.place()?;
        let mut buffer = vec![0; self.len_bytes().min(COPY_BYTES) as usize];
        for done_bytes in (0..self.len_bytes()).step_by(COPY_BYTES as usize) {
            buffer.truncate((self.len_bytes() - done_bytes) as usize);
            file.read_exact_at(&mut buffer, start + done_bytes)?;
            out.write_all(&buffer)?;
        }
        Ok(())
    }
}

impl ScannedEntry {
    /// Brings a folder's own entries into memory, if they are only in an index.
    pub fn unfold(&mut self) -> io::Result<()> {
        if let EntryKind::Indexed(folder) = &self.kind {
            self.kind = EntryKind::Folder { inode: folder.inode, children: folder.entries()? };
        }
        Ok(())
    }

    /// The same, for what an earlier scan found. If that is damaged, nothing is known of it.
    pub fn unfolded(&self) -> Option<Cow<'_, Self>> {
        let mut entry = Cow::Borrowed(self);
        if matches!(self.kind, EntryKind::Indexed(_)) {
            entry.to_mut().unfold().ok()?;
        }
        Some(entry)
    }
}

fn damaged() -> io::Error {
    io::Error::other("the index of files that were stored before has just been damaged; try again")
}

fn index_path(local: &LocalPath) -> Option<PathBuf> {
    let path = local.path.canonicalize().ok()?;
    let mut name = local.index_prefix.clone()?.into_os_string();
    name.push(blake3::hash(path.as_os_str().as_bytes()).to_hex().as_str());
    Some(name.into())
}

/// Stamps hold only until the machine stops, so an index from an earlier boot counts as damaged too.
fn checksum(bytes: &[u8]) -> [u8; 32] {
    static KEY: LazyLock<[u8; 32]> = LazyLock::new(|| {
        blake3::derive_key(CHECKSUM_CONTEXT, &boot_id().unwrap_or_else(rand::random).to_le_bytes())
    });
    blake3::keyed_hash(&KEY, bytes).into()
}

/// The root's entry. If that is a folder, it is still in the index.
pub fn load(local: &LocalPath) -> Option<ScannedEntry> {
    let file = File::open(index_path(local)?).ok()?;
    _ = file.set_modified(SystemTime::now());
    let end = file.metadata().ok()?.len().checked_sub(TRAILER_BYTES)?;
    let mut trailer = [0; TRAILER_BYTES as usize];
    file.read_exact_at(&mut trailer, end).ok()?;
    let (listing_bytes, checksum) =
        (u64::from_le_bytes(*trailer.first_chunk()?), *trailer.last_chunk()?);
    let (below_bytes, place) = (end.checked_sub(listing_bytes)?, Some((Arc::new(file), 0)));
    IndexedFolder { inode: None, below_bytes, listing_bytes, checksum, place }.entries().ok()?.pop()
}

pub fn save(local: &LocalPath, root: &ScannedEntry) -> io::Result<()> {
    let Some(path) = index_path(local).filter(|_| work_bytes(root) >= MIN_INDEXED_BYTES) else {
        return Ok(());
    };
    let folder = path.with_file_name("");
    fs::create_dir_all(&folder)?;
    let mut out =
        BufWriter::with_capacity(COPY_BYTES as usize, tempfile::NamedTempFile::new_in(&folder)?);
    let top = write_listing(&mut out, None, std::slice::from_ref(root))?;
    out.write_all(&top.listing_bytes.to_le_bytes())?;
    out.write_all(&top.checksum)?;
    out.into_inner()?.persist(path)?;
    delete_unused(&folder)
}

/// Writes the listings of the folders among `entries`, and then their own.
fn write_listing(
    out: &mut impl Write,
    inode: Option<u64>,
    entries: &[ScannedEntry],
) -> io::Result<Box<IndexedFolder>> {
    let (mut listed, mut below_bytes) = (Vec::with_capacity(entries.len()), 0);
    for entry @ ScannedEntry { name, kind, content } in entries {
        let folder = match kind {
            EntryKind::Folder { inode, children } => write_listing(out, *inode, children)?,
            EntryKind::Indexed(folder) => folder.copy_to(out).map(|()| folder.clone())?,
            _ => {
                listed.push(Cow::Borrowed(entry));
                continue;
            }
        };
        below_bytes += folder.len_bytes();
        let kind = EntryKind::Indexed(folder);
        listed.push(Cow::Owned(ScannedEntry { name: name.clone(), kind, content: *content }));
    }
    let listing = postcard::to_stdvec(&listed).map_err(io::Error::other)?;
    out.write_all(&listing)?;
    let (listing_bytes, checksum) = (listing.len() as u64, checksum(&listing));
    Ok(Box::new(IndexedFolder { inode, below_bytes, listing_bytes, checksum, place: None }))
}

fn work_bytes(scanned: &ScannedEntry) -> u64 {
    let own_bytes = match scanned.kind {
        EntryKind::File { len_bytes, .. } => len_bytes,
        EntryKind::Indexed(_) => MIN_INDEXED_BYTES,
        _ => 0,
    };
    let children = scanned.children().iter().map(work_bytes);
    children.fold(own_bytes.saturating_add(OPENING_BYTES), u64::saturating_add)
}

/// Deletes the files in `folder` that have not been used for a long time.
pub fn delete_unused(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)?.flatten() {
        let used = entry.metadata().and_then(|metadata| metadata.modified());
        if used.is_ok_and(|used| used.elapsed().is_ok_and(|age| age > KEEP_UNUSED)) {
            // Another command may be deleting it too.
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use kiln_types::{Handle, ObjectKind, PackId};

    use super::*;
    use crate::local::{Detail, KnownObject};

    fn mark_stored(entry: &mut ScannedEntry) {
        let handle = Handle { kind: ObjectKind::Blob, len_bytes: 0, hash: [0; 32] };
        entry.content = Some(KnownObject { handle, pack: Some(PackId([0; 16])) });
        entry.children_mut().iter_mut().for_each(mark_stored);
    }

    fn count(entry: &ScannedEntry) -> usize {
        1 + entry.children().iter().map(count).sum::<usize>()
    }

    #[test]
    fn a_scan_keeps_only_the_folders_that_have_changed_and_the_index_keeps_the_rest() {
        let dir = tempfile::tempdir().unwrap();
        let file = |at: u32| dir.path().join(format!("in/{}/{}/{at}", at / 100, at / 10 % 10));
        for path in (0..1000).map(file) {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, "")).unwrap();
        }
        let index_prefix = Some(dir.path().join("index/"));
        let local =
            LocalPath { index_prefix, is_installed: true, ..(&dir.path().join("in")).into() };
        let put = || {
            let mut root = local.scan(Detail::Changes).unwrap().root;
            mark_stored(&mut root);
            save(&local, &root).unwrap();
            root
        };
        assert_eq!(count(&put()), 1111);
        for at in [555, 0, 999] {
            fs::remove_file(file(at)).unwrap();
            assert_eq!(count(&put()), 1 + 10 + 10 + 9);
        }
        let mut root = put();
        assert_eq!(count(&root), 1 + 10);
        root.forget_contents().unwrap();
        assert_eq!(count(&root), 1108);
    }
}
