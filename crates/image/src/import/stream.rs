//! Reads compressed tar streams, with bounds on all that they can make this process do.

use std::{
    cell::{Cell, RefCell},
    io::{self, BufRead, BufReader, Read, Write},
};

use flate2::bufread::MultiGzDecoder;
use ruzstd::decoding::{FrameDecoder, StreamingDecoder};
use sha2::{Digest, Sha256};

use super::{ImportError, ImportLimits, records::Description};

/// The `tar` crate holds an entry's long names and other extensions in memory, however large.
const MAX_HEADER_BYTES: u64 = 1 << 20;
const BUFFER_BYTES: usize = 256 << 10;

/// What is left of the limits.
pub(super) struct Budget {
    bytes: Cell<u64>,
    names: Cell<u64>,
}

impl Budget {
    pub(super) fn new(limits: ImportLimits) -> Self {
        Self { bytes: limits.bytes.into(), names: limits.names.into() }
    }

    /// A long text counts as several names, so that these bound memory.
    pub(super) fn spend_name(&self, len_bytes: usize) -> io::Result<()> {
        spend(&self.names, 1 + len_bytes as u64 / 128, "it has too many names")
    }

    pub(super) fn spend_bytes(&self, count: u64) -> io::Result<()> {
        spend(&self.bytes, count, "it is too large")
    }

    pub(super) fn copy(&self, from: &mut impl Read, to: &mut impl Write) -> io::Result<()> {
        let mut from = from.take(self.bytes.get().saturating_add(1));
        self.spend_bytes(io::copy(&mut from, to)?)
    }
}

fn spend(left: &Cell<u64>, count: u64, why: &str) -> io::Result<()> {
    left.set(left.get().checked_sub(count).ok_or_else(|| io::Error::other(why))?);
    Ok(())
}

/// Visits a tar stream's entries. What `visit` leaves unread of each is charged and skipped.
pub(super) fn for_each_entry<R: Read>(
    stream: R,
    budget: &Budget,
    mut visit: impl FnMut(&mut tar::Entry<Allowed<R>>, Description) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    let (allowance, headers) = (Cell::new(MAX_HEADER_BYTES), RefCell::new(Some(Vec::new())));
    for entry in
        tar::Archive::new(Allowed { stream, allowance: &allowance, headers: &headers }).entries()?
    {
        let mut entry = entry?;
        budget.spend_bytes(MAX_HEADER_BYTES - allowance.replace(u64::MAX))?;
        let read = headers.take().unwrap_or_default();
        let description = Description::of(&entry, &read)?;
        visit(&mut entry, description)?;
        budget.copy(&mut entry, &mut io::sink())?;
        allowance.set(MAX_HEADER_BYTES);
        headers.replace(Some(Vec::new()));
    }
    Ok(())
}

/// A stream that fails once its allowance has been read.
pub(super) struct Allowed<'a, R> {
    stream: R,
    allowance: &'a Cell<u64>,
    /// What has been read, while an entry's headers are being read.
    headers: &'a RefCell<Option<Vec<u8>>>,
}

impl<R: Read> Read for Allowed<'_, R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let len = self.stream.read(into)?;
        self.headers.borrow_mut().iter_mut().for_each(|it| it.extend(&into[..len]));
        spend(self.allowance, len as u64, "an entry's header is too large").map(|()| len)
    }
}

pub(super) fn is_compressed(start: &[u8]) -> bool {
    is_gzip(start) || is_zstd(start)
}

fn is_gzip(start: &[u8]) -> bool {
    start.starts_with(&[0x1f, 0x8b])
}

fn is_zstd(start: &[u8]) -> bool {
    matches!(start, [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..])
}

/// The format is told by the first bytes, since `docker save` does not name it.
pub(super) fn decompressed<'a>(stream: impl Read + 'a) -> io::Result<Box<dyn Read + 'a>> {
    let mut stream = BufReader::with_capacity(BUFFER_BYTES, stream);
    Ok(match stream.fill_buf()? {
        start if is_gzip(start) => {
            Box::new(BufReader::with_capacity(BUFFER_BYTES, MultiGzDecoder::new(stream)))
        }
        start if is_zstd(start) => Box::new(ZstdFrames { stream: Some(stream), frame: None }),
        _ => Box::new(stream),
    })
}

/// `ruzstd` reads only one frame, and a layer that can be fetched in parts has many.
struct ZstdFrames<R: Read> {
    /// The stream is here between frames, and in the decoder during one.
    stream: Option<R>,
    frame: Option<StreamingDecoder<R, FrameDecoder>>,
}

impl<R: BufRead> Read for ZstdFrames<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        loop {
            if let Some(frame) = &mut self.frame {
                match frame.read(into)? {
                    0 if !into.is_empty() => {
                        self.stream = self.frame.take().map(|it| it.into_inner())
                    }
                    len => return Ok(len),
                }
            }
            let Some(mut stream) = self.stream.take() else { return Ok(0) };
            if stream.fill_buf()?.is_empty() {
                return Ok(0);
            }
            let mut header = [0; 8];
            // This is a frame of other data, with its length.
            if matches!(stream.fill_buf()?, [0x50..=0x5f, ..]) {
                stream.read_exact(&mut header)?;
                let len = u64::from_le_bytes(header) >> 32;
                io::copy(&mut (&mut stream).take(len), &mut io::sink())?;
                self.stream = Some(stream);
            } else {
                self.frame = Some(StreamingDecoder::new(stream).map_err(io::Error::other)?);
            }
        }
    }
}

/// A stream that hashes what is read from it.
pub(super) struct Hashed<R>(R, Sha256);

impl<R> Hashed<R> {
    pub(super) fn new(stream: R) -> Self {
        Self(stream, Sha256::new())
    }

    pub(super) fn digest(self) -> String {
        format!("sha256:{}", hex::encode(self.1.finalize()))
    }
}

impl<R: Read> Read for Hashed<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(into).inspect(|&len| self.1.update(&into[..len]))
    }
}
