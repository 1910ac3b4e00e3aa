//! Segments: the append-only files that packs are stored in.
//!
//! Each pack is a *frame* of `magic, manifest length, checksum, manifest, data`, padded to whole
//! blocks. So a write never touches a block that holds confirmed data, a scan can resynchronise
//! after damage, and a pack is deleted by punching a hole. The checksum covers the segment's random
//! name and the frame's offset, so stored bytes that look like a frame are not mistaken for one.

#[cfg(test)]
mod fuzz;

use std::{
    fs::{self, File},
    io,
    num::NonZeroU64,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use kiln_format::{Pack, PackManifest, RecordSlot};
use kiln_types::RecordSet;
use parking_lot::Mutex;
use rustix::{
    fs::{Access, Advice, FallocateFlags, OFlags, SeekFrom, access, fadvise, fallocate, seek},
    io::Errno,
};

use super::{
    DiskHealth, Extent, create_file,
    health::device_of,
    stored::{Layout, StoredPack, decode_header},
};

pub(super) const BLOCK_BYTES: u64 = 4096;
const MAGIC: [u8; 4] = *b"PACK";
const PREFIX_BYTES: usize = 24;
const MAX_MANIFEST_BYTES: usize = 1 << 20;

/// What a frame says of its pack, and the offset of its data.
type FrameHeader = (PackManifest, Layout, u64);

struct SegmentFile {
    path: PathBuf,
    file: Arc<File>,
    /// Counts its copies and unreadable spots, plus one while it is being written or scanned. The
    /// file is deleted at zero.
    ref_count: Mutex<usize>,
}

impl SegmentFile {
    fn new(path: PathBuf, file: Arc<File>) -> Arc<Self> {
        Arc::new(Self { path, file, ref_count: Mutex::new(1) })
    }

    fn release(&self) {
        let mut ref_count = self.ref_count.lock();
        *ref_count -= 1;
        if *ref_count == 0 {
            _ = fs::remove_file(&self.path);
        }
    }

    /// The file's length, or `None` if it has been unlinked. An unlinked file still works while it
    /// is open, but would not survive a restart.
    fn linked_len_bytes(&self) -> Option<u64> {
        self.file.metadata().ok().filter(|it| it.nlink() > 0).map(|it| it.len())
    }

    /// A process that has run out of descriptors has found no damage, so it uses the one that it has.
    fn read_uncached(&self, offset: u64, len_bytes: usize) -> io::Result<Bytes> {
        let read = read_uncached(&self.path, offset, len_bytes);
        let errno = read.as_ref().err().and_then(Errno::from_io_error);
        if matches!(errno, Some(Errno::MFILE | Errno::NFILE)) {
            let (named, open) = (fs::metadata(&self.path)?, self.file.metadata()?);
            if (named.dev(), named.ino()) == (open.dev(), open.ino()) {
                return evict_and_read(&self.file, offset, len_bytes);
            }
        }
        read
    }

    fn checksum(&self, offset: u64, manifest: &[u8]) -> [u8; 16] {
        let name = self.path.file_name().unwrap_or_default().as_encoded_bytes();
        let (mut hasher, mut sum) = (blake3::Hasher::new(), [0; 16]);
        hasher
            .update(name)
            .update(&offset.to_le_bytes())
            .update(manifest)
            .finalize_xof()
            .fill(&mut sum);
        sum
    }

    /// Returns the header of the frame at `offset`. `None` means that
    /// no frame starts there. An error means that the disk could not say.
    fn read_header(&self, offset: u64) -> io::Result<Option<FrameHeader>> {
        let read = |len_bytes| match (Extent { file: self.file.clone(), offset, len_bytes }).read()
        {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(Vec::new()),
            outcome => outcome,
        };
        let Some(len_bytes) = header_len_bytes(&read(PREFIX_BYTES)?) else { return Ok(None) };
        let header = self.parse_header(offset, &read(len_bytes)?);
        Ok(header.map(|(manifest, layout)| (manifest, layout, offset + len_bytes as u64)))
    }

    fn parse_header(&self, offset: u64, frame: &[u8]) -> Option<(PackManifest, Layout)> {
        let (prefix, encoded) = frame.get(..header_len_bytes(frame)?)?.split_at(PREFIX_BYTES);
        let is_intact = prefix.ends_with(&self.checksum(offset, encoded));
        decode_header(is_intact.then_some(encoded)?)
    }
}

/// Reads whole blocks from the disk itself, as a restart would. The page cache would hide rot
/// for as long as it had the bytes. The result is short if the file is.
pub(super) fn read_uncached(path: &Path, offset: u64, len_bytes: usize) -> io::Result<Bytes> {
    let open =
        |flags: OFlags| File::options().read(true).custom_flags(flags.bits() as i32).open(path);
    match open(OFlags::DIRECT).and_then(|file| read_blocks(&file, offset, len_bytes)) {
        // This file system has no direct reads.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
            evict_and_read(&open(OFlags::empty())?, offset, len_bytes)
        }
        outcome => outcome,
    }
}

