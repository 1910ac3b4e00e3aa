//! A list whose pages may be swapped out.

use std::{marker::PhantomData, ops::Range};

use super::{Fixed, Memory, PAGE_BYTES, memory::Pages};
use crate::Result;

/// Like a `Vec`.
pub(crate) struct List<T> {
    pages: Pages,
    len: usize,
    item: PhantomData<T>,
}

impl<T: Fixed> List<T> {
    pub const PER_PAGE: usize = PAGE_BYTES / T::BYTES;

    pub fn new(memory: &Memory) -> Self {
        Self::zeroed(memory, 0)
    }

    /// Each item is zero, false or `None`, and takes no room until it is used.
    pub fn zeroed(memory: &Memory, len: usize) -> Self {
        Self { pages: memory.pages(), len, item: PhantomData }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, index: usize) -> Result<T> {
        let (number, offset) = self.place(index);
        self.pages.read(number, |page| T::read(&mut &page[offset..]))
    }

    /// Returns the item that was there.
    pub fn set(&mut self, index: usize, item: T) -> Result<T> {
        let (number, offset) = self.place(index);
        self.pages.change(number, |page| {
            let old = T::read(&mut &page[offset..]);
            item.write(&mut &mut page[offset..]);
            old
        })
    }

    pub fn push(&mut self, item: T) -> Result<()> {
        self.len += 1;
        self.set(self.len - 1, item).map(drop)
    }

    pub fn pop(&mut self) -> Result<Option<T>> {
        let Some(last) = self.len.checked_sub(1) else { return Ok(None) };
        let item = self.get(last)?;
        self.len = last;
        Ok(Some(item))
    }

    pub fn iter(&self) -> impl Iterator<Item = Result<T>> {
        self.range(0..self.len)
    }

    pub fn range(&self, range: Range<usize>) -> impl Iterator<Item = Result<T>> {
        range.map(|index| self.get(index))
    }

    /// Takes up to `count` items off the end.
    pub fn pop_many(&mut self, count: usize) -> Result<Vec<T>> {
        std::iter::from_fn(|| self.pop().transpose()).take(count).collect()
    }

    fn place(&self, index: usize) -> (usize, usize) {
        assert!(index < self.len);
        (index / Self::PER_PAGE, index % Self::PER_PAGE * T::BYTES)
    }
}
