//! Expands the three forms in which a PAX archive holds a file with holes. The `tar` crate knows
//! only the older GNU form, and gives these as their pieces run together.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek, SeekFrom},
};

use super::{records::BLOCK_BYTES, stream::Budget};

/// This bounds the memory that a map takes.
const MAX_MAP_BYTES: u64 = 16 << 20;

/// What an entry's `GNU.sparse` records say.
#[derive(Default)]
pub(super) struct Sparse {
    /// The file's path, if the entry has a made-up one.
    pub(super) name: Option<Vec<u8>>,
    size_bytes: Option<u64>,
    /// The offset and then the length of each piece.
    map: Vec<u64>,
    is_map_in_data: bool,
}

impl Sparse {
    pub(super) fn of(records: &[(&[u8], &[u8])]) -> io::Result<Option<Self>> {
        let mut sparse = None::<Self>;
        for &(key, value) in records {
            let Some(key) = key.strip_prefix(b"GNU.sparse.") else { continue };
            let sparse = sparse.get_or_insert_default();
            match (key, value) {
                (b"name", name) => sparse.name = Some(name.into()),
                (b"size" | b"realsize", size) => sparse.size_bytes = Some(number(size)?),
                (b"major", b"1") => sparse.is_map_in_data = true,
                (b"major" | b"minor", b"0" | b"1") | (b"numblocks", _) | (b"map", b"") => {}
                (b"offset" | b"numbytes" | b"map", list) => {
                    for text in list.split(|&it| it == b',') {
                        sparse.map.push(number(text)?);
                    }
                }
                _ => return Err(malformed()),
            }
        }
        Ok(sparse)
    }

    /// Holes are charged too, since whatever stores the image reads them.
    pub(super) fn expand(self, data: impl Read, mut to: &File, budget: &Budget) -> io::Result<()> {
        let (mut data, size_bytes) = (BufReader::new(data), self.size_bytes.ok_or_else(malformed)?);
        budget.spend_bytes(size_bytes)?;
        let map = if self.is_map_in_data { read_map(&mut data, budget)? } else { self.map };
        let ((pieces, []), mut end) = (map.as_chunks(), 0) else { return Err(malformed()) };
        for &[offset, len] in pieces {
            if offset < end || offset.saturating_add(len) > size_bytes {
                return Err(malformed());
            }
            end = to.seek(SeekFrom::Start(offset))? + len;
            if io::copy(&mut (&mut data).take(len), &mut to)? < len {
                return Err(malformed());
            }
        }
        if data.fill_buf()?.is_empty() { to.set_len(size_bytes) } else { Err(malformed()) }
    }
}

/// Reads a count of pieces and then their numbers, one to a line, up to the end of a block.
fn read_map(data: &mut impl BufRead, budget: &Budget) -> io::Result<Vec<u64>> {
    let mut data = data.take(MAX_MAP_BYTES);
    let mut lines = (&mut data).split(b'\n');
    let mut next = || number(&lines.next().ok_or_else(malformed)??);
    let map = (0..next()?.saturating_mul(2)).map(|_| next()).collect::<io::Result<_>>()?;
    data.read_exact(&mut vec![0; data.limit() as usize % BLOCK_BYTES])?;
    budget.spend_bytes(MAX_MAP_BYTES - data.limit()).map(|()| map)
}

fn number(text: &[u8]) -> io::Result<u64> {
    str::from_utf8(text).ok().and_then(|it| it.parse().ok()).ok_or_else(malformed)
}

fn malformed() -> io::Error {
    io::Error::other("a sparse file's map of holes is malformed, or of an unknown version")
}
