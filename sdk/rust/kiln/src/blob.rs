//! Blobs: reading them by range or as a stream, and writing them.

use std::{
    io::{self, BufRead, Read, Seek, SeekFrom, Write},
    ops::{Bound, Range, RangeBounds},
};

use crate::{
    Error, Result, overlap, payload,
    sys::{self, TRANSFER_BYTES},
};

/// Stored bytes that never change. Two blobs are equal if their bytes are.
#[derive(Clone, Copy)]
pub struct Blob {
    id: sys::ObjectId,
}

payload::object!(Blob);

impl Blob {
    /// Stores `bytes`. Needs `write`.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let mut writer = BlobWriter::new()?;
        writer.send(bytes)?;
        writer.finish()
    }

    /// Its length in bytes.
    pub fn len(&self) -> u64 {
        sys::length(self.id, u64::MAX)
    }

    /// Whether it has no bytes.
    pub fn is_empty(&self) -> bool {
        sys::length(self.id, 1) == 0
    }

    /// All its bytes. Needs `read`.
    pub async fn bytes(&self) -> Result<Vec<u8>> {
        self.read(..).await
    }

    /// The bytes in `range`, which is cut off at the blob's end. Needs `read`.
    pub async fn read(&self, range: impl RangeBounds<u64>) -> Result<Vec<u8>> {
        let range = self.clamp(range);
        overlap::yield_before_read(|| self.prefetch(range.clone())).await;
        let len_bytes = usize::try_from(range.end - range.start)?;
        let mut bytes = Vec::new();
        self.prefetch_if_long(&range);
        for start in range.clone().step_by(TRANSFER_BYTES) {
            for piece in self.pieces(start..range.end.min(start + TRANSFER_BYTES as u64))? {
                if piece.len() == len_bytes {
                    return Ok(piece);
                }
                bytes.reserve_exact(len_bytes - bytes.len());
                bytes.extend_from_slice(&piece);
            }
        }
        Ok(bytes)
    }

    /// Streams the whole blob. Needs `read`.
    pub fn reader(&self) -> BlobReader {
        self.range_reader(..)
    }

    /// Streams `range` as if it were a whole file, and fetches nothing outside it. A range that has
    /// an end is expected to be read to that end, unless the reader seeks. Needs `read`.
    pub fn range_reader(&self, range: impl RangeBounds<u64>) -> BlobReader {
        let will_read_all = range.end_bound() != Bound::Unbounded;
        // To ask where the blob ends would make the task depend on that, wherever it stops reading.
        let range = if will_read_all { self.clamp(range) } else { bounds(range) };
        self.reader_of(range, will_read_all)
    }

    fn reader_of(&self, range: Range<u64>, will_read_all: bool) -> BlobReader {
        BlobReader {
            blob: *self,
            position: range.start,
            range,
            piece: io::Cursor::default(),
            pieces: Vec::new().into_iter(),
            window_bytes: BlobReader::FIRST_WINDOW_BYTES,
            hinted: 0..0,
            will_read_all,
        }
    }

    /// Says that `range` will be read soon, so that the node can start to fetch it. Needs `read`.
    pub fn prefetch(&self, range: impl RangeBounds<u64>) {
        let range = bounds(range);
        sys::prefetch(self.id, range.start, range.end);
    }

    fn prefetch_if_long(&self, range: &Range<u64>) {
        if range.end - range.start > TRANSFER_BYTES as u64 {
            self.prefetch(range.clone());
        }
    }

    fn pieces(&self, range: Range<u64>) -> Result<Vec<Vec<u8>>> {
        sys::read(self.id, range.start, range.end).map_err(Error::data)
    }

    /// Clamps `range` to the blob's end. It asks only whether the blob reaches the end of the
    /// range, and not for its whole length, so that a read near the start can be reused after the
    /// blob has grown.
    fn clamp(&self, range: impl RangeBounds<u64>) -> Range<u64> {
        let Range { start, end } = bounds(range);
        let end = sys::length(self.id, end);
        start.min(end)..end
    }
}

/// The range, which may run past the end of any blob.
pub(crate) fn bounds(range: impl RangeBounds<u64>) -> Range<u64> {
    let end = match range.end_bound() {
        Bound::Included(&last) => last.saturating_add(1),
        Bound::Excluded(&end) => end,
        Bound::Unbounded => u64::MAX,
    };
    let start = match range.start_bound() {
        Bound::Included(&start) => start,
        Bound::Excluded(&before) => before.saturating_add(1),
        Bound::Unbounded => 0,
    };
    start..end
}

/// Reads a blob like a file. [`BufRead::fill_buf`] lends its bytes without copying them again.
pub struct BlobReader {
    blob: Blob,
    /// It may run past the blob's end, until a read has met that.
    range: Range<u64>,
    /// Where in the blob the next byte comes from.
    position: u64,
    piece: io::Cursor<Vec<u8>>,
    pieces: std::vec::IntoIter<Vec<u8>>,
    /// How much to read at a time. It starts small, so that reading a header fetches little, and
    /// grows while reads are sequential.
    window_bytes: u64,
    /// The range from the start of the current sequential reads to the end of what has been
    /// prefetched for them.
    hinted: Range<u64>,
    will_read_all: bool,
}

