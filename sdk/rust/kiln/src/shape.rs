//! Names a parameter's type in the manifest, so that a command line knows how to read its argument.
//!
//! A macro sees only how a type is spelt, which may be an alias, or the name of some other `Tree`.
//! So it leaves room in the manifest, and the compiler fills that in from the type itself.

use std::{marker::PhantomData, path::PathBuf};

use crate::{Blob, Tree};

/// The macro leaves at least this much room for a shape and its quotes.
const ROOM_BYTES: usize = 64;

/// The name of a type that a command line reads in a way of its own.
#[derive(Clone, Copy)]
pub struct Shape {
    bytes: [u8; ROOM_BYTES],
    len: usize,
}

impl Shape {
    /// `None` if there is no room for it.
    const fn joined(parts: [&[u8]; 3]) -> Option<Self> {
        let (mut shape, mut index) = (Self { bytes: [b' '; ROOM_BYTES], len: 0 }, 0);
        while index < parts.len() {
            let part = parts[index];
            let Some((room, _)) =
                shape.bytes.split_at_mut(shape.len).1.split_at_mut_checked(part.len())
            else {
                return None;
            };
            room.copy_from_slice(part);
            (shape.len, index) = (shape.len + part.len(), index + 1);
        }
        Some(shape)
    }

    const fn between(start: &[u8], inner: Option<Self>, end: &[u8]) -> Option<Self> {
        let Some(inner) = inner else { return None };
        Self::joined([start, inner.bytes.split_at(inner.len).0, end])
    }

    /// Writes `shape`, if there is one, over the JSON string in `room`, and pads it with spaces.
    pub const fn fill(shape: Option<Self>, line: &mut [u8], room: std::ops::Range<usize>) {
        let Some(quoted) = Self::between(b"\"", shape, b"\"") else { return };
        let mut at = room.start;
        while at < room.end {
            line[at] =
                if at - room.start < quoted.len { quoted.bytes[at - room.start] } else { b' ' };
            at += 1;
        }
    }
}

/// A type that has a [`Shape`].
pub trait Known {
    /// `None` if it is too long.
    const SHAPE: Option<Shape>;
}

macro_rules! known {
    ($($type:ident)*) => {$(
        impl Known for $type {
            const SHAPE: Option<Shape> = Shape::joined([stringify!($type).as_bytes(), &[], &[]]);
        }
    )*};
}

known!(Blob Tree String PathBuf char bool f32 f64);
known!(u8 u16 u32 u64 u128 usize i8 i16 i32 i64 i128 isize);

impl<T: Known> Known for Vec<T> {
    const SHAPE: Option<Shape> = Shape::between(b"Vec<", T::SHAPE, b">");
}

impl<T: Known> Known for Option<T> {
    const SHAPE: Option<Shape> = Shape::between(b"Option<", T::SHAPE, b">");
}

/// `ShapeOf::<T>::SHAPE` is this type's own constant if `T` is `Known`, and otherwise [`Unknown`]'s.
pub struct ShapeOf<T>(PhantomData<T>);

impl<T: Known> ShapeOf<T> {
    /// The shape of `T`.
    pub const SHAPE: Option<Shape> = T::SHAPE;
}

/// See [`ShapeOf`].
pub trait Unknown {
    /// The type has no shape, so its spelling stays in the manifest.
    const SHAPE: Option<Shape> = None;
}

impl<T> Unknown for ShapeOf<T> {}
