//! The calls that read, write and seek, and what becomes of standard output and standard error.

use super::{
    Process,
    descriptors::{APPEND, DescriptorKind, file_type, listing_bytes},
    functions::WasiCall,
    memory::GuestSlice,
    rights,
};
use crate::{
    Errno, Halt, Result, WasiHost,
    fs::{FsNodeId, STEP_BYTES},
};

/// A line that is longer than this is logged in pieces.
const MAX_LINE_BYTES: usize = 16 << 10;

impl<H: WasiHost> WasiCall<'_, H> {
    pub(super) async fn fd_read(
        &mut self,
        fd: u32,
        vectors: u32,
        count: u32,
        done: u32,
    ) -> Result<()> {
        let it = self.process.descriptors.with_rights(fd, rights::READ)?;
        if let DescriptorKind::Input { is_withheld: true } = it.target {
            return Err(Halt::WantsInput.into());
        }
        let position = it.position;
        let len = self.read(fd, position, (vectors, count)).await?;
        self.process.descriptors.get(fd)?.position += u64::from(len);
        Ok(self.memory.put_u32(done, len)?)
    }

    pub(super) async fn fd_pread(
        &mut self,
        fd: u32,
        vectors: u32,
        count: u32,
        offset: u64,
        done: u32,
    ) -> Result<()> {
        self.process.descriptors.seekable(fd, rights::READ)?;
        let len = self.read(fd, offset, (vectors, count)).await?;
        Ok(self.memory.put_u32(done, len)?)
    }

    async fn read(&mut self, fd: u32, offset: u64, vectors: GuestSlice) -> Result<u32> {
        let it = self.process.descriptors.get(fd)?;
        if let DescriptorKind::Device(device) = it.target {
            return self.read_device(device, vectors);
        }
        let spans = self.memory.vectors(vectors.0, vectors.1)?;
        let node = it.node;
        let mut done = 0u32;
        for span in spans {
            self.checkpoint_if_long(done).await?;
            let offset = offset.saturating_add(done.into());
            let buffer = self.memory.bytes_mut(span)?;
            let len = self.process.fs.read(self.host, node, offset, buffer).await? as u32;
            done += len;
            if len < span.1 {
                break;
            }
        }
        Ok(done)
    }

    pub(super) async fn fd_write(
        &mut self,
        fd: u32,
        vectors: u32,
        count: u32,
        done: u32,
    ) -> Result<()> {
        let it = self.process.descriptors.with_rights(fd, rights::WRITE)?;
        let node = it.node;
        let is_stream = it.is_stream();
        let position = if is_stream || it.flags & APPEND != 0 {
            self.process.fs.size(self.host, node)?
        } else {
            it.position
        };
        let len = if is_stream && self.process.prints_to_log {
            self.print(node, (vectors, count)).await?
        } else {
            self.write(fd, position, (vectors, count)).await?
        };
        self.process.descriptors.get(fd)?.position = position + u64::from(len);
        Ok(self.memory.put_u32(done, len)?)
    }

    pub(super) async fn fd_pwrite(
        &mut self,
        fd: u32,
        vectors: u32,
        count: u32,
        offset: u64,
        done: u32,
    ) -> Result<()> {
        self.process.descriptors.seekable(fd, rights::WRITE)?;
        let len = self.write(fd, offset, (vectors, count)).await?;
        Ok(self.memory.put_u32(done, len)?)
    }

    async fn write(&mut self, fd: u32, offset: u64, vectors: GuestSlice) -> Result<u32> {
        let it = self.process.descriptors.get(fd)?;
        let (node, is_dropped) = (it.node, matches!(it.target, DescriptorKind::Device(_)));
        let mut done = 0u32;
        for span in self.memory.vectors(vectors.0, vectors.1)? {
            self.checkpoint_if_long(done).await?;
            let offset = offset.saturating_add(done.into());
            let bytes = self.memory.bytes(span)?;
            if !is_dropped {
                self.process.fs.write(self.host, node, offset, bytes).await?;
                if let Some(stream) = self.process.streams.iter().position(|&it| it == node) {
                    self.host.printed(stream, offset, bytes);
                }
            }
            done += span.1;
        }
        Ok(done)
    }

    async fn checkpoint_if_long(&mut self, done_bytes: u32) -> Result<(), Halt> {
        if done_bytes as usize >= STEP_BYTES { self.host.checkpoint().await } else { Ok(()) }
    }

    /// Logs each line that has ended, and keeps the rest in the stream's file.
    async fn print(&mut self, stream: FsNodeId, vectors: GuestSlice) -> Result<u32> {
        let mut done = 0;
        for span in self.memory.vectors(vectors.0, vectors.1)? {
            let pieces = self.memory.bytes(span)?.chunks(MAX_LINE_BYTES);
            for piece in pieces.flat_map(|piece| piece.split_inclusive(|&byte| byte == b'\n')) {
                let end = self.process.fs.size(self.host, stream)?;
                self.process.fs.write(self.host, stream, end, piece).await?;
                if piece.ends_with(b"\n") || end as usize + piece.len() >= MAX_LINE_BYTES {
                    self.process.log_line(self.host, stream, Cut::BetweenCharacters).await?;
                    self.host.checkpoint().await?;
                } else {
                    self.process.show_unfinished(self.host, stream, end as usize, piece);
                }
            }
            done += span.1;
        }
        Ok(done)
    }

    pub(super) async fn fd_seek(
        &mut self,
        fd: u32,
        offset: u64,
        whence: u32,
        position: u32,
    ) -> Result<()> {
        let it = self.process.descriptors.seekable(fd, 0)?;
        let from = match whence {
            0 => 0,
            1 => it.position,
            2 => self.process.fs.size(self.host, it.node)?,
            _ => return Err(Errno::Inval.into()),
        };
        let to = from.checked_add_signed(offset as i64).filter(|&to| i64::try_from(to).is_ok());
        it.position = to.ok_or(Errno::Inval)?;
        Ok(self.memory.put_words(position, &[it.position])?)
    }

    pub(super) async fn fd_tell(&mut self, fd: u32, position: u32) -> Result<()> {
        self.fd_seek(fd, 0, 1, position).await
    }

    pub(super) async fn fd_filestat_set_size(&mut self, fd: u32, size: u64) -> Result<()> {
        let node = self.resizable(fd)?;
        self.process.fs.resize(self.host, node, size).await
    }

    pub(super) async fn fd_allocate(&mut self, fd: u32, offset: u64, len: u64) -> Result<()> {
        let node = self.resizable(fd)?;
        match offset.saturating_add(len) {
            end if end > self.process.fs.size(self.host, node)? => {
                self.process.fs.resize(self.host, node, end).await
            }
            _ => Ok(()),
        }
    }

    fn resizable(&mut self, fd: u32) -> Result<FsNodeId, Errno> {
        let it = self.process.descriptors.seekable(fd, rights::WRITE)?;
        matches!(it.target, DescriptorKind::File).then_some(it.node).ok_or(Errno::Inval)
    }

    pub(super) async fn fd_readdir(
        &mut self,
        fd: u32,
        buffer: u32,
        len: u32,
        cookie: u64,
        done: u32,
    ) -> Result<()> {
        let Process { descriptors, fs, .. } = self.process;
        let it = descriptors.get(fd)?;
        let DescriptorKind::Folder { listing, .. } = &mut it.target else {
            return Err(Errno::Notdir.into());
        };
        let mut room = self.memory.bytes_mut((buffer, len))?;
        if cookie == 0 || listing.is_empty() {
            let new = fs.list(self.host, it.node).await?;
            fs.account.release(listing_bytes(listing));
            fs.account.charge(self.host, listing_bytes(&new))?;
            *listing = new;
        }
        // The last entry is cut short, which tells the guest to ask again.
        for (index, entry) in listing.iter().enumerate().skip(cookie as usize) {
            let len_and_type = entry.name.len() as u64 | file_type(Some(entry.kind)) << 32;
            let header = [index as u64 + 1, entry.inode, len_and_type].map(u64::to_le_bytes);
            for bytes in [header.as_flattened(), entry.name.as_bytes()] {
                _ = std::io::Write::write(&mut room, bytes);
            }
            if room.is_empty() {
                break;
            }
        }
        let used = len - room.len() as u32;
        Ok(self.memory.put_u32(done, used)?)
    }
}