fn evict_and_read(file: &File, offset: u64, len_bytes: usize) -> io::Result<Bytes> {
    fadvise(file, offset, NonZeroU64::new(len_bytes as u64), Advice::DontNeed)?;
    read_blocks(file, offset, len_bytes)
}

fn read_blocks(file: &File, offset: u64, len_bytes: usize) -> io::Result<Bytes> {
    let mut buffer = vec![0; len_bytes + BLOCK_BYTES as usize];
    let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES as usize;
    let (mut end, limit) = (start, start + len_bytes);
    let file_bytes = file.metadata()?.len().saturating_sub(offset);
    while end < limit && ((end - start) as u64) < file_bytes {
        match file.read_at(&mut buffer[end..limit], offset + (end - start) as u64)? {
            0 => break,
            read_bytes => end += read_bytes,
        }
    }
    Ok(Bytes::from(buffer).slice(start..end))
}

fn header_len_bytes(frame: &[u8]) -> Option<usize> {
    let len_bytes = u32::from_le_bytes(*frame.strip_prefix(&MAGIC)?.first_chunk()?) as usize;
    (len_bytes <= MAX_MANIFEST_BYTES).then_some(PREFIX_BYTES + len_bytes)
}

/// What is known of a copy's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// An earlier run of this node wrote it, and this run has not read it yet.
    Unchecked,
    /// It was whole when it was last written or read.
    Sound,
    /// Some of it is wrong, or cannot be read.
    Damaged,
    /// The catalog has ordered its deletion. It can still be read, but never counts again.
    Retired,
}

/// This node's copy of a pack.
pub struct PackCopy {
    /// What is in it.
    pub manifest: PackManifest,
    layout: Layout,
    segment: Arc<SegmentFile>,
    offset: u64,
    data_offset: u64,
    condition: Mutex<Condition>,
    /// The records that the catalog has ordered this copy to drop.
    to_drop: Mutex<RecordSet>,
    /// Its disk's [count of losses](crate::Disk::loss_count), once it is that disk's copy.
    pub(super) loss_count: OnceLock<Arc<AtomicU64>>,
}

impl PackCopy {
    fn new(
        segment: &Arc<SegmentFile>,
        offset: u64,
        (manifest, layout, data_offset): FrameHeader,
    ) -> Self {
        *segment.ref_count.lock() += 1;
        let (segment, condition) = (segment.clone(), Mutex::new(Condition::Unchecked));
        let (to_drop, loss_count) = Default::default();
        Self { manifest, layout, segment, offset, data_offset, condition, to_drop, loss_count }
    }

    /// Call this after any change that makes the copy worth less.
    fn count_loss(&self) {
        self.loss_count.get().inspect(|it| _ = it.fetch_add(1, SeqCst));
    }

    /// What is known of its bytes.
    pub fn condition(&self) -> Condition {
        *self.condition.lock()
    }

    pub(super) fn pass_check(&self) {
        let mut condition = self.condition.lock();
        if *condition == Condition::Unchecked {
            *condition = Condition::Sound;
        }
    }

    /// Marks the copy as damaged. Returns false if it was already, or has been retired.
    pub(super) fn fail_check(&self) -> bool {
        let mut condition = self.condition.lock();
        let is_news = matches!(*condition, Condition::Unchecked | Condition::Sound);
        if is_news {
            *condition = Condition::Damaged;
            self.count_loss();
        }
        is_news
    }

