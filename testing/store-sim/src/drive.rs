//! A node's disk: a real folder, and a record of how much of it would outlive a power loss.
//!
//! It reads the store's segments by itself, so the checker does not rely on what a node believes.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use bytes::Bytes;
use kiln_format::{Hash, Link, LinkedNode, Pack, PackManifest, RecordKind};
use kiln_types::{NodeRef, PackId};
use parking_lot::Mutex;

const BLOCK_BYTES: usize = 4096;
/// A frame starts with a mark, its manifest's length and a checksum.
const MARK: &[u8] = b"PACK";
const PREFIX_BYTES: usize = 24;

/// One for each node.
pub static DRIVES: Mutex<Vec<Drive>> = Mutex::new(Vec::new());

/// The bytes of each file.
pub type Image = BTreeMap<PathBuf, Bytes>;

#[derive(Default)]
pub struct Drive {
    pub root: PathBuf,
    /// Each file as it was at its last fsync.
    synced: Image,
    /// The files and folders that each folder had at its last fsync.
    linked: BTreeMap<PathBuf, BTreeSet<PathBuf>>,
    /// The copies of packs that have been fsynced, by their files and offsets.
    frames: BTreeMap<PathBuf, BTreeMap<usize, Arc<Frame>>>,
    /// The packs of which a fault has destroyed a copy here.
    pub destroyed: BTreeSet<PackId>,
    pub next_sync: NextSync,
    /// Whether every fsync fails, for good.
    is_broken: bool,
    /// The process that is using it.
    pub user: Option<NodeRef>,
}

#[derive(Default)]
pub enum NextSync {
    #[default]
    Works,
    LosesPower,
    /// The power has gone, and left this.
    Dead(Image),
}

/// One whole copy of a pack.
pub struct Frame {
    pub pack: PackId,
    /// Each record's number, and its links.
    pub records: BTreeMap<Hash, (u16, Vec<Link>)>,
    pub is_pruned: bool,
    len_bytes: usize,
}

/// Does what an fsync of `path` does.
pub fn sync(path: &Path) -> io::Result<()> {
    let mut drives = DRIVES.lock();
    drives.iter_mut().find(|it| path.starts_with(&it.root)).map_or(Ok(()), |it| it.sync(path))
}

impl Drive {
    pub fn new(root: PathBuf, is_broken: bool) -> io::Result<Self> {
        fs::create_dir(&root).map(|()| Self { root, is_broken, ..Self::default() })
    }

    fn sync(&mut self, path: &Path) -> io::Result<()> {
        if let NextSync::LosesPower = self.next_sync {
            self.next_sync = NextSync::Dead(self.after_power_loss()?);
        }
        if let NextSync::Dead(_) = self.next_sync {
            return Err(io::Error::other("it has no power"));
        }
        if self.is_broken {
            return Err(io::Error::other("it is broken"));
        }
        if path.is_dir() {
            self.linked.insert(path.into(), entries(path)?);
        } else if path.exists() {
            self.note_synced(path, fs::read(path)?.into());
        }
        Ok(())
    }

    fn note_synced(&mut self, path: &Path, bytes: Bytes) {
        if path.extension().is_some_and(|it| it == "seg") {
            let frames = self.frames.entry(path.into()).or_default();
            for offset in (0..bytes.len()).step_by(BLOCK_BYTES) {
                if !frames.contains_key(&offset)
                    && let Some(frame) = Frame::parse(path, offset, bytes.slice(offset..))
                {
                    frames.insert(offset, frame.into());
                }
            }
        }
        self.synced.insert(path.into(), bytes);
    }

    /// What a process that dies now leaves.
    pub fn image(&self) -> io::Result<Image> {
        let (mut unread, mut image) = (vec![self.root.clone()], Image::new());
        while let Some(path) = unread.pop() {
            match path.is_dir() {
                true => unread.extend(entries(&path)?),
                false => _ = image.insert(path.clone(), fs::read(path)?.into()),
            }
        }
        Ok(image)
    }

    /// Each name and each block that has not been fsynced may be as it was before.
    pub fn after_power_loss(&self) -> io::Result<Image> {
        let (now, kept_share) = (self.image()?, [0.0, 0.5, 0.9][rand::random_range(0..3)]);
        let (is_kept, mut image) = (|| rand::random_bool(kept_share), Image::new());
        for path in BTreeSet::from_iter(now.keys().chain(self.synced.keys())) {
            if !if is_kept() { now.contains_key(path) } else { self.is_linked(path) } {
                continue;
            }
            let mut bytes = self.synced.get(path).map(|it| it.to_vec()).unwrap_or_default();
            if let Some(written) = now.get(path) {
                bytes.resize(if is_kept() { written.len() } else { bytes.len() }, 0);
                let blocks = bytes.chunks_mut(BLOCK_BYTES).zip(written.chunks(BLOCK_BYTES));
                for (old, new) in blocks.filter(|(old, new)| old.len() == new.len() && is_kept()) {
                    old.copy_from_slice(new);
                }
            }
            image.insert(path.clone(), bytes.into());
        }
        Ok(image)
    }

