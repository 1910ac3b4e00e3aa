//! Encodes a task's arguments and result, so that whatever Serde value goes in comes out.
//!
//! The encoding is MessagePack, in the shape that JSON would have. What that alone would lose is
//! written as a map of one entry with a reserved key:
//!
//! | Encoding | Meaning |
//! |---|---|
//! | `{"$blob": i}`, `{"$tree": i}`, `{"$task": i}` | A handle, by its index in a table beside the value |
//! | `{"$some": x}` | `Some(x)`, where `x` is nil or another of these |
//! | `{"$int": "digits"}` | An integer of over 64 bits |
//! | `{"$map": m}` | An ordinary map or enum, whose only key happens to be a reserved one |
//!
//! A command line cannot tell a handle from a string that looks like one. It writes such an index
//! in all of 64 bits, and the reader's type decides which it is.

mod de;
mod handle;
mod ser;

use std::fmt;

use serde::de::{Expected, Unexpected};

pub use de::{Receiver, decode};
pub use handle::{Handle, Kind, Mention};
pub use ser::{Sender, encode};

const SOME: &str = "$some";
const INT: &str = "$int";
const MAP: &str = "$map";

/// Why a value could not be encoded or decoded.
#[derive(Debug)]
pub struct Error {
    message: Box<str>,
    /// The address of text such as `"inf"`, if it was refused because a float was wanted.
    float_as_text: Option<usize>,
}

type Result<T> = std::result::Result<T, Error>;

impl Error {
    fn new(message: impl fmt::Display) -> Self {
        Self { message: message.to_string().into(), float_as_text: None }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

impl serde::ser::Error for Error {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::new(message)
    }
}

impl serde::de::Error for Error {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::new(message)
    }

    fn invalid_type(found: Unexpected, wanted: &dyn Expected) -> Self {
        let wanted = wanted.to_string();
        let float_as_text = match (found, wanted.as_str()) {
            (Unexpected::Str(text @ ("inf" | "-inf" | "NaN")), "f32" | "f64") => {
                Some(text.as_ptr().addr())
            }
            _ => None,
        };
        Self {
            float_as_text,
            ..Self::new(format_args!("invalid type: {found}, expected {wanted}"))
        }
    }
}

/// What follows `key`, if `bytes` begin with that short string.
fn after_key<'a>(bytes: &'a [u8], key: &str) -> Option<&'a [u8]> {
    bytes.strip_prefix(&[0xa0 | key.len() as u8])?.strip_prefix(key.as_bytes())
}

/// What follows the key, if `bytes` begin with a map whose only key is `key`.
fn inside<'a>(bytes: &'a [u8], key: &str) -> Option<&'a [u8]> {
    after_key(bytes.strip_prefix(&[0x81])?, key)
}