    /// From now on it never counts as a copy.
    pub fn retire(&self) {
        *self.condition.lock() = Condition::Retired;
        self.count_loss();
    }

    /// From now on the copy is taken to lack these records, although it has yet to be rewritten.
    pub fn order_to_drop(&self, records: &RecordSet) {
        let mut to_drop = self.to_drop.lock();
        *to_drop = to_drop.union(records);
        self.count_loss();
    }

    /// The records that it lacks, or has been ordered to drop.
    pub fn dropped(&self) -> RecordSet {
        self.manifest.dropped().union(&self.to_drop.lock())
    }

    /// Whether it is sound, and will keep every record that `manifest` lists.
    pub(super) fn covers(&self, manifest: &PackManifest) -> bool {
        self.condition() == Condition::Sound
            && self.manifest.digest() == manifest.digest()
            && self.dropped().is_subset(&manifest.dropped())
    }

    fn end_offset(&self) -> u64 {
        (self.data_offset + u64::from(self.layout.len_bytes(&self.manifest)))
            .next_multiple_of(BLOCK_BYTES)
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.end_offset() - self.offset
    }

    /// Where a record is, in its stored form.
    pub(super) fn extent(&self, slot: &RecordSlot) -> Extent {
        let place = self.layout.place(&self.manifest, slot);
        let offset = self.data_offset + place.start as u64;
        Extent { file: self.segment.file.clone(), offset, len_bytes: place.len() }
    }

    /// The whole pack, unverified.
    pub(super) fn read_all(&self) -> io::Result<Pack> {
        let (manifest, layout) = (self.manifest.clone(), self.layout.clone());
        let (file, len_bytes) = (self.segment.file.clone(), layout.len_bytes(&manifest) as usize);
        let data = Extent { file, offset: self.data_offset, len_bytes }.read()?.into();
        Ok(StoredPack { manifest, layout, data }.expanded())
    }

    /// How many of its records are bad on disk, plus one if a restart would not find it.
    pub(super) fn count_faults(&self) -> io::Result<usize> {
        let frame = self.segment.read_uncached(self.offset, self.size_bytes() as usize)?;
        let is_findable = self.segment.parse_header(self.offset, &frame).is_some();
        let data = frame.slice(frame.len().min((self.data_offset - self.offset) as usize)..);
        let is_good = |slot: &RecordSlot| {
            self.layout.record(&self.manifest, slot, &data).is_some_and(|it| slot.verifies(&it))
        };
        let bad = self.manifest.slots.iter().filter(|slot| !is_good(slot));
        Ok(bad.count() + usize::from(!is_findable))
    }

    /// Leaves the frame on disk, to be looked at again.
    pub(super) fn set_aside(self) -> UnreadableSpot {
        UnreadableSpot { segment: self.segment, offset: self.offset }
    }

    /// Frees the copy's space. This is not fsynced: if the pack reappears after a crash, it is
    /// collected again.
    pub(super) fn erase(&self) {
        self.count_loss();
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        if fallocate(&self.segment.file, punch, self.offset, self.size_bytes()).is_err() {
            _ = self.segment.file.write_all_at(&[0; PREFIX_BYTES], self.offset);
        }
        self.segment.release();
    }
}

/// An offset at which a read failed, so that a frame may or may not start there. It keeps its
/// segment's file from being deleted.
pub(super) struct UnreadableSpot {
    segment: Arc<SegmentFile>,
    offset: u64,
}

impl UnreadableSpot {
    fn new(segment: &Arc<SegmentFile>, offset: u64) -> Self {
        *segment.ref_count.lock() += 1;
        Self { segment: segment.clone(), offset }
    }

    pub fn retry(self) -> Result<Option<PackCopy>, Self> {
        let Ok(header) = self.segment.read_header(self.offset) else { return Err(self) };
        let copy = header.map(|header| PackCopy::new(&self.segment, self.offset, header));
        self.segment.release();
        Ok(copy)
    }
}

