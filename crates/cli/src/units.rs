//! Sizes, times and capabilities as people type them.

use std::time::Duration;

pub use kiln_node::parse_size as bytes;
use kiln_types::{Cap, Caps};

/// `250ms`, `30s`, `5m`, `1h` or `30d`. A bare number is seconds.
pub fn duration(text: &str) -> Result<Duration, String> {
    let time = match text.trim().parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        // Lower-case it first, since humantime reads `5M` as five months.
        Err(_) => humantime::parse_duration(&text.to_lowercase()).ok(),
    };
    time.ok_or_else(|| "give a time such as 250ms, 30s, 5m or 1h".into())
}

/// `read,write`, `all` or `none`.
pub fn caps(text: &str) -> Result<Caps, String> {
    let cap = |word: &str| {
        let found = Cap::ALL.into_iter().find(|cap| cap.to_string() == word.trim());
        found.ok_or_else(|| format!("`{word}` is not among {}", Caps::all()))
    };
    match text {
        "all" => Ok(Caps::all()),
        "none" | "" => Ok(Caps::default()),
        _ => text.split(',').map(cap).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_mean_what_they_say() {
        let sizes = ["7", "7B", "2k", "2kB", "1.5GiB", "-1", "2x"].map(|text| bytes(text).ok());
        assert_eq!(sizes, [Some(7), Some(7), Some(2048), Some(2000), Some(3 << 29), None, None]);
        let times_ms =
            ["250ms", "2", "1m", "soon"].map(|text| duration(text).ok().map(|d| d.as_millis()));
        assert_eq!(times_ms, [Some(250), Some(2000), Some(60_000), None]);
        let times_ms =
            ["0.5", "1.5h", "0.25s", "5M", "30d"].map(|it| duration(it).unwrap().as_millis());
        assert_eq!(times_ms, [500, 5_400_000, 250, 300_000, 2_592_000_000]);
    }
}
