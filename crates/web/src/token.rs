//! The secret that every request must present.

use std::{fmt, str::FromStr};

const LENGTHS: std::ops::RangeInclusive<usize> = 24..=128;

/// A secret that is safe to put in an address or a header.
#[derive(Clone)]
pub struct AccessToken(String);

/// Text that is too easy to guess, or that would not survive in an address.
#[derive(Debug, thiserror::Error)]
#[error("a token is 24 to 128 letters and digits; `openssl rand -hex 16` makes one")]
pub struct BadToken;

impl AccessToken {
    /// 128 random bits.
    pub fn generate() -> Self {
        Self(hex::encode(rand::random::<[u8; 16]>()))
    }

    /// Whether `shown` is this token. Hashes are compared in constant time, so the timing of a
    /// wrong guess does not reveal how close it was.
    pub(crate) fn is(&self, shown: &str) -> bool {
        blake3::hash(self.0.as_bytes()) == blake3::hash(shown.as_bytes())
    }
}

impl FromStr for AccessToken {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        let is_plain = text.chars().all(|c| c.is_ascii_alphanumeric());
        if is_plain && LENGTHS.contains(&text.len()) {
            Ok(Self(text.into()))
        } else {
            Err(BadToken)
        }
    }
}

impl fmt::Display for AccessToken {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}
