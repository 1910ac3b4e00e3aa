//! Decodes a user's control request, which takes the control thread's time, within bounds.
//!
//! A request's size does not bound its cost. A long string is one copy, but a few bytes can also be
//! an allocation and an insertion into a map. So the parts are counted, as they are read.

use std::cell::Cell;

use bytes::Bytes;
use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;

use crate::{NetError, shared_bytes::with_owner};

/// The most bytes outside its strings that a request may have. No client's has half as many.
pub(crate) const MAX_STRUCTURE_BYTES: usize = 2 << 20;
/// What a string counts for, however long it is.
const STRING_BYTES: usize = 32;

pub(crate) fn decode<T: DeserializeOwned>(message: &Bytes) -> Result<T, NetError> {
    let counted_bytes = Cell::new(0);
    let counting = Counting { slice: Slice::new(message), counted_bytes: &counted_bytes };
    let decode = || T::deserialize(&mut postcard::Deserializer::from_flavor(counting));
    with_owner(message, decode).map_err(|error| match counted_bytes.get() {
        ..=MAX_STRUCTURE_BYTES => error.into(),
        _ => NetError::Excessive { size_bytes: message.len() as u64 },
    })
}

struct Counting<'de> {
    slice: Slice<'de>,
    counted_bytes: &'de Cell<usize>,
}

impl Counting<'_> {
    fn count(&self, size_bytes: usize) -> postcard::Result<()> {
        self.counted_bytes.update(|counted| counted + size_bytes);
        let is_within = self.counted_bytes.get() <= MAX_STRUCTURE_BYTES;
        is_within.then_some(()).ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }
}

impl<'de> Flavor<'de> for Counting<'de> {
    type Remainder = &'de [u8];
    type Source = &'de [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.count(1)?;
        self.slice.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.slice.size_hint()
    }

    fn try_take_n(&mut self, len_bytes: usize) -> postcard::Result<&'de [u8]> {
        self.count(STRING_BYTES)?;
        self.slice.try_take_n(len_bytes)
    }

    fn finalize(self) -> postcard::Result<Self::Remainder> {
        self.slice.finalize()
    }
}
