//! Sizes as people type them.

use serde::{Deserialize, Deserializer, de::Error};

const ADVICE: &str = "give a size such as \"512MiB\" or \"2GB\"";

/// `4096`, `64MiB`, `1.5G` or `2GB`. A bare letter is a power of 1,024.
pub fn parse_size(text: &str) -> Result<u64, &'static str> {
    let parse = || {
        let number = text.trim_end_matches(char::is_alphabetic);
        let unit = text[number.len()..].to_lowercase();
        let (prefix, base) = match unit.strip_suffix("ib") {
            Some(prefix) => (prefix, 1024f64),
            None => unit.strip_suffix('b').map_or((&*unit, 1024.), |prefix| (prefix, 1000.)),
        };
        let power = ["", "k", "m", "g", "t"].iter().position(|known| *known == prefix)?;
        let number = number.trim().parse::<f64>().ok().filter(|&number| number >= 0.0)?;
        Some((number * base.powi(power as i32)) as u64)
    };
    parse().ok_or(ADVICE)
}

/// A number of bytes, or text for [`parse_size`].
pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    let size = match toml::Value::deserialize(from)? {
        toml::Value::Integer(bytes) => bytes.try_into().or(Err(ADVICE)),
        toml::Value::String(text) => parse_size(&text),
        _ => Err(ADVICE),
    };
    size.map_err(D::Error::custom)
}
