//! A second form of a chunk, in which holders store it and send it. Nothing that is hashed knows of it.
//!
//! It is the first half of the chunk's hash, and then a Zstandard frame. Nobody can make a chunk that
//! starts with half of its own hash, so a record needs no flag to say which form it has.

use std::cell::RefCell;

use bytes::Bytes;
use zstd::zstd_safe::{CCtx, DCtx, get_frame_content_size};

use crate::{Hash, MAX_CHUNK_BYTES};

const MARK_BYTES: usize = 16;
/// Level 3 saves a hundredth more, for a third more time.
const LEVEL: i32 = 1;
const MIN_BYTES: usize = 256;
const SAMPLES: usize = 4;
const SAMPLE_BYTES: usize = MIN_BYTES / SAMPLES;
/// 256 random bytes have 162 different values, give or take 5.
const MIN_VALUES_IF_RANDOM: usize = 140;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static EXPANDER: RefCell<DCtx<'static>> = RefCell::default();
}

/// Whether [`compress`] would try. Even a try that fails costs three times as much as hashing.
pub fn may_shrink(chunk: &[u8]) -> bool {
    if chunk.len() < MIN_BYTES {
        return false;
    }
    let mut is_seen = [false; 256];
    for part in chunk.chunks_exact(chunk.len() / SAMPLES).take(SAMPLES) {
        part[..SAMPLE_BYTES].iter().for_each(|&byte| is_seen[usize::from(byte)] = true);
    }
    is_seen.iter().filter(|&&it| it).count() < MIN_VALUES_IF_RANDOM
}

/// The compressed form of the chunk that `hash` names, if that saves an eighth.
pub fn compress(hash: &Hash, chunk: &[u8]) -> Option<Vec<u8>> {
    may_shrink(chunk).then_some(())?;
    let mut stored = vec![0; chunk.len() / 8 * 7];
    let (mark, frame) = stored.split_at_mut(MARK_BYTES);
    mark.copy_from_slice(&hash[..MARK_BYTES]);
    let frame_bytes = COMPRESSOR.with_borrow_mut(|it| it.compress(frame, chunk, LEVEL)).ok()?;
    stored.truncate(MARK_BYTES + frame_bytes);
    Some(stored)
}

/// The plain form of a record that has either. It is not verified, and one that cannot be expanded is
/// returned as it is, to fail its verification.
pub fn expand(hash: &Hash, record: Bytes) -> Bytes {
    let expanded = record.strip_prefix(&hash[..MARK_BYTES]).and_then(|frame| {
        let len_bytes = get_frame_content_size(frame).ok()??;
        (len_bytes <= MAX_CHUNK_BYTES as u64).then_some(())?;
        let mut chunk = Vec::with_capacity(len_bytes as usize);
        EXPANDER.with_borrow_mut(|it| it.decompress(&mut chunk, frame)).ok().map(|_| chunk)
    });
    expanded.map_or(record, Bytes::from)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RecordKind, chunk_hash};

    const TEXT: &[u8] = include_bytes!("pack.rs");

    #[test]
    fn text_shrinks_to_under_half_and_random_bytes_are_not_tried() {
        let hash = chunk_hash(TEXT);
        let stored = compress(&hash, TEXT).unwrap();
        assert!(stored.len() < TEXT.len() / 2);
        assert_eq!(expand(&hash, stored.into()), TEXT);
        assert_eq!(expand(&hash, TEXT.into()), TEXT);

        let mut random = vec![0; 1 << 20];
        blake3::Hasher::new().finalize_xof().fill(&mut random);
        assert!(!random.chunks(4099).any(may_shrink));
        assert!((0..600).all(|len| compress(&hash, &vec![0; len]).is_some() == (len >= MIN_BYTES)));
    }

    #[test]
    fn a_damaged_or_oversized_frame_never_gives_other_bytes_that_verify() {
        let hash = chunk_hash(TEXT);
        let stored = compress(&hash, TEXT).unwrap();
        for seed in 0..2_000 {
            let record = expand(&hash, kiln_fuzz::damaged(&stored, seed).into());
            assert!(record.len() <= MAX_CHUNK_BYTES);
            assert_eq!(RecordKind::Chunk.verifies(&hash, &record), record == TEXT);
        }
        let bomb = Bytes::from(compress(&hash, &vec![0; MAX_CHUNK_BYTES + 1]).unwrap());
        assert_eq!(expand(&hash, bomb.clone()), bomb);
    }
}
