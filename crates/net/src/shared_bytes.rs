//! Lets a message's large [`Bytes`] share memory with its frame, in place of being copied into it
//! and out of it. Mark the field `#[serde(with = "kiln_net::shared_bytes")]`.
//!
//! The encoding is the same as without. A field that is decoded this way keeps its whole frame in
//! memory, so whoever keeps a small one for long should copy it.
//!
//! Serde passes only slices between a field and its format, so the `Bytes` that owns a slice is
//! passed in a thread-local.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serializer, de::DeserializeOwned};

thread_local! {
    /// The field that is being encoded, or the frame that is being decoded.
    static OWNER: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// For Serde.
pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    with_owner(bytes, || serializer.serialize_bytes(bytes))
}

/// For Serde.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    <&[u8]>::deserialize(deserializer).map(share_or_copy)
}

pub(crate) fn decode<T: DeserializeOwned>(message: &Bytes) -> postcard::Result<T> {
    with_owner(message, || postcard::from_bytes(message))
}

/// Copies `slice` only if it is no part of the present owner.
pub(crate) fn share_or_copy(slice: &[u8]) -> Bytes {
    OWNER.with_borrow(|owner| {
        let (whole, part) = (owner.as_ptr_range(), slice.as_ptr_range());
        match whole.start <= part.start && part.end <= whole.end {
            true => owner.slice_ref(slice),
            false => Bytes::copy_from_slice(slice),
        }
    })
}

pub(crate) fn with_owner<T>(owner: &Bytes, work: impl FnOnce() -> T) -> T {
    let outer = OWNER.replace(owner.clone());
    let result = work();
    OWNER.set(outer);
    result
}
