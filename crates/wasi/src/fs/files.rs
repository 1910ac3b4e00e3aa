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
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<usize> {
        self.note_taken(id);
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
        if offset.saturating_add(bytes.len() as u64) > MAX_FILE_BYTES {
            return Err(Errno::Fbig.into());
        }
        self.make_writable(host, id, MAX_FILE_BYTES).await?;
        for (index, step) in bytes.chunks(STEP_BYTES).enumerate() {
            if index > 0 {
                host.checkpoint().await?;
            }
            self.write_step(host, id, offset + (index * STEP_BYTES) as u64, step)?;
        }
        Ok(())
    }

    /// Truncates a file, or extends it with a hole. That takes no memory, but counts against the
    /// task's limit on writes if it is stored.
    pub(crate) async fn resize(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        len_bytes: u64,
    ) -> Result<()> {
        if len_bytes > MAX_FILE_BYTES {
            return Err(Errno::Fbig.into());
        }
        self.make_writable(host, id, len_bytes).await?;
        let pages = self.pages(id)?;
        let before_bytes = pages.size_bytes();
        pages.resize(len_bytes);
        let freed_bytes = before_bytes - pages.size_bytes();
        self.account.release(freed_bytes);
        Ok(())
    }

    /// Marks a file as changed now. If it is a stored one, this copies up to `kept_bytes` of it.
    async fn make_writable(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        kept_bytes: u64,
    ) -> Result<()> {
        let NodeData::File { content, .. } = &mut self[id].body else {
            return Err(Errno::Isdir.into());
        };
        if let FileData::Stored(blob) = *content {
            *content = FileData::Written(Pages::default());
            let len_bytes = if kept_bytes == 0 { 0 } else { host.length(blob)?.min(kept_bytes) };
            for start in (0..len_bytes).step_by(STEP_BYTES) {
                for piece in
                    host.read(blob, start..len_bytes.min(start + STEP_BYTES as u64)).await?
                {
                    let end = self.pages(id)?.len();
                    self.write_step(host, id, end, &piece)?;
                }
                host.checkpoint().await?;
            }
        }
        self[id].is_written = true;
        self.touch(host, id);
        Ok(())
    }

    fn write_step(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        offset: u64,
        bytes: &[u8],
    ) -> Result<()> {
        let growth_bytes = self.pages(id)?.growth_bytes(offset, bytes.len());
        self.account.charge(host, growth_bytes)?;
        self.pages(id)?.write(offset, bytes);
        Ok(())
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