    /// Whether a file's name has been fsynced, and those of the folders above it.
    fn is_linked(&self, path: &Path) -> bool {
        let steps = path.ancestors().zip(path.ancestors().skip(1));
        let is_in = |(name, folder)| {
            self.linked.get::<Path>(folder).is_some_and(|it| it.contains::<Path>(name))
        };
        steps.take_while(|(name, _)| *name != self.root).all(is_in)
    }

    /// Puts back what a dying process changed. What was not fsynced may still be lost later.
    pub fn rewrite(&self, image: &Image) -> io::Result<()> {
        let now = self.image()?;
        now.keys().filter(|it| !image.contains_key(*it)).try_for_each(fs::remove_file)?;
        for (path, bytes) in image {
            if now.get(path) != Some(bytes) {
                fs::create_dir_all(path.with_file_name(""))?;
                fs::write(path, bytes)?;
            }
            // The archive goes by its files' times, which must not be this machine's.
            File::open(path)?.set_modified(UNIX_EPOCH)?;
        }
        Ok(())
    }

    /// Makes `image` all that the disk has, and all of that durable.
    pub fn replace(&mut self, image: Image) -> io::Result<()> {
        self.rewrite(&image)?;
        let (root, destroyed) = (self.root.clone(), std::mem::take(&mut self.destroyed));
        *self = Self { root, destroyed, is_broken: self.is_broken, ..Self::default() };
        for (path, bytes) in image {
            for (name, folder) in path.ancestors().zip(path.ancestors().skip(1)) {
                self.linked.entry(folder.into()).or_default().insert(name.into());
            }
            self.note_synced(&path, bytes);
        }
        Ok(())
    }

    /// The copies that would outlive a power loss, and that the node has not erased.
    pub fn copies(&mut self) -> Vec<Arc<Frame>> {
        self.frames.retain(|path, frames| {
            let Ok(file) = File::open(path) else { return false };
            let mut mark = [0; MARK.len()];
            frames
                .retain(|&at, _| file.read_exact_at(&mut mark, at as u64).is_ok() && mark == MARK);
            true
        });
        let linked = self.frames.iter().filter(|(path, _)| self.is_linked(path));
        linked.flat_map(|(_, frames)| frames.values().cloned()).collect()
    }

    /// Call this before a fault destroys all that is on it.
    pub fn excuse_copies(&mut self) {
        let copies = self.copies();
        self.destroyed.extend(copies.iter().map(|it| it.pack));
    }

    /// Changes one byte of some copy.
    pub fn rot(&mut self) -> io::Result<()> {
        self.copies();
        let all =
            self.frames.iter().flat_map(|(path, it)| it.keys().map(move |&at| (path.clone(), at)));
        let Some((path, offset)) = crate::run::pick(all) else { return Ok(()) };
        let Some(frame) = self.frames.get_mut(&path).and_then(|it| it.remove(&offset)) else {
            return Ok(());
        };
        let (at, mut bytes) = (
            offset + rand::random_range(PREFIX_BYTES..frame.len_bytes),
            self.synced[&path].to_vec(),
        );
        bytes[at] ^= 1;
        File::options().write(true).open(&path)?.write_all_at(&bytes[at..=at], at as u64)?;
        self.destroyed.insert(frame.pack);
        self.synced.insert(path, bytes.into());
        Ok(())
    }
}

impl Frame {
    fn parse(segment: &Path, offset: usize, bytes: Bytes) -> Option<Self> {
        let manifest_bytes = u32::from_le_bytes(*bytes.strip_prefix(MARK)?.first_chunk()?) as usize;
        let start = PREFIX_BYTES + manifest_bytes;
        let encoded = bytes.get(PREFIX_BYTES..start)?;
        let summed =
            [segment.file_name()?.as_encoded_bytes(), &(offset as u64).to_le_bytes(), encoded];
        bytes[..PREFIX_BYTES]
            .ends_with(&blake3::hash(&summed.concat()).as_bytes()[..16])
            .then_some(())?;
        let manifest: PackManifest = postcard::from_bytes(encoded).ok()?;
        let len_bytes = start + manifest.len_bytes as usize;
        let pack = Pack { data: bytes.slice_ref(bytes.get(start..len_bytes)?), manifest };
        pack.verify().ok()?;
        let mut records = BTreeMap::new();
        for (number, slot) in pack.manifest.numbered_slots() {
            let links = match slot.kind() {
                RecordKind::Chunk => Vec::new(),
                RecordKind::Node => LinkedNode::decode(&slot.hash, &pack.record(&slot.hash)?)
                    .ok()?
                    .children()
                    .collect(),
            };
            records.insert(slot.hash, (number, links));
        }
        Some(Self {
            pack: pack.manifest.id,
            records,
            is_pruned: pack.manifest.pruned.is_some(),
            len_bytes,
        })
    }
}

fn entries(folder: &Path) -> io::Result<BTreeSet<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}
