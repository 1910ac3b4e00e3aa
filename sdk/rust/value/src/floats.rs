//! Finds out whether an `f64` that Serde has buffered is bound for an `f32`.
//!
//! Serde casts it without a word, which can give infinity, or round a number from JSON a second time.
//! But a type does say what it wanted when it refuses something. So the value is read again, with a
//! probe that no type takes in the place of that number.

use std::{cell::Cell, collections::BTreeSet};

use serde::{
    Deserializer,
    de::{Expected, Unexpected, Visitor},
};

use crate::{
    Error, Result,
    de::{Doubts, Reading},
    summary::Digest,
};

/// Each probe costs a reading. After this many, numbers with one path are taken to be of one type.
const MAX_PROBES: usize = 512;

/// A number that a cast to `f32` would harm.
#[derive(Clone, Copy)]
pub(crate) struct Fragile {
    pub(crate) number: f64,
    /// How many bytes follow it, which tells it from the others.
    pub(crate) position: usize,
    pub(crate) place: Digest,
}

/// The types that have refused the probe. Several variants of an untagged enum may try it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wanted {
    as_f32: bool,
    pub(crate) as_other: bool,
}

thread_local! {
    /// An untagged enum throws its variants' errors away, so they are noted as they are made.
    static WANTED: Cell<Wanted> = Cell::default();
}

pub(crate) fn note_refusal(given: Unexpected, expected: &dyn Expected) {
    if given == Unexpected::NewtypeStruct {
        let (Wanted { as_f32, as_other }, name) = (WANTED.get(), expected.to_string());
        WANTED.set(Wanted { as_f32: as_f32 || name == "f32", as_other: as_other || name != "f32" });
    }
}

/// The fragile numbers that are `of_interest` and that an `f32` asks for. `read` reads the value.
pub(crate) fn bound_for_f32(
    base: &Reading,
    of_interest: &dyn Fn(f64) -> bool,
    read: &mut dyn FnMut(&Reading) -> Doubts,
) -> Vec<(Fragile, Wanted)> {
    let mut reading = base.clone();
    // The places of texts, if it has any, were found without this.
    reading.heeds_tags |= base.texts.is_none();
    let numbers = read(&reading).fragile.into_iter().filter(|it| of_interest(it.number));
    let (mut found, mut cleared) = (Vec::new(), BTreeSet::new());
    for (index, fragile) in numbers.enumerate() {
        if index >= MAX_PROBES && cleared.contains(&fragile.place) {
            continue;
        }
        reading.probe = Some(fragile.position);
        WANTED.take();
        read(&reading);
        match WANTED.take() {
            wanted if wanted.as_f32 => found.push((fragile, wanted)),
            _ => drop(cleared.insert(fragile.place)),
        }
        if found.last().is_some_and(|(it, _)| overflows(it.number)) {
            break;
        }
    }
    found
}

pub(crate) fn overflows(wide: f64) -> bool {
    wide.is_finite() && (wide as f32).is_infinite()
}

/// Only a number that lies just halfway between two `f32`s can be rounded the wrong way.
pub(crate) fn is_fragile(wide: f64) -> bool {
    let near = f64::from(wide as f32);
    let opposite = wide + (wide - near);
    let is_halfway = near != wide && f64::from(opposite as f32) == opposite;
    overflows(wide) || is_halfway && narrow(wide).is_ok_and(|it| it != wide as f32)
}

/// Takes the `f32` that the number's shortest text names, since rounding it twice can give another.
pub(crate) fn narrow(wide: f64) -> Result<f32> {
    let narrow: f32 = format!("{wide:e}").parse().map_err(Error::new)?;
    match narrow.is_finite() == wide.is_finite() {
        true => Ok(narrow),
        false => Err(too_large(wide)),
    }
}

pub(crate) fn too_large(wide: f64) -> Error {
    Error::new(format_args!("{wide:e} is too large for an f32"))
}

/// Newtypes inside each other. A type's own newtypes pass it on, and all else refuses it.
pub(crate) struct Probe {
    depth: u8,
}

impl Probe {
    pub(crate) const WHOLE: Self = Self { depth: 16 };
}

impl<'de> Deserializer<'de> for Probe {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.depth.checked_sub(1) {
            Some(depth) => visitor.visit_newtype_struct(Self { depth }),
            None => visitor.visit_unit(),
        }
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}
