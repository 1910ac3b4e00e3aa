//! The snapshot's file: a header with the state's length and checksum, then the state.

use std::{
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::{Files, LoadError, damaged, decode_header, encode_header};
use crate::{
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

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    pub async fn read(&self) -> io::Result<Option<Image>> {
        Image::read(&self.files, self.owner).await.map_err(io::Error::other)
    }

    /// Makes `image` durable, unless a later one has overtaken it.
    pub async fn save(&self, image: &Image) -> io::Result<()> {
        let Newest::Covers(covered) = &mut *self.newest.lock().await else {
            return Err(io::Error::other("the replica has stopped"));
        };
        if image.meta.last_log_id > *covered {
            let header = encode_header(&Header {
                owner: self.owner,
                meta: image.meta.clone(),
                due: image.due,
                state_bytes: image.state.len() as u64,
                checksum: checksum(&image.state).await,
            })?;
            let parts = vec![header, image.state.clone()];
            self.files.disk.replace(&self.files.snapshot_name(), parts).await?;
            *covered = image.meta.last_log_id;
            self.size_bytes.store(image.state.len() as u64, Relaxed);
        }
        Ok(())
    }

    /// Waits for the write in progress, and refuses any more.
    pub async fn close(&self) {
        *self.newest.lock().await = Newest::Closed;
    }
}
