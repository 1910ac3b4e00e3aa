//! Text as editors save it.

use std::io;

/// Editors on Windows begin a file with this.
pub const BYTE_ORDER_MARK: char = '\u{feff}';

/// The text of a file that a person may have saved.
pub fn saved_text(bytes: &[u8]) -> io::Result<&str> {
    let invalid = |why| io::Error::new(io::ErrorKind::InvalidData, why);
    match (bytes, str::from_utf8(bytes)) {
        (_, Ok(text)) => Ok(text.trim_start_matches(BYTE_ORDER_MARK)),
        ([0xff, 0xfe, ..] | [0xfe, 0xff, ..], _) => {
            Err(invalid("it is in UTF-16; save it as UTF-8"))
        }
        _ => Err(invalid("it is not in UTF-8")),
    }
}
