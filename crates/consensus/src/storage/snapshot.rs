//! The snapshot's file: a header with the state's length and checksum, then the state.

use std::{
    io::{
        self,
        ErrorKind::{QuotaExceeded, StorageFull},
        Write,
    },
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify};

use super::{ReplicaFiles, ReplicaLoadError, damaged, decode_header, encode_header};
use crate::{
    LazyBytes,
    config::BATCH_BYTES,
    raft::{BatchId, LogId, ReplicaId, SnapshotMeta, Types},
};

/// A state machine as of one entry.
#[derive(Clone)]
pub(crate) struct SnapshotImage {
    pub meta: SnapshotMeta,
    /// The batch that is due next.
    pub next_batch_id: BatchId,
    pub state: Bytes,
}

/// A snapshot as openraft sees it.
pub(crate) type Snapshot = openraft::type_config::alias::SnapshotOf<Types, SnapshotImage>;

impl From<SnapshotImage> for Snapshot {
    fn from(image: SnapshotImage) -> Self {
        Self { meta: image.meta.clone(), snapshot: image }
    }
}

#[derive(Serialize, Deserialize)]
struct Header {
    owner: ReplicaId,
    meta: SnapshotMeta,
    next_batch_id: BatchId,
    state_bytes: u64,
    checksum: u32,
}

/// Computes the checksum, and yields between chunks because it runs on the control thread.
async fn checksum(state: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for chunk in state.chunks(BATCH_BYTES) {
        hasher.update(chunk);
        tokio::task::yield_now().await;
    }
    hasher.finalize()
}

/// Computes the length and the checksum of what is written to it.
#[derive(Default)]
struct ChecksumWriter {
    hasher: crc32fast::Hasher,
    size_bytes: u64,
}

impl Write for ChecksumWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        self.size_bytes += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SnapshotImage {
    /// The snapshot in `file`, if there is one and it belongs to the replica `owner`.
    pub(super) async fn decode(
        file: Option<Bytes>,
        owner: ReplicaId,
    ) -> Result<Option<Self>, ReplicaLoadError> {
        let Some(file) = file else { return Ok(None) };
        let (header, start) = decode_header::<Header>(&file)?;
        if header.owner != owner {
            return Ok(None);
        }
        let state = file.slice(start..);
        if state.len() as u64 != header.state_bytes || checksum(&state).await != header.checksum {
            return Err(damaged("the snapshot fails its checksum"));
        }
        Ok(Some(Self { meta: header.meta, next_batch_id: header.next_batch_id, state }))
    }
}

/// A running replica's newest snapshot.
pub(crate) struct Snapshots {
    files: ReplicaFiles,
    owner: ReplicaId,
    newest: Mutex<Newest>,
    size_bytes: AtomicU64,
    /// How far the log may grow before the disk is too full for the next snapshot.
    max_growth_bytes: AtomicU64,
    /// Raft asks for the snapshot twice as it starts, and is given the one that was just loaded.
    loaded: parking_lot::Mutex<Option<SnapshotImage>>,
    /// Signalled when a snapshot has been left out for want of room.
    pub put_off: Notify,
}

/// The largest snapshot to write in `free_bytes`. The rest is for the log, which cannot wait.
pub(super) fn largest_in(free_bytes: u64) -> u64 {
    free_bytes / 8 * 7
}

/// The log since the last snapshot is also in memory, so past this it grows more slowly than the state.
const LARGE_LOG_BYTES: u64 = 96 << 20;

enum Newest {
    Covers(Option<LogId>),
    Closed,
}

impl Snapshots {
    pub fn new(files: ReplicaFiles, owner: ReplicaId) -> Self {
        Self {
            files,
            owner,
            newest: Mutex::new(Newest::Covers(None)),
            size_bytes: AtomicU64::new(0),
            max_growth_bytes: AtomicU64::new(u64::MAX),
            loaded: parking_lot::Mutex::default(),
            put_off: Notify::new(),
        }
    }

    /// Takes `image`, which was loaded from the file, as the newest. It need not be written again,
    /// since a snapshot's file gets its name only once it has been fsynced.
    pub async fn adopt(&self, image: SnapshotImage) -> io::Result<()> {
        let file = self.files.disk.reopen(&self.files.snapshot_name()).await?;
        *self.newest.lock().await = Newest::Covers(image.meta.last_log_id);
        self.size_bytes.store(file.length_bytes, Relaxed);
        *self.loaded.lock() = Some(image);
        Ok(())
    }

