//! Why a file could not be read.

use std::fmt;

/// A fault in a file, or in a question about one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    /// The file and line, such as `build.ninja:12`, if the fault has one.
    pub place: Option<String>,
    /// What is wrong.
    pub message: String,
}

/// A value, or an [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub(crate) fn new(message: impl Into<String>) -> Self {
        Self { place: None, message: message.into() }
    }

    pub(crate) fn at(place: String, message: impl Into<String>) -> Self {
        Self { place: Some(place), message: message.into() }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.place {
            Some(place) => write!(f, "{place}: {}", self.message),
            None => f.write_str(&self.message),
        }
    }
}

impl std::error::Error for Error {}
