//! What the encoder learns of a value besides its bytes, by which two values are compared.

use crate::outline::Outline;

/// A hash of all that Serde shows of a value: its data, the widths of its numbers and the names of
/// its types. The order of a collection is left out, since that of a hash set means nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Digest(u64);

impl Digest {
    #[inline]
    pub(crate) fn of(name: &str) -> Self {
        Self::default().bytes(name.as_bytes())
    }

    #[inline]
    pub(crate) fn number(self, number: u64) -> Self {
        let mixed = (self.0.rotate_left(23) ^ number).wrapping_add(1);
        let mixed = (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self(mixed ^ mixed >> 29)
    }

    pub(crate) fn bytes(self, bytes: &[u8]) -> Self {
        let (words, rest) = bytes.as_chunks();
        let rest = rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
        let start = self.number(bytes.len() as u64).number(rest);
        words.iter().fold(start, |digest, word| digest.number(u64::from_le_bytes(*word)))
    }

    /// Adds a part whose position counts.
    #[inline]
    pub(crate) fn then(self, part: Self) -> Self {
        self.number(part.0)
    }

    /// Adds a part whose position does not count.
    #[inline]
    pub(crate) fn with(self, part: Self) -> Self {
        Self(self.0.wrapping_add(Self::default().then(part).0))
    }
}

/// Entries of a map that came one by one and out of order, from a collection of an unknown type.
/// That is how Serde writes a map under `flatten`, or in an enum with a `tag`.
#[derive(Clone, Copy)]
pub(crate) struct Run {
    /// Of the path to the map, and of the keys in their order.
    pub(crate) digest: Digest,
    pub(crate) len: usize,
}

#[derive(Default)]
pub(crate) struct Summary {
    pub(crate) digest: Digest,
    pub(crate) runs: Vec<Run>,
    /// It is filled only on request.
    pub(crate) outline: Outline,
    /// Those keys of its maps that are text, on the same request. A flattened struct's fields are among them.
    pub(crate) keys: Vec<Vec<u8>>,
    /// The names of the structs that wrote no field, on the same request.
    pub(crate) empty_structs: Vec<&'static str>,
    /// How many handles it holds as handles, and not in an untyped value.
    pub(crate) typed_handles: usize,
    pub(crate) has_f32s: bool,
    pub(crate) infinite_f32s: usize,
    /// Of the bits of all its `f64`s.
    pub(crate) f64s: Digest,
    /// Whether it has a map of unknown length, as a struct with a flattened field is.
    pub(crate) may_be_flattened: bool,
    pub(crate) non_finite: NonFinite,
}

/// How often a value has a float that is not finite, and how often the text of one.
#[derive(Clone, Copy, Default)]
pub(crate) struct NonFinite {
    pub(crate) floats: usize,
    pub(crate) texts: usize,
}

impl NonFinite {
    pub(crate) fn total(self) -> usize {
        self.floats + self.texts
    }

    /// The float that JSON writes as `text`.
    pub(crate) fn named(text: &str) -> Option<f64> {
        match text {
            "inf" => Some(f64::INFINITY),
            "-inf" => Some(f64::NEG_INFINITY),
            "NaN" => Some(f64::NAN),
            _ => None,
        }
    }
}
