//! Group commit: one thread appends every pack that is waiting, and fsyncs them together.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
};

use kiln_format::{Pack, PackManifest};
use kiln_types::PackId;
use rustix::io::Errno;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    task::spawn_blocking,
};

use super::{Condition, Disk, DiskEvent, PackCopy, segment::Appender, stored::StoredPack};

const SEGMENT_BYTES: u64 = 256 << 20;
const BATCH_BYTES: u64 = 16 << 20;
const QUEUE_BYTES: usize = 128 << 20;
/// A larger pack would hold up a runtime's thread for over a millisecond.
const COMPRESSED_IN_PLACE_BYTES: usize = 256 << 10;

/// Why a pack was not stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteError {
    /// The budget or the file system has no room for it.
    Full,
    /// Too many writes are waiting already.
    Busy,
    /// Anything else, with the reason.
    Failed(String),
}

pub(super) struct CommitQueue {
    writes: mpsc::UnboundedSender<PackWrite>,
    room: Arc<Semaphore>,
}

struct PackWrite {
    pack: StoredPack,
    /// Set if the pack is this copy, pruned. It then takes the place of no other.
    prunes: Option<Arc<PackCopy>>,
    done: oneshot::Sender<Result<(), WriteError>>,
    _room: OwnedSemaphorePermit,
}

impl PackWrite {
    fn size_bytes(&self) -> u64 {
        size_bytes(&self.pack.manifest, &self.pack.data)
    }
}

impl Disk {
    /// The same disk, which compresses the packs that it writes only if `compresses`.
    pub fn with_compression(self, compresses: bool) -> Self {
        Self { compresses, ..self }
    }

    /// Succeeds only once `pack` is fsynced: a full disk or a failed fsync is never a copy.
    pub async fn write_pack(self: &Arc<Self>, pack: Pack) -> Result<(), WriteError> {
        let is_kept = self.copy(pack.manifest.id).is_some_and(|it| it.covers(&pack.manifest));
        if is_kept && !self.health.has_failed() {
            return Ok(());
        }
        self.enqueue(pack, None).await
    }

    /// Replaces `old` with its pruned form, unless it has been retired or replaced by then.
    pub async fn write_pruned(
        self: &Arc<Self>,
        old: Arc<PackCopy>,
        pruned: Pack,
    ) -> Result<(), WriteError> {
        self.enqueue(pruned, Some(old)).await
    }

    async fn enqueue(
        self: &Arc<Self>,
        pack: Pack,
        prunes: Option<Arc<PackCopy>>,
    ) -> Result<(), WriteError> {
        if self.health.has_failed() {
            return Err(WriteError::Failed("its disk has failed, or hangs".into()));
        }
        let stopped = || WriteError::Failed("its writer has stopped".into());
        let queue = self.committer.get_or_init(|| start(self));
        let queue = queue.as_ref().ok_or_else(stopped)?;
        let room = queue
            .room
            .clone()
            .try_acquire_many_owned(size_bytes(&pack.manifest, &pack.data) as u32);
        let room = room.or(Err(WriteError::Busy))?;
        let pack = match self.compresses && StoredPack::may_shrink(&pack) {
            false => StoredPack::plain(pack),
            true if pack.data.len() <= COMPRESSED_IN_PLACE_BYTES => StoredPack::compressed(pack),
            true => spawn_blocking(|| StoredPack::compressed(pack)).await.map_err(|_| stopped())?,
        };
        let (done, outcome) = oneshot::channel();
        let write = PackWrite { pack, prunes, done, _room: room };
        queue.writes.send(write).map_err(|_| stopped())?;
        outcome.await.map_err(|_| stopped())?
    }

    /// Whether it has a copy of the pack that [is sound](Self::is_sound).
    pub fn has_sound(&self, pack: PackId) -> bool {
        self.copy(pack).is_some_and(|copy| self.is_sound(&copy))
    }

    /// Whether a copy has been checked and found whole, and the disk has not failed since.
    pub fn is_sound(&self, copy: &PackCopy) -> bool {
        !self.health.has_failed() && copy.condition() == Condition::Sound
    }

    fn commit(&self, appender: &mut Option<Appender>, waiting: Vec<PackWrite>) {
        let largest_bytes = waiting.iter().map(|it| it.size_bytes()).max().unwrap_or(0);
        let room_bytes = self.health.watch(|| Ok(self.file_system_room_bytes())).unwrap_or(0);
        let room_bytes = room_bytes.saturating_sub(self.reserve.shortfall_bytes(largest_bytes));
        let (mut spare_bytes, mut batch) = (self.spare_bytes().min(room_bytes), Vec::new());
        for write in waiting {
            if self.has_id_conflict(&write.pack.manifest, &batch) {
                _ = write.done.send(Err(WriteError::Failed("another pack has that id".into())));
                continue;
            }
            // A healed or pruned copy takes the room of the one that it replaces.
            let is_replacement = self.is_replacement(&write);
            match spare_bytes.checked_sub(if is_replacement { 0 } else { write.size_bytes() }) {
                Some(left_bytes) => {
                    spare_bytes = left_bytes;
                    batch.push(write);
                }
                None => _ = write.done.send(Err(WriteError::Full)),
            }
        }
        if batch.is_empty() {
            return;
        }
        self.shrink_evictable(spare_bytes);
        let outcome = self.store(appender, &batch);
        for write in batch {
            let outcome = match outcome {
                Err(WriteError::Full) if self.is_replacement(&write) => {
                    self.store_in_reserve(appender, &write)
                }
                _ => outcome.clone(),
            };
            _ = write.done.send(outcome);
        }
    }

