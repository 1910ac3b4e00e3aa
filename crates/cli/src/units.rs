//! Sizes, times and capabilities as people type them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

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

/// A moment: an age such as `12h`, or `2027-01-09`, `2027-01-09 18:30` or `2027-01-09T18:30:00Z` in UTC.
pub fn unix_us(text: &str) -> Result<u64, String> {
    let text = text.trim();
    let dated = ["", ":00", " 00:00:00"]
        .into_iter()
        .find_map(|rest| humantime::parse_rfc3339_weak(&format!("{text}{rest}")).ok());
    // A bare number is more likely a date or a Unix time than an age in seconds.
    let age = duration(text).ok().filter(|_| text.ends_with(char::is_alphabetic));
    let aged = age.map(|age| SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH));
    let moment = dated.or(aged).ok_or(
        "give an age such as 12h or 3d, or a time in UTC such as 2027-01-09 or '2027-01-09 18:30'",
    )?;
    Ok(moment.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64)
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
        let moments =
            ["1970-01-02", "1970-01-01 00:01", "1970-01-01T00:00:02Z", "999y", "20270109"]
                .map(|it| unix_us(it).ok().map(|us| us / 1_000_000));
        assert_eq!(moments, [Some(86_400), Some(60), Some(2), Some(0), None]);
    }
}
