//! Checksummed frames: a mark, the payload's length, its checksum, and a checksum of those.
//!
//! The last checksum also covers the frame's offset and the file's salt, so that no bytes inside a
//! payload, and none left over from another file, can pass for a frame.

use std::io;

use bytes::Bytes;

const MARK: [u8; 4] = *b"KILN";
pub(super) const HEAD_BYTES: usize = 16;

fn head(salt: u64, offset: usize, length: u32, checksum: u32) -> [u8; HEAD_BYTES] {
    let mut head = [0; HEAD_BYTES];
    head[..4].copy_from_slice(&MARK);
    head[4..8].copy_from_slice(&length.to_le_bytes());
    head[8..12].copy_from_slice(&checksum.to_le_bytes());
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&salt.to_le_bytes());
    hasher.update(&(offset as u64).to_le_bytes());
    hasher.update(&head[..12]);
    head[12..].copy_from_slice(&hasher.finalize().to_le_bytes());
    head
}

/// The frame that holds `payload` at `offset`.
pub(super) fn encode(salt: u64, offset: usize, payload: &[u8]) -> io::Result<Bytes> {
    let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
    Ok([&head(salt, offset, length, crc32fast::hash(payload)), payload].concat().into())
}

/// Says that a file ends at `offset`. It is as long as an empty frame, but is never taken for one.
pub(super) fn end_mark(salt: u64, offset: usize) -> [u8; HEAD_BYTES] {
    head(salt, offset, 0, 0).map(|byte| !byte)
}

/// The length and checksum in the head at `offset`, if there is a sound one.
fn decode_head(salt: u64, offset: usize, file: &[u8]) -> Option<(usize, u32)> {
    let found = file.get(offset..)?.first_chunk::<HEAD_BYTES>()?;
    let word = |at: usize| u32::from_le_bytes([0, 1, 2, 3].map(|byte| found[at + byte]));
    let sound = found[..4] == MARK && *found == head(salt, offset, word(4), word(8));
    sound.then(|| (word(4) as usize, word(8)))
}

/// The payload of the frame at `offset` and where the frame ends, if it is sound.
pub(super) fn decode(salt: u64, offset: usize, file: &[u8]) -> Option<(&[u8], usize)> {
    let (length, checksum) = decode_head(salt, offset, file)?;
    let end = offset + HEAD_BYTES + length;
    let payload = file.get(offset + HEAD_BYTES..end)?;
    (crc32fast::hash(payload) == checksum).then_some((payload, end))
}

/// Whether a frame starts anywhere past `offset`.
pub(super) fn any_after(salt: u64, offset: usize, file: &[u8]) -> bool {
    (offset + 1..file.len()).any(|later| decode_head(salt, later, file).is_some())
}
