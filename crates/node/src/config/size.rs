//! Sizes as people type them.

use serde::{Deserialize, Deserializer, de::Error};

const ADVICE: &str = "give a size such as \"512MiB\" or \"2GB\"";

/// `4096`, `64MiB`, `1.5G` or `2GB`. A bare letter is a power of 1,024.
pub fn parse_size(text: &str) -> Result<u64, &'static str> {
    let units = parse_size::Config::new();
    let units = if text.ends_with(['b', 'B']) { units.with_decimal() } else { units.with_binary() };
    units.parse_size(text).or(Err(ADVICE))
}

/// A number of bytes, or text for [`parse_size()`].
pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    let size = match toml::Value::deserialize(from)? {
        toml::Value::Integer(bytes) => bytes.try_into().or(Err(ADVICE)),
        toml::Value::String(text) => parse_size(&text),
        _ => Err(ADVICE),
    };
    size.map_err(D::Error::custom)
}

pub(super) fn deserialize_optional<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<u64>, D::Error> {
    deserialize(deserializer).map(Some)
}
