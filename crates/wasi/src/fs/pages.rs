//! The bytes of a written file. They are in pages, so that growing never copies a large file.

const PAGE_BYTES: usize = 256 << 10;

/// Every page but the last is full.
#[derive(Default)]
pub(crate) struct Pages(Vec<Vec<u8>>);

impl Pages {
    pub(crate) fn len(&self) -> u64 {
        self.0.last().map_or(0, |last| ((self.0.len() - 1) * PAGE_BYTES + last.len()) as u64)
    }

    pub(crate) fn pieces(&self) -> &[Vec<u8>] {
        &self.0
    }

    /// Cuts the file short, or extends it with zeros.
    pub(super) fn resize(&mut self, len_bytes: u64) {
        let len_bytes = len_bytes as usize;
        let count = len_bytes.div_ceil(PAGE_BYTES);
        let first_changed = self.0.len().min(count).saturating_sub(1);
        self.0.resize_with(count, Vec::new);
        for (index, page) in self.0.iter_mut().enumerate().skip(first_changed) {
            let page_len = (len_bytes - index * PAGE_BYTES).min(PAGE_BYTES);
            // Only a file's length is charged, so a page's spare capacity is limited to an eighth
            // of its length.
            let capacity = (page_len + page_len / 8).min(PAGE_BYTES);
            if page_len > page.capacity() {
                page.reserve_exact(capacity - page.len());
            }
            page.resize(page_len, 0);
            page.shrink_to(capacity);
        }
    }

    /// Fills as much of `buffer` as there are bytes for, and says how much that is.
    pub(super) fn read(&self, offset: u64, buffer: &mut [u8]) -> usize {
        let len = self.len().saturating_sub(offset).min(buffer.len() as u64) as usize;
        for (page, at, range) in spans(offset as usize, len) {
            buffer[range.clone()].copy_from_slice(&self.0[page][at..][..range.len()]);
        }
        len
    }

    pub(super) fn append(&mut self, bytes: &[u8]) {
        let end = self.len();
        self.resize(end + bytes.len() as u64);
        self.overwrite(end, bytes);
    }

    /// Overwrites bytes that the file has already.
    pub(super) fn overwrite(&mut self, offset: u64, bytes: &[u8]) {
        for (page, at, range) in spans(offset as usize, bytes.len()) {
            self.0[page][at..][..range.len()].copy_from_slice(&bytes[range]);
        }
    }
}

/// Splits `len` bytes at `offset` by page. Each item is a page's index, the offset in that page,
/// and the corresponding range of the caller's buffer.
fn spans(
    offset: usize,
    len: usize,
) -> impl Iterator<Item = (usize, usize, std::ops::Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        (done < len).then(|| {
            let page = (offset + done) / PAGE_BYTES;
            let at = (offset + done) % PAGE_BYTES;
            let range = done..len.min(done + PAGE_BYTES - at);
            done = range.end;
            (page, at, range)
        })
    })
}
