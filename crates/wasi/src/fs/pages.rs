//! The bytes of a written file. They are in pages, so that growing never copies a large file, and
//! a hole takes no memory.

use std::{collections::BTreeMap, ops::Range};

const PAGE_BYTES: usize = 256 << 10;
/// What each page after a file's first counts for besides its bytes. It bounds how many there can be,
/// since they are freed with no checkpoint.
const PAGE_OVERHEAD_BYTES: u64 = 2 << 10;
static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

/// A page reaches only as far as the last byte that was written in it. All else is zero.
#[derive(Default)]
pub(crate) struct Pages {
    by_index: BTreeMap<u64, Vec<u8>>,
    len_bytes: u64,
    size_bytes: u64,
}

/// A file's bytes, holes included, in pieces of at most 1 MiB.
pub struct Pieces<'a> {
    pages: &'a Pages,
    offset: u64,
}

impl Pages {
    pub(crate) fn len(&self) -> u64 {
        self.len_bytes
    }

    /// The memory that is charged for it.
    pub(super) fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub(crate) fn pieces(&self) -> Pieces<'_> {
        Pieces { pages: self, offset: 0 }
    }

    /// Cuts the file short, or extends it with a hole.
    pub(super) fn resize(&mut self, len_bytes: u64) {
        let (index, at) = locate(len_bytes);
        let cut = self.by_index.split_off(&(index + u64::from(at > 0)));
        self.size_bytes -= cut.iter().map(|(&index, it)| charge(index, it.len())).sum::<u64>();
        if let Some(last) = self.by_index.get_mut(&index).filter(|it| it.len() > at) {
            self.size_bytes -= (last.len() - at) as u64;
            last.truncate(at);
            last.shrink_to(capacity(at));
        }
        self.len_bytes = len_bytes;
    }

    /// Fills as much of `buffer` as there are bytes for, and says how much that is.
    pub(super) fn read(&self, offset: u64, buffer: &mut [u8]) -> usize {
        let len = self.len_bytes.saturating_sub(offset).min(buffer.len() as u64) as usize;
        for (index, at, range) in spans(offset, len) {
            let held = self.held_from(index, at);
            let (filled, hole) = buffer[range.clone()].split_at_mut(held.len().min(range.len()));
            filled.copy_from_slice(&held[..filled.len()]);
            hole.fill(0);
        }
        len
    }

    /// How much such a write would add to [`Self::size_bytes`].
    pub(super) fn growth_bytes(&self, offset: u64, len: usize) -> u64 {
        let growth = |(index, at, range): (u64, usize, Range<usize>)| {
            let charged = charge(index, self.held_from(index, 0).len());
            charge(index, at + range.len()).saturating_sub(charged)
        };
        spans(offset, len).map(growth).sum()
    }

    pub(crate) fn write(&mut self, offset: u64, bytes: &[u8]) {
        for (index, at, range) in spans(offset, bytes.len()) {
            let (page, end) = (self.by_index.entry(index).or_default(), at + range.len());
            if end > page.len() {
                self.size_bytes += charge(index, end) - charge(index, page.len());
                if end > page.capacity() {
                    page.reserve_exact(capacity(end) - page.len());
                }
                page.resize(end, 0);
            }
            self.len_bytes = self.len_bytes.max(offset + range.end as u64);
            page[at..end].copy_from_slice(&bytes[range]);
        }
    }

    fn held_from(&self, index: u64, at: usize) -> &[u8] {
        self.by_index.get(&index).and_then(|page| page.get(at..)).unwrap_or_default()
    }
}

impl Pieces<'_> {
    /// How many bytes are still to come.
    pub fn len_bytes(&self) -> u64 {
        self.pages.len_bytes - self.offset
    }
}

impl<'a> Iterator for Pieces<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let (index, at) = locate(self.offset);
        let piece = match self.pages.held_from(index, at) {
            [] => &ZEROS[..self.len_bytes().min((PAGE_BYTES - at) as u64) as usize],
            held => held,
        };
        self.offset += piece.len() as u64;
        (!piece.is_empty()).then_some(piece)
    }
}

/// What a page of this length counts for.
fn charge(index: u64, len: usize) -> u64 {
    len as u64 + if index > 0 && len > 0 { PAGE_OVERHEAD_BYTES } else { 0 }
}

/// Only a page's length is charged, so its spare capacity is limited to an eighth of that.
fn capacity(len: usize) -> usize {
    (len + len / 8).min(PAGE_BYTES)
}

/// The index of the page that has this offset of a file, and the offset in that page.
fn locate(offset: u64) -> (u64, usize) {
    (offset / PAGE_BYTES as u64, (offset % PAGE_BYTES as u64) as usize)
}

/// Splits `len` bytes at `offset` by page. Each item is a page's index, the offset in that page,
/// and the corresponding range of the caller's buffer.
fn spans(offset: u64, len: usize) -> impl Iterator<Item = (u64, usize, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        (done < len).then(|| {
            let (index, at) = locate(offset + done as u64);
            let range = done..len.min(done + PAGE_BYTES - at);
            done = range.end;
            (index, at, range)
        })
    })
}
