//! Encodes the items of lists. Nothing that is encoded so outlives the process.

use kiln_types::{Handle, ObjectKind, PackId};

/// A value that always takes the same number of bytes.
pub(crate) trait Fixed: Copy {
    const BYTES: usize;

    /// Fills the start of `to`, and moves it on.
    fn write(self, to: &mut &mut [u8]);

    /// Takes a value off the start of `from`.
    fn read(from: &mut &[u8]) -> Self;
}

/// Implements [`Fixed`] for a struct, given all its fields.
macro_rules! fixed_struct {
    ($name:ident { $($field:tt: $type:ty),* $(,)? }) => {
        impl $crate::tables::Fixed for $name {
            const BYTES: usize = 0 $(+ <$type as $crate::tables::Fixed>::BYTES)*;

            fn write(self, to: &mut &mut [u8]) {
                $(self.$field.write(to);)*
            }

            fn read(from: &mut &[u8]) -> Self {
                Self { $($field: <$type>::read(from)),* }
            }
        }
    };
}
pub(crate) use fixed_struct;

fixed_struct!(PackId { 0: [u8; 16] });
fixed_struct!(Handle { kind: ObjectKind, len_bytes: u64, hash: [u8; 32] });

/// Implements [`Fixed`] for a type, by way of another.
macro_rules! fixed_as {
    ($($type:ty: $stored:ty, $to:expr, $from:expr;)*) => {
        $(impl Fixed for $type {
            const BYTES: usize = <$stored>::BYTES;

            fn write(self, to: &mut &mut [u8]) {
                <$stored>::write($to(self), to);
            }

            fn read(from: &mut &[u8]) -> Self {
                $from(<$stored>::read(from))
            }
        })*
    };
}

fixed_as! {
    (): [u8; 0], |()| [], |[]: [u8; 0]| ();
    u8: [u8; 1], u8::to_ne_bytes, u8::from_ne_bytes;
    u32: [u8; 4], u32::to_ne_bytes, u32::from_ne_bytes;
    u64: [u8; 8], u64::to_ne_bytes, u64::from_ne_bytes;
    usize: [u8; size_of::<usize>()], usize::to_ne_bytes, usize::from_ne_bytes;
    bool: u8, u8::from, |it| it != 0;
    ObjectKind: bool, |it| it == Self::Tree, |it| if it { Self::Tree } else { Self::Blob };
}

impl<const N: usize> Fixed for [u8; N] {
    const BYTES: usize = N;

    fn write(self, to: &mut &mut [u8]) {
        to.split_off_mut(..N).expect("an item fits in its page").copy_from_slice(&self);
    }

    fn read(from: &mut &[u8]) -> Self {
        let (&first, rest) = from.split_first_chunk().expect("an item fits in its page");
        *from = rest;
        first
    }
}

impl<A: Fixed, B: Fixed> Fixed for (A, B) {
    const BYTES: usize = A::BYTES + B::BYTES;

    fn write(self, to: &mut &mut [u8]) {
        self.0.write(to);
        self.1.write(to);
    }

    fn read(from: &mut &[u8]) -> Self {
        (A::read(from), B::read(from))
    }
}

/// Zeros are `None`.
impl<T: Fixed> Fixed for Option<T> {
    const BYTES: usize = 1 + T::BYTES;

    fn write(self, to: &mut &mut [u8]) {
        self.is_some().write(to);
        match self {
            Some(value) => value.write(to),
            None => _ = to.split_off_mut(..T::BYTES),
        }
    }

    fn read(from: &mut &[u8]) -> Self {
        let (is_some, value) = <(bool, T)>::read(from);
        is_some.then_some(value)
    }
}
