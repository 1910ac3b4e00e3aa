//! Decodes a user's control request, which takes the control thread's time, within bounds.

use std::cell::Cell;

use bytes::Bytes;
use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;

use crate::{NetError, shared_bytes::with_owner};

/// The largest control request that a user may send. A submit that is accepted has under half of it.
pub const MAX_USER_REQUEST_BYTES: usize = 2 << 20;
/// Bytes alone do not bound the cost: a string can take one byte here, and an allocation once decoded.
const MAX_STRINGS: usize = 32_768;

/// Decodes `message`, which is a part of `frame`.
pub(crate) fn decode<T: DeserializeOwned>(frame: &Bytes, message: &[u8]) -> Result<T, NetError> {
    let string_count = Cell::new(0);
    let decoded = (message.len() <= MAX_USER_REQUEST_BYTES).then(|| {
        let counting = Counting { slice: Slice::new(message), string_count: &string_count };
        with_owner(frame, || T::deserialize(&mut postcard::Deserializer::from_flavor(counting)))
    });
    let excessive = NetError::Excessive { size_bytes: message.len() as u64 };
    Ok(decoded.filter(|_| string_count.get() <= MAX_STRINGS).ok_or(excessive)??)
}

struct Counting<'de> {
    slice: Slice<'de>,
    string_count: &'de Cell<usize>,
}

impl<'de> Flavor<'de> for Counting<'de> {
    type Remainder = &'de [u8];
    type Source = &'de [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.slice.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.slice.size_hint()
    }

    fn try_take_n(&mut self, len_bytes: usize) -> postcard::Result<&'de [u8]> {
        self.string_count.update(|count| count + 1);
        match self.string_count.get() {
            ..=MAX_STRINGS => self.slice.try_take_n(len_bytes),
            _ => Err(postcard::Error::DeserializeUnexpectedEnd),
        }
    }

    fn finalize(self) -> postcard::Result<Self::Remainder> {
        self.slice.finalize()
    }
}
