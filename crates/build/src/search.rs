//! Looks for a text in a file of any size.

use std::{fs::File, io::Read, path::Path};

use memchr::memmem;

const PIECE_BYTES: u64 = 1 << 20;
/// How much of what is on each side of a match is given with it.
const CONTEXT_BYTES: usize = 32;

/// Whether the file has `text` at some point that `fits`, which is given that and what is around it.
pub fn file_has(path: impl AsRef<Path>, text: &str, fits: impl Fn(&str) -> bool) -> bool {
    let Ok(mut file) = File::open(path) else { return false };
    let (mut bytes, mut start) = (Vec::new(), 0);
    loop {
        let read = file.by_ref().take(PIECE_BYTES).read_to_end(&mut bytes);
        let is_last = read.ok() != Some(PIECE_BYTES as usize);
        let reach = text.len() + CONTEXT_BYTES;
        let end = if is_last { bytes.len() } else { bytes.len() - reach };
        let around = |at: usize| at.saturating_sub(CONTEXT_BYTES)..bytes.len().min(at + reach);
        let has_any = memmem::find_iter(&bytes, text)
            .filter(|at| (start..end).contains(at))
            .any(|at| fits(&String::from_utf8_lossy(&bytes[around(at)])));
        if has_any || is_last {
            return has_any;
        }
        bytes.drain(..end - CONTEXT_BYTES);
        start = CONTEXT_BYTES;
    }
}

#[test]
fn a_text_is_found_with_its_context_wherever_the_pieces_end() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for gap in [0, 3, 36, 37, 38, 70] {
        let [before, after] = [PIECE_BYTES as usize - gap, 99].map(|it| " ".repeat(it));
        std::fs::write(&file, [&before, "<text>", &after].concat()).unwrap();
        assert!(file_has(&file, "text", |it| it.contains("<text>")), "{gap}");
        assert!(!file_has(&file, "text", |it| !it.contains("<text>")), "{gap}");
    }
}
