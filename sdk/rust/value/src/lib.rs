//! Encodes a task's arguments and result. A value arrives as it was sent, or is refused.
//!
//! A sender that knows the reader's type makes sure of that in [`encode_checked`]. Arguments that were
//! given as JSON have no such sender, so their reader does, in [`decode_arguments`].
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
//!
//! A result that its own type would read as another value is followed by a string that says so.

mod arguments;
mod de;
mod floats;
mod handle;
mod order;
mod outline;
mod read_back;
mod ser;
mod summary;

use std::fmt;

pub use arguments::decode_arguments;
pub use de::{Form, Receiver, decode, decode_to_print};
pub use handle::{Handle, Kind, Mention};
pub use read_back::{Checked, Equality, encode_checked};
pub use ser::{Sender, encode, start_of_array};

const SOME: &str = "$some";
const INT: &str = "$int";
const MAP: &str = "$map";

/// Why a value could not be encoded or decoded.
#[derive(Debug)]
pub struct Error(Box<str>);

type Result<T> = std::result::Result<T, Error>;

impl Error {
    fn new(message: impl fmt::Display) -> Self {
        Self(message.to_string().into())
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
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

    fn invalid_type(given: serde::de::Unexpected, expected: &dyn serde::de::Expected) -> Self {
        floats::note_refusal(given, expected);
        Self::new(format_args!("invalid type: {given}, expected {expected}"))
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
