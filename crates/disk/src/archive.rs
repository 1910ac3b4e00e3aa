//! Stores packs that the catalog has collected, but that a reusable result may need again.
//!
//! They use only the space that durable packs leave, and nothing here is fsynced or counts as a
//! copy. Each pack is a file in its user's folder. When space is short, the user who stores the
//! most loses their oldest pack, so one user cannot push out another's.

use std::{
    collections::{BTreeMap, HashMap},
    fs, io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::SystemTime,
};

use kiln_format::Pack;
use kiln_types::PackId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Bounds the index to about 130 MB, and the files to a number that any file system has room for.
const MAX_PACKS: u64 = 1_000_000;
const BLOCK_BYTES: u64 = 4096;

pub(super) struct PackArchive {
    dir: PathBuf,
    /// The least that a pack is charged, chosen so that [`MAX_PACKS`] packs would fill the disk's
    /// budget.
    least_bytes: u64,
    index: Mutex<ArchiveIndex>,
    size_bytes: AtomicU64,
}

/// A hash of a user's name, which also names their folder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveUser(u64);

impl ArchiveUser {
    /// The user who has this name.
    pub fn of(name: &str) -> Self {
        let hash = blake3::hash(name.as_bytes());
        Self(u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])))
    }
}

#[derive(Default)]
struct ArchiveIndex {
    packs: HashMap<PackId, ArchivedPack>,
    users: BTreeMap<ArchiveUser, UserPacks>,
    next_number: u64,
}

#[derive(Clone, Copy)]
struct ArchivedPack {
    user: ArchiveUser,
    number: u64,
    size_bytes: u64,
}

/// One user's packs, oldest first.
#[derive(Default)]
struct UserPacks {
    packs: BTreeMap<u64, PackId>,
    charged_bytes: u64,
}

