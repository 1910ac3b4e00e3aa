//! A few bytes of a blob, with the proof that they are its bytes.
//!
//! A chunk's BLAKE3 hash is itself the root of a tree over blocks of 1 KiB. So the blocks that a
//! range touches, and the hashes of the subtrees beside them, stand in for the whole chunk.

use std::ops::Range;

use blake3::{
    CHUNK_LEN as BLOCK_BYTES, Hasher,
    hazmat::{
        ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root,
        merge_subtrees_root,
    },
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{FormatError, Link, Linked, Part, chunk_hash, record::CHUNK_KEY};

/// Part of what lies under one level-1 node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    /// The node's record.
    pub node: Bytes,
    /// One for each chunk that [`Linked::overlapping`] gives.
    pub cuts: Vec<Cut>,
}

/// Whole blocks of one chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cut {
    blocks: Bytes,
    /// The hashes of the subtrees that were left out, from left to right.
    beside: Vec<ChainingValue>,
}

impl Linked {
    /// The children that `range` of this node's bytes touches, each with the range within it.
    pub fn overlapping(&self, range: Range<u64>) -> impl Iterator<Item = (Link, Range<u64>)> {
        let mut offset = 0_u64;
        self.children().filter_map(move |child| {
            let start = offset;
            offset = offset.saturating_add(child.part.len_bytes);
            let (from, to) = (range.start.max(start), range.end.min(offset));
            (from < to).then(|| (child, from - start..to - start))
        })
    }
}

impl Excerpt {
    /// The bytes in `range` of the level-1 node that `link` names. Promise 3: only the true ones.
    pub fn open(&self, link: &Link, range: Range<u64>) -> Result<Bytes, FormatError> {
        let node = Linked::decode(&link.part.hash, &self.node)?;
        link.admit(&node)?;
        if link.shape.level != Some(1) || link.shape.kind != kiln_types::Kind::Blob {
            return Err(FormatError::Malformed("an excerpt is not of a blob's level-1 node"));
        }
        let (mut bytes, mut cuts) = (Vec::new(), self.cuts.iter());
        for (chunk, within) in node.overlapping(range) {
            let within = within.start as usize..within.end as usize;
            let opened = cuts.next().and_then(|cut| cut.open(chunk.part, within));
            bytes.extend_from_slice(opened.ok_or(FormatError::Corrupt)?);
        }
        Ok(bytes.into())
    }
}

impl Cut {
    /// The blocks of `chunk` that hold `range`.
    pub fn new(chunk: &Bytes, range: Range<usize>) -> Self {
        let (kept, mut beside) = (whole_blocks(range, chunk.len()), Vec::new());
        let mut spans = vec![0..chunk.len(); 1];
        while let Some(span) = spans.pop() {
            match Overlap::of(&span, &kept) {
                Overlap::None => beside.push(subtree_hash(span.start, &chunk[span])),
                Overlap::Some => spans.extend(halves(span).into_iter().rev()),
                Overlap::All => {}
            }
        }
        Self { blocks: chunk.slice(kept), beside }
    }

    /// About what it takes to send.
    pub fn size_bytes(&self) -> usize {
        self.blocks.len() + size_of_val(&self.beside[..])
    }

    fn open(&self, chunk: Part, range: Range<usize>) -> Option<&[u8]> {
        let whole = 0..chunk.len_bytes as usize;
        let kept = whole_blocks(range.clone(), whole.end);
        if self.blocks.len() != kept.len() {
            return None;
        }
        let hash = if kept == whole {
            chunk_hash(&self.blocks)
        } else {
            let mut beside = self.beside.iter().copied();
            let [left, right] = halves(whole).map(|half| self.hash_of(half, &kept, &mut beside));
            merge_subtrees_root(&left?, &right?, Mode::KeyedHash(&CHUNK_KEY)).into()
        };
        let within = range.start - kept.start..range.end - kept.start;
        self.blocks.get(within).filter(|_| hash == chunk.hash)
    }

    fn hash_of(
        &self,
        span: Range<usize>,
        kept: &Range<usize>,
        beside: &mut impl Iterator<Item = ChainingValue>,
    ) -> Option<ChainingValue> {
        match Overlap::of(&span, kept) {
            Overlap::None => beside.next(),
            Overlap::All => {
                let blocks = &self.blocks[span.start - kept.start..span.end - kept.start];
                Some(subtree_hash(span.start, blocks))
            }
            Overlap::Some => {
                let [left, right] = halves(span).map(|half| self.hash_of(half, kept, beside));
                Some(merge_subtrees_non_root(&left?, &right?, Mode::KeyedHash(&CHUNK_KEY)))
            }
        }
    }
}

/// How much of a subtree is kept. One block is kept whole or not at all.
enum Overlap {
    None,
    Some,
    All,
}

impl Overlap {
    fn of(span: &Range<usize>, kept: &Range<usize>) -> Self {
        if kept.start <= span.start && span.end <= kept.end {
            Self::All
        } else if span.end <= kept.start || kept.end <= span.start {
            Self::None
        } else {
            Self::Some
        }
    }
}

fn whole_blocks(range: Range<usize>, len_bytes: usize) -> Range<usize> {
    let end = range.end.min(len_bytes).next_multiple_of(BLOCK_BYTES).min(len_bytes);
    range.start.min(end) / BLOCK_BYTES * BLOCK_BYTES..end
}

/// `span` must be longer than a block.
fn halves(span: Range<usize>) -> [Range<usize>; 2] {
    let middle = span.start + left_subtree_len(span.len() as u64) as usize;
    [span.start..middle, middle..span.end]
}

fn subtree_hash(offset: usize, bytes: &[u8]) -> ChainingValue {
    Hasher::new_keyed(&CHUNK_KEY).set_input_offset(offset as u64).update(bytes).finalize_non_root()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_cut_opens_to_the_true_bytes_or_not_at_all() {
        let mut rng = StdRng::seed_from_u64(1);
        for round in 0..3_000 {
            let len_bytes = rng.random_range(1..=[1024, 4097, 100_000][round % 3]);
            let chunk: Bytes = (0..len_bytes).map(|at| (at * 7 + at / 251) as u8).collect();
            let part = Part { hash: chunk_hash(&chunk), len_bytes: len_bytes as u64 };
            let mut any_range = || {
                let start = rng.random_range(0..len_bytes);
                start..rng.random_range(start + 1..=len_bytes)
            };
            let (range, other) = (any_range(), any_range());
            let cut = Cut::new(&chunk, range.clone());
            assert_eq!(cut.open(part, range.clone()), Some(&chunk[range.clone()]));
            assert!(cut.blocks.len() < range.len() + 2 * BLOCK_BYTES);
            assert!(cut.open(part, other.clone()).is_none_or(|bytes| *bytes == chunk[other]));

            let mut blocks = cut.blocks.to_vec();
            blocks[rng.random_range(0..cut.blocks.len())] ^= 1;
            assert_eq!(
                Cut { blocks: blocks.into(), ..cut.clone() }.open(part, range.clone()),
                None
            );
            for index in 0..cut.beside.len() {
                let (mut flipped, mut short) = (cut.clone(), cut.clone());
                flipped.beside[index][0] ^= 1;
                short.beside.remove(index);
                assert!([flipped, short].iter().all(|it| it.open(part, range.clone()).is_none()));
            }
        }
    }
}
