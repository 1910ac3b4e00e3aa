//! Generates a workload's objects as streams, with a few threads working ahead of the reader.

use std::{
    collections::BTreeMap,
    io::{self, BufRead, Cursor, Read},
    ops::Range,
    sync::{Arc, mpsc},
    thread,
};

use serde::Serialize;

const BLOCK_BYTES: u64 = 2 << 20;
const THREADS_PER_STREAM: usize = 4;

/// How to make any part of one object. Its bases and edits are flattened into runs.
#[derive(Debug, Serialize)]
pub struct Recipe {
    pub len_bytes: u64,
    /// By where each starts. A run ends where the next starts, and one starts at zero.
    runs: BTreeMap<u64, Run>,
}

/// Bytes from the stream of `seed`, laid over the object so that the stream starts at `origin`.
#[derive(Clone, Copy, Debug, Serialize)]
struct Run {
    seed: u64,
    origin: u64,
}

impl Recipe {
    pub fn new(len_bytes: u64, seed: u64) -> Self {
        Self { len_bytes, runs: [(0, Run { seed, origin: 0 })].into() }
    }

    /// Replaces `range` with the start of the stream of `seed`.
    pub fn overwrite(&mut self, range: Range<u64>, seed: u64) {
        if range.is_empty() {
            return;
        }
        self.runs.insert(range.end, self.run_at(range.end));
        self.runs.extract_if(range.clone(), |_, _| true).for_each(drop);
        self.runs.insert(range.start, Run { seed, origin: range.start });
    }

    /// Whether it is one stream, with no edits.
    pub fn is_original(&self) -> bool {
        self.runs.len() == 1
    }

    /// Equal for recipes that are equal, and so make the same bytes.
    pub fn fingerprint(&self) -> blake3::Hash {
        blake3::hash(&postcard::to_stdvec(self).expect("plain data always encodes"))
    }

    fn run_at(&self, offset: u64) -> Run {
        *self.runs.range(..=offset).next_back().expect("a run starts at zero").1
    }

    fn bytes(&self, range: Range<u64>) -> Vec<u8> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let mut offset = range.start;
        while offset < range.end {
            let Run { seed, origin } = self.run_at(offset);
            let next = self.runs.range(offset + 1..).next();
            let end = next.map_or(range.end, |(&start, _)| start.min(range.end));
            let mut stream = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
            stream.set_position(offset - origin);
            stream.fill(&mut bytes[(offset - range.start) as usize..(end - range.start) as usize]);
            offset = end;
        }
        bytes
    }

    /// The bytes in `range`. The stream holds two blocks for each thread at most, and its threads
    /// end when it is dropped.
    pub fn stream(self: &Arc<Self>, range: Range<u64>) -> impl Read + Send + use<> {
        let block_count = (range.end - range.start).div_ceil(BLOCK_BYTES) as usize;
        let thread_count = block_count.min(THREADS_PER_STREAM);
        let start_thread = |first_block| {
            let (sender, receiver) = mpsc::sync_channel(1);
            let (recipe, end) = (self.clone(), range.end);
            let starts = range.clone().step_by(BLOCK_BYTES as usize);
            thread::spawn(move || {
                (starts.skip(first_block).step_by(thread_count))
                    .map(|start| recipe.bytes(start..end.min(start.saturating_add(BLOCK_BYTES))))
                    .try_for_each(|block| sender.send(block))
            });
            receiver
        };
        let makers: Vec<_> = (0..thread_count).map(start_thread).collect();
        let blocks = (0..block_count).map(move |block| makers[block % thread_count].recv());
        Stream { blocks, block: Cursor::default() }
    }
}

struct Stream<Blocks> {
    blocks: Blocks,
    block: Cursor<Vec<u8>>,
}

impl<Blocks: Iterator<Item = Result<Vec<u8>, mpsc::RecvError>>> Read for Stream<Blocks> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.block.fill_buf()?.is_empty()
            && let Some(block) = self.blocks.next()
        {
            self.block = Cursor::new(block.map_err(io::Error::other)?);
        }
        self.block.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(seed: u64, bytes: &mut [u8]) {
        blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(bytes);
    }

    #[test]
    fn a_stream_equals_the_object_edited_in_memory() {
        let (block, len_bytes) = (BLOCK_BYTES, 5 * BLOCK_BYTES + 17);
        let edits = [
            0..10,
            5..block + 9,
            100..200,
            150..150,
            90..100,
            block..3 * block,
            2 * block..2 * block + 1,
            block - 1..block + 1,
            len_bytes - 3..len_bytes + 50,
        ];
        let (mut recipe, mut whole) = (Recipe::new(len_bytes, 77), vec![0; len_bytes as usize]);
        fill(77, &mut whole);
        for (seed, range) in (0..).zip(edits) {
            fill(seed, &mut whole[range.start as usize..range.end.min(len_bytes) as usize]);
            recipe.overwrite(range, seed);
        }
        let recipe = Arc::new(recipe);
        for range in [0..len_bytes, 7..7, 120..block + 121] {
            let mut streamed = Vec::new();
            recipe.stream(range.clone()).read_to_end(&mut streamed).unwrap();
            assert!(streamed == whole[range.start as usize..range.end as usize], "{range:?}");
        }
    }
}