impl PackArchive {
    /// Indexes the packs that earlier runs left, in order of their files' modification times.
    pub fn open(dir: PathBuf, budget_bytes: u64) -> Self {
        let mut found = Vec::from_iter(list(&dir));
        found.sort_unstable_by_key(|&(time, ..)| time);
        let archive = Self {
            dir,
            least_bytes: budget_bytes / MAX_PACKS,
            index: Mutex::default(),
            size_bytes: AtomicU64::new(0),
        };
        for (_, user, pack, len_bytes) in found {
            archive.add(&mut archive.index.lock(), user, pack, len_bytes);
        }
        archive
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    pub fn ids(&self) -> Vec<PackId> {
        self.index.lock().packs.keys().copied().collect()
    }

    /// Writes `pack`, and then evicts down to `limit_bytes`. It blocks.
    pub fn insert(&self, pack: &Pack, user: ArchiveUser, limit_bytes: u64) -> io::Result<()> {
        let (id, encoded) =
            (pack.manifest.id, postcard::to_stdvec(pack).map_err(io::Error::other)?);
        self.remove(id);
        let path = self.path(user, id);
        if let Some(folder) = path.parent() {
            fs::create_dir_all(folder)?;
        }
        fs::write(&path, &encoded).inspect_err(|_| _ = fs::remove_file(&path))?;
        self.add(&mut self.index.lock(), user, id, encoded.len() as u64);
        self.shrink_to(limit_bytes);
        Ok(())
    }

    /// The pack, verified, and whose it is. It blocks.
    pub fn read(&self, id: PackId) -> Option<(Pack, ArchiveUser)> {
        let user = self.index.lock().packs.get(&id)?.user;
        let pack: Pack = postcard::from_bytes(&fs::read(self.path(user, id)).ok()?).ok()?;
        (pack.manifest.id == id && pack.verify().is_ok()).then_some((pack, user))
    }

    /// Deletes a pack, if it is here. It blocks.
    pub fn remove(&self, pack: PackId) {
        let archived = self.forget(&mut self.index.lock(), pack);
        if let Some(archived) = archived {
            _ = fs::remove_file(self.path(archived.user, pack));
        }
    }

    /// Evicts packs until the rest take at most `limit_bytes`. It blocks.
    pub fn shrink_to(&self, limit_bytes: u64) {
        while let Some(pack) = self.next_to_evict(limit_bytes) {
            self.remove(pack);
        }
    }

    fn next_to_evict(&self, limit_bytes: u64) -> Option<PackId> {
        let index = self.index.lock();
        if self.size_bytes() <= limit_bytes && index.packs.len() as u64 <= MAX_PACKS {
            return None;
        }
        let largest = index.users.values().max_by_key(|user_packs| user_packs.charged_bytes)?;
        largest.packs.values().next().copied()
    }

    fn add(&self, index: &mut ArchiveIndex, user: ArchiveUser, pack: PackId, len_bytes: u64) {
        self.forget(index, pack);
        let (number, size_bytes) = (index.next_number, len_bytes.next_multiple_of(BLOCK_BYTES));
        index.next_number += 1;
        index.packs.insert(pack, ArchivedPack { user, number, size_bytes });
        let user_packs = index.users.entry(user).or_default();
        user_packs.packs.insert(number, pack);
        user_packs.charged_bytes += size_bytes.max(self.least_bytes);
        self.size_bytes.fetch_add(size_bytes, Relaxed);
    }

    fn forget(&self, index: &mut ArchiveIndex, pack: PackId) -> Option<ArchivedPack> {
        let archived = index.packs.remove(&pack)?;
        self.size_bytes.fetch_sub(archived.size_bytes, Relaxed);
        let user_packs = index.users.get_mut(&archived.user)?;
        user_packs.packs.remove(&archived.number);
        user_packs.charged_bytes -= archived.size_bytes.max(self.least_bytes);
        if user_packs.packs.is_empty() {
            index.users.remove(&archived.user);
        }
        Some(archived)
    }

    fn path(&self, user: ArchiveUser, pack: PackId) -> PathBuf {
        self.dir.join(format!("{:016x}/{pack}", user.0))
    }
}

/// Each file's time, user, pack and length.
fn list(dir: &Path) -> impl Iterator<Item = (SystemTime, ArchiveUser, PackId, u64)> {
    let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
    let number = |entry: &fs::DirEntry| u128::from_str_radix(entry.file_name().to_str()?, 16).ok();
    entries(dir).flat_map(move |folder| {
        let user = number(&folder).and_then(|it| it.try_into().ok()).map(ArchiveUser);
        entries(&folder.path()).filter_map(move |file| {
            let (pack, metadata) = (PackId(number(&file)?.to_be_bytes()), file.metadata().ok()?);
            Some((metadata.modified().ok()?, user?, pack, metadata.len()))
        })
    })
}

#[cfg(test)]
mod tests {
    use kiln_format::{BlobBuilder, Chunk, Packer};

    use super::*;

    /// It takes one block.
    fn pack(number: u8) -> Pack {
        let (mut packer, mut blob) = (Packer::new(PackId([number; 16]), 2), BlobBuilder::default());
        blob.push(&mut packer, &Chunk::new(vec![number; 1000].into())).unwrap();
        packer.flush();
        packer.take_sealed().remove(0)
    }

    #[test]
    fn the_largest_user_loses_their_oldest_and_the_rest_outlasts_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let archive = PackArchive::open(dir.path().into(), 1 << 30);
        for number in 0..20 {
            let user = ArchiveUser::of(if number < 2 { "ada" } else { "mallory" });
            archive.insert(&pack(number), user, 5 * BLOCK_BYTES).unwrap();
        }
        let archive = PackArchive::open(dir.path().into(), 1 << 30);
        let kept = (0..20).filter(|&it| archive.read(pack(it).manifest.id).is_some());
        assert_eq!(Vec::from_iter(kept), [0, 1, 17, 18, 19]);
        assert_eq!(archive.size_bytes(), 5 * BLOCK_BYTES);
    }

    #[test]
    fn a_damaged_file_gives_no_pack() {
        let (dir, user, pack) = (tempfile::tempdir().unwrap(), ArchiveUser::of("ada"), pack(1));
        let archive = PackArchive::open(dir.path().into(), 1 << 30);
        archive.insert(&pack, user, 1 << 30).unwrap();
        let path = archive.path(user, pack.manifest.id);
        let mut bytes = fs::read(&path).unwrap();
        bytes[500] ^= 1;
        fs::write(path, bytes).unwrap();
        assert!(archive.read(pack.manifest.id).is_none());
    }
}
