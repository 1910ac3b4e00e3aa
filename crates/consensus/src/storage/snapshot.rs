//! The snapshot's file: a header with the state's length and checksum, then the state.

use std::{
    io::{self, Write},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::{Files, LoadError, damaged, decode_header, encode_header};
use crate::{
    Source,
    config::BATCH_BYTES,
    raft::{LogId, Place, ReplicaId, SnapshotMeta},
};

/// A state machine as of one entry.
#[derive(Clone)]
pub(crate) struct Image {
    pub meta: SnapshotMeta,
    /// The batch that is due next.
    pub due: Place,
    pub state: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Header {
    owner: ReplicaId,
    meta: SnapshotMeta,
    due: Place,
    state_bytes: u64,
    checksum: u32,
}

/// Yields as it goes, since the thread that runs it also keeps leases.
async fn checksum(state: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for piece in state.chunks(BATCH_BYTES) {
        hasher.update(piece);
        tokio::task::yield_now().await;
    }
    hasher.finalize()
}

/// Measures what is written to it.
#[derive(Default)]
struct Gauge {
    hasher: crc32fast::Hasher,
    size_bytes: u64,
}

impl Write for Gauge {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        self.size_bytes += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Image {
    /// The snapshot of the replica `owner`, if it has one.
    pub(super) async fn read(files: &Files, owner: ReplicaId) -> Result<Option<Self>, LoadError> {
        let Some(file) = files.disk.read(&files.snapshot_name()).await? else { return Ok(None) };
        let (header, start) = decode_header::<Header>(&file)?;
        if header.owner != owner {
            return Ok(None);
        }
        let state = file.slice(start..);
        if state.len() as u64 != header.state_bytes || checksum(&state).await != header.checksum {
            return Err(damaged("the snapshot fails its checksum"));
        }
        Ok(Some(Self { meta: header.meta, due: header.due, state }))
    }
}

/// A running replica's newest snapshot.
pub(crate) struct Snapshots {
    files: Files,
    owner: ReplicaId,
    newest: Mutex<Newest>,
    size_bytes: AtomicU64,
}

enum Newest {
    Covers(Option<LogId>),
    Closed,
}

impl Snapshots {
    pub fn new(files: Files, owner: ReplicaId) -> Self {
        Self { files, owner, newest: Mutex::new(Newest::Covers(None)), size_bytes: 0.into() }
    }

    /// How much the log should grow before the next: three to four quarters of this one's size, so
    /// that a snapshot costs about what the log that it replaces did. It differs between replicas,
    /// so that a quorum of them are seldom busy with one at once.
    pub fn next_after_bytes(&self) -> u64 {
        self.size_bytes.load(Relaxed) / 64 * (64 - self.owner % 17)
    }

    pub async fn read(&self) -> io::Result<Option<Image>> {
        Image::read(&self.files, self.owner).await.map_err(io::Error::other)
    }

    pub async fn save(&self, image: &Image) -> io::Result<()> {
        self.save_from(image.meta.clone(), image.due, image.state.clone().into()).await
    }

    /// Makes a snapshot durable, unless a later one has overtaken it.
    pub async fn save_from(&self, meta: SnapshotMeta, due: Place, state: Source) -> io::Result<()> {
        let Newest::Covers(covered) = &mut *self.newest.lock().await else {
            return Err(io::Error::other("the replica has stopped"));
        };
        let (owner, covers) = (self.owner, meta.last_log_id);
        if covers > *covered {
            let file = Source::new(move |out| {
                let mut gauge = Gauge::default();
                state.write_to(&mut gauge)?;
                let (state_bytes, checksum) = (gauge.size_bytes, gauge.hasher.finalize());
                let header = Header { owner, meta: meta.clone(), due, state_bytes, checksum };
                out.write_all(&encode_header(&header)?)?;
                state.write_to(out)
            });
            let new = self.files.disk.replace(&self.files.snapshot_name(), file).await?;
            *covered = covers;
            self.size_bytes.store(new.length_bytes, Relaxed);
        }
        Ok(())
    }

    /// Waits for the write in progress, and refuses any more.
    pub async fn close(&self) {
        *self.newest.lock().await = Newest::Closed;
    }
}
