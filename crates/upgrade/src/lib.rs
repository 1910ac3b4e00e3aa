//! Marks what is stored with its format, and reads what earlier formats stored.
//!
//! Values are stored as postcard, which is small and fast because it writes no names. The names are
//! kept once for each format, in a [`Schema`], as Avro keeps them. An old value is rewritten through its
//! schema as MessagePack with named fields, changed on the way by the `conversions`, and then read into
//! today's type by name. A field that today's type does not take fails a test, unless a conversion
//! removes it, so nothing is lost in silence.

mod conversions;
mod samples;
mod schema;
#[cfg(test)]
mod tests;
mod trace;
mod transcode;
mod variants;

use std::{io, marker::PhantomData};

use serde::{Serialize, de::DeserializeOwned};

pub use crate::schema::{Schema, Shape};
use crate::{conversions::Conversion, transcode::Transcoder};

/// The format that this release writes: how a node's folder and a shard's data are encoded, and the
/// rules by which a shard applies its log. CONTRIBUTING.md says when and how to raise it.
pub const FORMAT_VERSION: u32 = 14;

/// The oldest format that this release reads. Its values have no mark.
pub const OLDEST_FORMAT: u32 = 7;

/// Starts a stored value, before its format. It is too long to be a number, which is what all of
/// format 7's values start with.
const MARK: [u8; 10] = [0xff; 10];

/// Why a stored value cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// A later release wrote it, or a much earlier one.
    #[error(
        "it is in format {0}, and this release reads formats {OLDEST_FORMAT} to {FORMAT_VERSION}; \
         run the release that wrote it"
    )]
    Format(u32),
    /// Its bytes are not what its format says.
    #[error("it is damaged: {0}")]
    Damaged(#[from] postcard::Error),
    /// A conversion is missing or wrong.
    #[error("it cannot be converted: {0}")]
    Conversion(String),
}

impl ReadError {
    fn conversion(error: impl ToString) -> Self {
        Self::Conversion(error.to_string())
    }
}

/// A type that is stored by itself, and not only inside another.
pub struct Stored<T> {
    name: &'static str,
    /// The format whose type `T` is.
    format: u32,
    kind: PhantomData<fn() -> T>,
}

impl<T: Serialize + DeserializeOwned> Stored<T> {
    /// `name` is what the schemas call it, in lower case. It stays the same if the type is renamed.
    pub const fn new(name: &'static str) -> Self {
        Self::frozen(name, FORMAT_VERSION)
    }

    /// The same for a frozen copy of the type that an earlier `format` had. It reads no later format.
    pub const fn frozen(name: &'static str, format: u32) -> Self {
        Self { name, format, kind: PhantomData }
    }

    /// Writes `value`, marked with its format.
    pub fn write(&self, value: &T, mut out: impl io::Write) -> io::Result<()> {
        out.write_all(&MARK)?;
        postcard::to_io(&(self.format, value), out).map(drop).map_err(io::Error::other)
    }

    /// Reads what this release or an earlier one wrote.
    pub fn read(&self, stored: &[u8]) -> Result<T, ReadError> {
        let (format, bytes) = split(stored)?;
        self.read_in(format, bytes)
    }

    /// Reads a value that has no mark, and is known to be in `format`.
    pub fn read_in(&self, format: u32, bytes: &[u8]) -> Result<T, ReadError> {
        if format == self.format {
            return Ok(postcard::from_bytes(bytes)?);
        }
        let schema = Schema::of(format).filter(|_| format < self.format);
        let schema = schema.ok_or(ReadError::Format(format))?;
        self.convert(schema, &conversions::between(format, self.format), bytes)
    }

    /// Converts made-up values of each earlier format, which between them have every field and variant.
    /// It fails if any of those is not in the result, and no conversion has removed it.
    pub fn check_conversions(&self) -> Result<(), ReadError> {
        (OLDEST_FORMAT..self.format).try_for_each(|format| {
            self.check(
                Schema::of(format).ok_or(ReadError::Format(format))?,
                &conversions::between(format, self.format),
            )
        })
    }

    fn check(&self, schema: &Schema, conversions: &[&Conversion]) -> Result<(), ReadError> {
        for bytes in schema.samples(self.name) {
            let old = Transcoder::new(schema, conversions, &bytes).run(self.name)?;
            let new = rmp_serde::to_vec_named(&self.convert(schema, conversions, &bytes)?);
            if let Some(path) = samples::first_lost(&old, &new.map_err(ReadError::conversion)?) {
                let lost =
                    format!("`{}{path}` would be lost, and no conversion removes it", self.name);
                return Err(ReadError::Conversion(lost));
            }
        }
        Ok(())
    }

    fn convert(
        &self,
        schema: &Schema,
        conversions: &[&Conversion],
        bytes: &[u8],
    ) -> Result<T, ReadError> {
        let named = Transcoder::new(schema, conversions, bytes).run(self.name)?;
        rmp_serde::from_slice(&named).map_err(ReadError::conversion)
    }
}

/// The format of what [`Stored::write`] wrote, and the bytes of the value itself.
pub fn split(stored: &[u8]) -> Result<(u32, &[u8]), ReadError> {
    match stored.strip_prefix(&MARK) {
        Some(marked) => Ok(postcard::take_from_bytes(marked)?),
        None => Ok((OLDEST_FORMAT, stored)),
    }
}
