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

use crate::{FormatError, Link, LinkedNode, Part, chunk_hash, record::CHUNK_KEY};

/// A range of the bytes under one level-1 node, with the hashes that prove them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeProof {
    /// The node's record.
    pub node: Bytes,
    /// One for each chunk that [`LinkedNode::overlapping`] gives.
    pub chunk_proofs: Vec<ChunkProof>,
}

/// The 1 KiB blocks of one chunk that a range touches, and the sibling hashes that link them to the
/// chunk's hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChunkProof {
    blocks: Bytes,
    /// The hashes of the subtrees that were left out, from left to right.
    siblings: Vec<ChainingValue>,
}

impl LinkedNode {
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

impl RangeProof {
    /// About what it takes to send.
    pub fn size_bytes(&self) -> usize {
        self.node.len() + self.chunk_proofs.iter().map(ChunkProof::size_bytes).sum::<usize>()
    }

    /// Verifies the proof, and returns the bytes in `range` of the level-1 node that `link` names.
    /// This enforces promise 3, true bytes.
    pub fn open(&self, link: &Link, range: Range<u64>) -> Result<Bytes, FormatError> {
        let node = LinkedNode::decode(&link.part.hash, &self.node)?;
        link.admit(&node)?;
        if link.shape.level != Some(1) || link.shape.kind != kiln_types::ObjectKind::Blob {
            return Err(FormatError::Malformed("a range proof is not of a blob's level-1 node"));
        }
        let (mut bytes, mut chunk_proofs) = (Vec::new(), self.chunk_proofs.iter());
        for (chunk, within) in node.overlapping(range) {
            let within = within.start as usize..within.end as usize;
            let opened = chunk_proofs.next().and_then(|cut| cut.open(chunk.part, within));
            bytes.extend_from_slice(opened.ok_or(FormatError::Corrupt)?);
        }
        Ok(bytes.into())
    }
}

impl ChunkProof {
    /// The blocks of `chunk` that hold `range`.
    pub fn new(chunk: &Bytes, range: Range<usize>) -> Self {
        let (kept, mut siblings) = (whole_blocks(range, chunk.len()), Vec::new());
        let mut spans = vec![0..chunk.len(); 1];
        while let Some(span) = spans.pop() {
            match Overlap::of(&span, &kept) {
                Overlap::None => siblings.push(subtree_hash(span.start, &chunk[span])),
                Overlap::Some => spans.extend(halves(span).into_iter().rev()),
                Overlap::All => {}
            }
        }
        Self { blocks: chunk.slice(kept), siblings }
    }

    /// About what it takes to send.
    pub fn size_bytes(&self) -> usize {
        self.blocks.len() + size_of_val(&self.siblings[..])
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
            let mut siblings = self.siblings.iter().copied();
            let [left, right] = halves(whole).map(|half| self.hash_of(half, &kept, &mut siblings));
            merge_subtrees_root(&left?, &right?, Mode::KeyedHash(&CHUNK_KEY)).into()
        };
        let within = range.start - kept.start..range.end - kept.start;
        self.blocks.get(within).filter(|_| hash == chunk.hash)
    }

    fn hash_of(
        &self,
        span: Range<usize>,
        kept: &Range<usize>,
        siblings: &mut impl Iterator<Item = ChainingValue>,
    ) -> Option<ChainingValue> {
        match Overlap::of(&span, kept) {
            Overlap::None => siblings.next(),
            Overlap::All => {
                let blocks = &self.blocks[span.start - kept.start..span.end - kept.start];
                Some(subtree_hash(span.start, blocks))
            }
            Overlap::Some => {
                let [left, right] = halves(span).map(|half| self.hash_of(half, kept, siblings));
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
    fn a_chunk_proof_opens_to_the_true_bytes_or_not_at_all() {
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
            let cut = ChunkProof::new(&chunk, range.clone());
            assert_eq!(cut.open(part, range.clone()), Some(&chunk[range.clone()]));
            assert!(cut.blocks.len() < range.len() + 2 * BLOCK_BYTES);
            assert!(cut.open(part, other.clone()).is_none_or(|bytes| *bytes == chunk[other]));

            let mut blocks = cut.blocks.to_vec();
            blocks[rng.random_range(0..cut.blocks.len())] ^= 1;
            assert_eq!(
                ChunkProof { blocks: blocks.into(), ..cut.clone() }.open(part, range.clone()),
                None
            );
            for index in 0..cut.siblings.len() {
                let (mut flipped, mut short) = (cut.clone(), cut.clone());
                flipped.siblings[index][0] ^= 1;
                short.siblings.remove(index);
                assert!([flipped, short].iter().all(|it| it.open(part, range.clone()).is_none()));
            }
        }
    }
}