/// How much of a stream's file to log.
#[derive(PartialEq)]
enum Cut {
    /// More may follow, so a character that has only begun stays in the file.
    BetweenCharacters,
    AtTheEnd,
}

/// How many bytes at the end of `text` are the start of a character.
fn unfinished_bytes(text: &[u8]) -> usize {
    let tail = text.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
    if str::from_utf8(tail).is_err_and(|error| error.error_len().is_none()) {
        tail.len()
    } else {
        0
    }
}

impl Process {
    /// Logs whatever has been printed without a newline after it.
    pub async fn flush(&mut self, host: &mut impl WasiHost) -> Result<()> {
        for stream in self.streams {
            if self.fs.size(host, stream)? > 0 {
                self.log_line(host, stream, Cut::AtTheEnd).await?;
            }
        }
        Ok(())
    }

    fn show_unfinished(&self, host: &mut impl WasiHost, stream: FsNodeId, at: usize, text: &[u8]) {
        host.unfinished_line(usize::from(stream == self.streams[1]), at, text);
    }

    async fn log_line(
        &mut self,
        host: &mut impl WasiHost,
        stream: FsNodeId,
        cut: Cut,
    ) -> Result<()> {
        let mut line = vec![0; self.fs.size(host, stream)? as usize];
        self.fs.read(host, stream, 0, &mut line).await?;
        self.fs.resize(host, stream, 0).await?;
        self.show_unfinished(host, stream, 0, &[]);
        if cut == Cut::BetweenCharacters {
            let unfinished = line.split_off(line.len() - unfinished_bytes(&line));
            self.fs.write(host, stream, 0, &unfinished).await?;
            self.show_unfinished(host, stream, 0, &unfinished);
        }
        let line = line.strip_suffix(b"\n").unwrap_or(&line);
        Ok(host.log(String::from_utf8_lossy(line).into()).await?)
    }

    /// The last `len_bytes` of standard output and of standard error, for a command that has failed.
    pub async fn stream_tails(
        &mut self,
        host: &mut impl WasiHost,
        len_bytes: usize,
    ) -> Result<[Vec<u8>; 2]> {
        let mut tails = [Vec::new(), Vec::new()];
        for (tail, stream) in tails.iter_mut().zip(self.streams) {
            let size = self.fs.size(host, stream)?;
            let start = size.saturating_sub(len_bytes as u64);
            tail.resize((size - start) as usize, 0);
            self.fs.read(host, stream, start, tail).await?;
        }
        Ok(tails)
    }

    /// Adds to standard error, as a shell does when a program crashes.
    pub async fn print_error(&mut self, host: &mut impl WasiHost, text: &str) -> Result<()> {
        let end = self.fs.size(host, self.streams[1])?;
        self.fs.write(host, self.streams[1], end, text.as_bytes()).await
    }
}
