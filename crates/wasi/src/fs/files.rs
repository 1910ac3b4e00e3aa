//! Reading and writing files' bytes. A stored file is copied into memory when it is first changed.

use super::{FileData, FileSystem, FsNodeId, NodeData, Pages, STEP_BYTES};
use crate::{Errno, Halt, ObjectId, Result, WasiHost};

/// Offsets are signed in POSIX.
const MAX_FILE_BYTES: u64 = i64::MAX as u64;

impl FileSystem {
    /// The size that `stat` gives. A folder's is a constant, so that it depends on nothing inside.
    pub(crate) fn size(&self, host: &mut impl WasiHost, id: FsNodeId) -> Result<u64, Halt> {
        Ok(match &self[id].body {
            NodeData::File { content: FileData::Stored(blob), .. } => host.length(*blob)?,
            NodeData::File { content: FileData::Written(pages), .. } => pages.len(),
            NodeData::Folder(_) => 0,
            NodeData::Symlink(target) => target.len() as u64,
        })
    }

    /// Fills `buffer` unless the file ends first, and says how much was read.
    pub(crate) async fn read(
        &self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<usize> {
        let NodeData::File { content, .. } = &self[id].body else {
            return Err(Errno::Isdir.into());
        };
        let mut done = 0;
        for step in buffer.chunks_mut(STEP_BYTES) {
            if done > 0 {
                host.checkpoint().await?;
            }
            let offset = offset.saturating_add(done as u64);
            let len = match content {
                FileData::Stored(blob) => read_stored(host, *blob, offset, step).await?,
                FileData::Written(pages) => pages.read(offset, step),
            };
            done += len;
            if len < step.len() {
                break;
            }
        }
        Ok(done)
    }

    pub(crate) async fn write(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        offset: u64,
        bytes: &[u8],
    ) -> Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let end = offset.saturating_add(bytes.len() as u64);
        let len_bytes = self.size(host, id)?.max(end);
        self.resize(host, id, len_bytes).await?;
        for (index, step) in bytes.chunks(STEP_BYTES).enumerate() {
            if index > 0 {
                host.checkpoint().await?;
            }
            self.pages(id)?.overwrite(offset + (index * STEP_BYTES) as u64, step);
        }
        Ok(())
    }

    /// Truncates a file or extends it with zeros. Holes take memory like any other bytes. Otherwise
    /// a guest could leave a terabyte of zeros to be stored.
    pub(crate) async fn resize(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        len_bytes: u64,
    ) -> Result<()> {
        if len_bytes > MAX_FILE_BYTES {
            return Err(Errno::Fbig.into());
        }
        let NodeData::File { content, .. } = &mut self[id].body else {
            return Err(Errno::Isdir.into());
        };
        let stored = match *content {
            FileData::Stored(blob) => {
                *content = FileData::Written(Pages::default());
                Some(blob)
            }
            FileData::Written(_) => None,
        };
        self[id].is_written = true;
        self.touch(host, id);
        let mut at = self.pages(id)?.len();
        if len_bytes <= at {
            self.account.release(at - len_bytes);
            self.pages(id)?.resize(len_bytes);
            return Ok(());
        }
        self.account.charge(host, len_bytes - at)?;
        loop {
            let end = len_bytes.min(at + STEP_BYTES as u64);
            self.pages(id)?.resize(end);
            if let Some(blob) = stored {
                for piece in host.read(blob, at..end).await? {
                    self.pages(id)?.overwrite(at, &piece);
                    at += piece.len() as u64;
                }
            }
            if end == len_bytes {
                return Ok(());
            }
            at = end;
            host.checkpoint().await?;
        }
    }

    fn pages(&mut self, id: FsNodeId) -> Result<&mut Pages, Errno> {
        match &mut self[id].body {
            NodeData::File { content: FileData::Written(pages), .. } => Ok(pages),
            _ => Err(Errno::Inval),
        }
    }
}

async fn read_stored(
    host: &mut impl WasiHost,
    blob: ObjectId,
    offset: u64,
    buffer: &mut [u8],
) -> Result<usize, Halt> {
    let mut done = 0;
    for piece in host.read(blob, offset..offset.saturating_add(buffer.len() as u64)).await? {
        buffer[done..][..piece.len()].copy_from_slice(&piece);
        done += piece.len();
    }
    Ok(done)
}