impl BlobReader {
    const FIRST_WINDOW_BYTES: u64 = 128 << 10;
    /// The reader prefetches this many times as much as it has read, up to `MAX_HINT_BYTES`.
    const HINT_FACTOR: u64 = 8;
    const MAX_HINT_BYTES: u64 = 32 << 20;
    /// A range no longer than this is prefetched at once, since it is likely to be read whole.
    const SHORT_BYTES: u64 = 1 << 20;

    /// Sends prefetch hints. The node could guess that sequential reads will continue, but only the
    /// reader knows where they stop.
    fn hint_ahead(&mut self) {
        if self.window_bytes == Self::FIRST_WINDOW_BYTES {
            self.hinted = self.position..self.position;
        }
        let read_bytes = self.position - self.hinted.start;
        let ahead_bytes = match self.range.end - self.position {
            ..=Self::FIRST_WINDOW_BYTES if read_bytes == 0 => 0,
            _ if self.will_read_all => Self::MAX_HINT_BYTES,
            ..=Self::SHORT_BYTES => Self::SHORT_BYTES,
            _ => read_bytes.saturating_mul(Self::HINT_FACTOR).min(Self::MAX_HINT_BYTES),
        };
        let start = self.hinted.end.max(self.position);
        if start - self.position < ahead_bytes / 2 && start < self.range.end {
            self.hinted.end = self.range.end.min(self.position.saturating_add(ahead_bytes));
            self.blob.prefetch(start..self.hinted.end);
        }
    }

    fn refill(&mut self) -> Result<()> {
        if self.pieces.len() == 0 && self.position < self.range.end {
            // Freed first, so that the new pieces reuse its memory.
            self.piece = io::Cursor::default();
            self.hint_ahead();
            let end = self.range.end.min(self.position.saturating_add(self.window_bytes));
            let pieces = self.blob.pieces(self.position..end)?;
            let reached = self.position + pieces.iter().map(|it| it.len() as u64).sum::<u64>();
            if reached < end {
                self.range.end = reached;
            }
            self.pieces = pieces.into_iter();
            self.window_bytes = (self.window_bytes * 4).min(TRANSFER_BYTES as u64);
        }
        self.piece = io::Cursor::new(self.pieces.next().unwrap_or_default());
        Ok(())
    }
}

impl BufRead for BlobReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.piece.fill_buf()?.is_empty() {
            self.refill()?;
        }
        self.piece.fill_buf()
    }

    fn consume(&mut self, len_bytes: usize) {
        self.piece.consume(len_bytes);
        self.position += len_bytes as u64;
    }
}

impl Read for BlobReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len_bytes = self.fill_buf()?.read(buffer)?;
        self.consume(len_bytes);
        Ok(len_bytes)
    }
}

impl Seek for BlobReader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(offset) => self.range.start.checked_add(offset),
            SeekFrom::End(offset) => {
                let end = self.blob.clamp(self.range.clone()).end;
                end.max(self.range.start).checked_add_signed(offset)
            }
            SeekFrom::Current(offset) => self.position.checked_add_signed(offset),
        };
        let position = position.filter(|&position| position >= self.range.start);
        let position = position.ok_or(io::ErrorKind::InvalidInput)?;
        let piece_start = self.position - self.piece.position();
        match position.checked_sub(piece_start) {
            Some(offset) if offset <= self.piece.get_ref().len() as u64 => {
                self.piece.set_position(offset);
            }
            _ => *self = self.blob.reader_of(self.range.clone(), false),
        }
        self.position = position;
        Ok(position - self.range.start)
    }
}

/// Writes a blob of any size, a piece at a time. Dropping it discards the blob. Needs `write`.
pub struct BlobWriter {
    /// None once the host has closed the writer.
    id: Option<sys::WriterId>,
    buffer: Vec<u8>,
}

impl BlobWriter {
    const BUFFER_BYTES: usize = 64 << 10;

    /// Begins a blob. A task may have 16 open at once.
    pub fn new() -> Result<Self> {
        Ok(Self { id: Some(sys::create().map_err(Error::data)?), buffer: Vec::new() })
    }

    /// Ends the blob.
    pub fn finish(mut self) -> Result<Blob> {
        self.send_buffer()?;
        sys::finish(self.take_id()?).map(Blob::from_raw).map_err(Error::data)
    }

    fn take_id(&mut self) -> Result<sys::WriterId> {
        self.id.take().ok_or_else(|| Error::data("an earlier write to this blob failed".into()))
    }

    fn send(&mut self, bytes: &[u8]) -> Result<()> {
        for piece in bytes.chunks(TRANSFER_BYTES) {
            let id = self.take_id()?;
            sys::write(id, piece).map_err(Error::data)?;
            self.id = Some(id);
        }
        Ok(())
    }

    fn send_buffer(&mut self) -> Result<()> {
        let buffer = std::mem::take(&mut self.buffer);
        self.send(&buffer)?;
        self.buffer = buffer;
        self.buffer.clear();
        Ok(())
    }
}

impl Write for BlobWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() + bytes.len() >= Self::BUFFER_BYTES {
            self.send_buffer()?;
        }
        if bytes.len() < Self::BUFFER_BYTES {
            self.buffer.extend_from_slice(bytes)
        } else {
            self.send(bytes)?
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(self.send_buffer()?)
    }
}

impl Drop for BlobWriter {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            sys::discard(id);
        }
    }
}