/// Finds the frames in an old segment, which is never written to again.
pub(super) fn scan(
    path: &Path,
    health: &DiskHealth,
) -> io::Result<(Vec<PackCopy>, Vec<UnreadableSpot>)> {
    // The last run may have died before its fsync, and what is only in memory must not count.
    let open = File::options().read(true).write(true).open(path);
    let file = match open.and_then(|file| file.sync_data().map(|()| file)) {
        // The copies on a disk that has failed do not count, but they may be the last.
        Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
            health.fail();
            File::open(path)?
        }
        synced => synced?,
    };
    let len_bytes = file.metadata()?.len();
    let segment = SegmentFile::new(path.into(), Arc::new(file));
    let (mut copies, mut unscanned, mut offset) = (Vec::new(), Vec::new(), 0);
    while offset < len_bytes {
        match segment.read_header(offset) {
            Ok(Some(header)) => {
                let copy = PackCopy::new(&segment, offset, header);
                offset = copy.end_offset();
                copies.push(copy);
                continue;
            }
            Ok(None) => {}
            Err(_) => unscanned.push(UnreadableSpot::new(&segment, offset)),
        }
        let next = offset + BLOCK_BYTES;
        let past_hole = seek(&segment.file, SeekFrom::Data(next)).unwrap_or(next);
        offset = next.max(past_hole - past_hole % BLOCK_BYTES);
    }
    segment.release();
    Ok((copies, unscanned))
}

/// The segment that is being written.
pub(super) struct Appender {
    segment: Arc<SegmentFile>,
    pub len_bytes: u64,
}

impl Appender {
    /// The new segment's name starts with `prefix`.
    pub fn create(dir: &Path, prefix: &str) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let path = dir.join(format!("{prefix}{:08x}.seg", rand::random::<u32>()));
        let appender =
            Self { segment: SegmentFile::new(path.clone(), create_file(&path)?), len_bytes: 0 };
        // The file's name must survive a power loss, and so must those of the folders above it,
        // which an earlier try or run may have made and never fsynced.
        let (dir, device) = (dir.canonicalize()?, device_of(dir));
        for folder in dir.ancestors().take_while(|it| device_of(it) == device) {
            // Kiln made no name in a folder that it may not change.
            if folder != dir && access(folder, Access::READ_OK | Access::WRITE_OK).is_err() {
                break;
            }
            File::open(folder)?.sync_all()?;
        }
        Ok(appender)
    }

    /// Whether the file is still as this left it.
    pub fn is_unchanged(&self) -> bool {
        self.segment.linked_len_bytes() == Some(self.len_bytes)
    }

    /// Writes the packs, and fsyncs once. After an error, nothing more may be appended.
    pub fn append<'a>(
        &mut self,
        packs: impl Iterator<Item = &'a StoredPack>,
    ) -> io::Result<Vec<PackCopy>> {
        let (start, mut copies) = (self.len_bytes, Vec::new());
        let written =
            packs.into_iter().try_for_each(|pack| self.write(pack).map(|it| copies.push(it)));
        if let Err(error) = written.and_then(|()| self.segment.file.sync_data()) {
            // After a failed fsync the kernel may serve bytes that the disk does not have.
            copies.iter().for_each(PackCopy::erase);
            _ = self.segment.file.set_len(start);
            return Err(error);
        }
        copies.iter().for_each(PackCopy::pass_check);
        Ok(copies)
    }

    fn write(&mut self, pack: &StoredPack) -> io::Result<PackCopy> {
        let offset = self.len_bytes;
        let manifest = pack.encode_header().map_err(io::Error::other)?;
        let len = (manifest.len() as u32).to_le_bytes();
        let header =
            [&MAGIC[..], &len, &self.segment.checksum(offset, &manifest), &manifest].concat();
        let data_offset = offset + header.len() as u64;
        let data_end = data_offset + pack.data.len() as u64;
        let padding = [0; BLOCK_BYTES as usize];
        let padding = &padding[..(data_end.next_multiple_of(BLOCK_BYTES) - data_end) as usize];
        for part in [&header, &pack.data[..], padding] {
            self.segment.file.write_all_at(part, self.len_bytes)?;
            self.len_bytes += part.len() as u64;
        }
        Ok(PackCopy::new(
            &self.segment,
            offset,
            (pack.manifest.clone(), pack.layout.clone(), data_offset),
        ))
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        self.segment.release();
    }
}
