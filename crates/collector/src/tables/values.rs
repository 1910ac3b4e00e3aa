//! A list of values of any size, whose pages may be swapped out.

use std::{marker::PhantomData, ops::Range};

use serde::{Serialize, de::DeserializeOwned};

use super::{List, Memory, PAGE_BYTES, memory::Pages};
use crate::Result;

/// Like a `Vec<Option<T>>`. A value that is replaced keeps its room, so few should be.
pub(crate) struct Values<T> {
    /// The offset and the length of each value's bytes. No value has none.
    places: List<(usize, u32)>,
    bytes: Pages,
    len_bytes: usize,
    value: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Values<T> {
    /// All `len` of them are `None`.
    pub fn new(memory: &Memory, len: usize) -> Self {
        let places = List::zeroed(memory, len);
        Self { places, bytes: memory.pages(), len_bytes: 0, value: PhantomData }
    }

    pub fn get(&self, index: usize) -> Result<Option<T>> {
        let (offset, len_bytes @ 1..) = self.places.get(index)? else { return Ok(None) };
        let mut encoded = Vec::with_capacity(len_bytes as usize);
        for (number, within) in pieces(offset..offset + len_bytes as usize) {
            self.bytes.read(number, |page| encoded.extend_from_slice(&page[within]))?;
        }
        Ok(Some(postcard::from_bytes(&encoded).map_err(std::io::Error::other)?))
    }

    pub fn set(&mut self, index: usize, value: &T) -> Result<()> {
        let encoded = postcard::to_extend(value, Vec::with_capacity(256));
        let (encoded, offset) = (encoded.expect("plain data always encodes"), self.len_bytes);
        for (number, within) in pieces(offset..offset + encoded.len()) {
            let piece = &encoded[self.len_bytes - offset..][..within.len()];
            self.bytes.change(number, |page| page[within].copy_from_slice(piece))?;
            self.len_bytes += piece.len();
        }
        self.places.set(index, (offset, encoded.len() as u32)).map(drop)
    }

    pub fn push(&mut self, value: &T) -> Result<()> {
        self.places.push((0, 0))?;
        self.set(self.places.len() - 1, value)
    }
}

/// The pages that some bytes are in, each with its part of them.
fn pieces(Range { start, end }: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    (start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |number| {
        let first = number * PAGE_BYTES;
        (number, start.saturating_sub(first)..(end - first).min(PAGE_BYTES))
    })
}