    /// Frees the image that was adopted. From now on, a read goes to the file.
    pub fn unload(&self) {
        self.loaded.lock().take();
    }

    /// How much the log should grow before the next: three to four quarters of this one's size, so
    /// that a snapshot costs about what the log that it replaces did. It differs between replicas,
    /// so that a quorum of them are seldom busy with one at once. It is less for a large state, or if
    /// the disk is short.
    pub fn next_after_bytes(&self) -> u64 {
        let size_bytes = self.size_bytes.load(Relaxed);
        let usual_bytes =
            size_bytes.min(LARGE_LOG_BYTES + size_bytes / 4) / 64 * (64 - self.owner % 17);
        usual_bytes.min(self.max_growth_bytes.load(Relaxed))
    }

    /// Brings [`Self::next_after_bytes`] up to date with the disk.
    pub async fn measure_disk(&self) {
        if let Some(share) = self.files.disk_share().await {
            let unused_bytes = share.state_bytes.saturating_sub(self.size_bytes.load(Relaxed));
            self.max_growth_bytes.store(unused_bytes + share.log_bytes, Relaxed);
        }
    }

    /// The newest snapshot, if there has been one. It fails if that is missing or damaged.
    pub async fn read(&self) -> io::Result<Option<SnapshotImage>> {
        if let Some(image) = self.loaded.lock().clone() {
            return Ok(Some(image));
        }
        let had_one = self.size_bytes.load(Relaxed) > 0;
        let file = self.files.disk.read(&self.files.snapshot_name()).await?;
        let image = SnapshotImage::decode(file, self.owner).await.map_err(io::Error::other)?;
        match image.is_none() && had_one {
            true => Err(io::ErrorKind::NotFound.into()),
            false => Ok(image),
        }
    }

    /// Gives up on the file, so that the next snapshot replaces it however little that covers.
    pub async fn discard(&self) {
        if let Newest::Covers(covered) = &mut *self.newest.lock().await {
            *covered = None;
        }
    }

    pub async fn save(&self, image: &SnapshotImage) -> io::Result<()> {
        self.save_from(image.meta.clone(), image.next_batch_id, image.state.clone().into(), false)
            .await
    }

    /// Saves a snapshot of this replica's own state, if there is room, and returns whether there was.
    /// The log has all that the snapshot would, so the replica can go on without it.
    pub async fn save_if_room(
        &self,
        meta: SnapshotMeta,
        next_batch_id: BatchId,
        state: LazyBytes,
    ) -> io::Result<bool> {
        match self.save_from(meta, next_batch_id, state, true).await {
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                tracing::warn!(shard = %self.files.shard, "the disk has no room for a snapshot yet");
                self.put_off.notify_one();
                Ok(false)
            }
            saved => saved.map(|()| true),
        }
    }

    /// Makes a snapshot durable, unless a later one has overtaken it.
    async fn save_from(
        &self,
        meta: SnapshotMeta,
        next_batch_id: BatchId,
        state: LazyBytes,
        can_wait: bool,
    ) -> io::Result<()> {
        let _turn = self.files.drafting.lock().await;
        let space = if can_wait { self.files.disk.space().await } else { None };
        let max_bytes = space.map_or(u64::MAX, |it| largest_in(it.free_bytes));
        let Newest::Covers(covered) = &mut *self.newest.lock().await else {
            return Err(io::Error::other("the replica has stopped"));
        };
        let (owner, covers) = (self.owner, meta.last_log_id);
        if covers > *covered {
            let file = LazyBytes::new(move |out| {
                let mut measured = ChecksumWriter::default();
                state.write_to(&mut measured)?;
                let (state_bytes, checksum) = (measured.size_bytes, measured.hasher.finalize());
                if state_bytes > max_bytes {
                    return Err(StorageFull.into());
                }
                let header =
                    Header { owner, meta: meta.clone(), next_batch_id, state_bytes, checksum };
                out.write_all(&encode_header(&header)?)?;
                state.write_to(out)
            });
            let new = self.files.disk.replace(&self.files.snapshot_name(), file).await?;
            *covered = covers;
            self.size_bytes.store(new.length_bytes, Relaxed);
            self.measure_disk().await;
        }
        Ok(())
    }

    /// Waits for the write in progress, and refuses any more.
    pub async fn close(&self) {
        *self.newest.lock().await = Newest::Closed;
    }
}