    fn is_replacement(&self, write: &PackWrite) -> bool {
        self.copy(write.pack.manifest.id).is_some()
    }

    /// The erasure of the old copy gives the room back.
    fn store_in_reserve(
        &self,
        appender: &mut Option<Appender>,
        write: &PackWrite,
    ) -> Result<(), WriteError> {
        self.reserve.release();
        let outcome = self.store(appender, std::slice::from_ref(write));
        _ = self.reserve.fill(0);
        outcome
    }

    fn store(
        &self,
        appender: &mut Option<Appender>,
        batch: &[PackWrite],
    ) -> Result<(), WriteError> {
        let mut appended = self.health.watch(|| self.append(appender, batch));
        // Something else has filled the disk. The cache goes first, and then the archive by halves.
        while appended.as_ref().is_err_and(is_full) && self.evictable_bytes() > 0 {
            match self.cache.size_bytes() {
                0 => self.archive.shrink_to(self.archive.size_bytes() / 2),
                _ => self.cache.shrink_to(0),
            }
            appended = self.health.watch(|| self.append(appender, batch));
        }
        self.health.note_write(appended.is_ok());
        appended.map(|copies| self.announce(copies, batch)).map_err(|error| {
            tracing::warn!(%error, "could not write packs");
            if is_full(&error) { WriteError::Full } else { WriteError::Failed(error.to_string()) }
        })
    }

    /// Whether a different pack has the same id. Writers choose their packs' ids, so a client could
    /// offer other bytes under one that is in use.
    fn has_id_conflict(&self, manifest: &PackManifest, batch: &[PackWrite]) -> bool {
        let kept = self.copy(manifest.id);
        let batched = batch.iter().map(|write| &write.pack.manifest);
        let mut others = kept.iter().map(|copy| &copy.manifest).chain(batched);
        others.any(|other| other.id == manifest.id && other.digest() != manifest.digest())
    }

    fn append(
        &self,
        current: &mut Option<Appender>,
        batch: &[PackWrite],
    ) -> io::Result<Vec<PackCopy>> {
        if current.take_if(|appender| !appender.is_unchanged()).is_some() {
            _ = self.events.send(DiskEvent::SegmentChanged);
        }
        let roomy = current.take().filter(|appender| appender.len_bytes < SEGMENT_BYTES);
        let create = || {
            self.check_device()?;
            Appender::create(&self.packs_dir, &self.segment_prefix)
        };
        let mut appender = roomy.map_or_else(create, Ok)?;
        // A new pack is taken only if room is left to replace it. Not every file system can keep any.
        let new = batch.iter().filter(|write| !self.is_replacement(write));
        let reserved = new.map(|it| it.size_bytes()).max().map(|it| self.reserve.fill(it));
        reserved.filter(|it| it.as_ref().is_err_and(is_full)).transpose()?;
        let copies = appender.append(batch.iter().map(|write| &write.pack))?;
        self.read_back(&copies).inspect_err(|_| copies.iter().for_each(PackCopy::erase))?;
        *current = Some(appender);
        Ok(copies)
    }

    /// Reads the new copies for which old ones are to be erased. A disk that cannot give back what
    /// it has just taken has failed.
    fn read_back(&self, copies: &[PackCopy]) -> io::Result<()> {
        let mut replacements = copies.iter().filter(|it| self.copy(it.manifest.id).is_some());
        replacements.try_for_each(|copy| match copy.count_faults()? {
            0 => Ok(()),
            _ => Err(Errno::IO.into()),
        })
    }

    fn announce(&self, copies: Vec<PackCopy>, batch: &[PackWrite]) {
        for (copy, write) in copies.into_iter().zip(batch) {
            let is_wanted = |new: &PackCopy, current: Option<&Arc<PackCopy>>| match &write.prunes {
                Some(old) => {
                    current.is_some_and(|it| Arc::ptr_eq(it, old))
                        && old.condition() != Condition::Retired
                }
                None => current.is_none_or(|it| !it.covers(&new.manifest)),
            };
            self.reserve.allow_for(copy.size_bytes());
            if self.install(copy, is_wanted) {
                _ = self.events.send(DiskEvent::Written(write.pack.manifest.id));
            }
        }
    }
}

fn start(disk: &Arc<Disk>) -> Option<CommitQueue> {
    let mut appender = None;
    let writes = disk.start_writer("kiln-commit", move |disk, first: PackWrite, waiting| {
        let (mut batch_bytes, mut batch) = (first.size_bytes(), vec![first]);
        while batch_bytes < BATCH_BYTES
            && let Ok(write) = waiting.try_recv()
        {
            batch_bytes += write.size_bytes();
            batch.push(write);
        }
        disk.commit(&mut appender, batch);
    })?;
    Some(CommitQueue { writes, room: Arc::new(Semaphore::new(QUEUE_BYTES)) })
}

/// An upper bound on the space that the pack will take on disk.
fn size_bytes(manifest: &PackManifest, data: &[u8]) -> u64 {
    (data.len() + 56 * manifest.slots.len() + 16 * manifest.refs.len() + 4200) as u64
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
