//! Detects sequential reads of a blob. A *run* is a series of reads that each start where the
//! previous one ended.

use std::ops::Range;

use kiln_format::{Hash, MAX_CHUNK_BYTES};
use kiln_types::Handle;

/// Shorter runs get no read-ahead, since the task may only want a header, or one small file of an
/// archive.
pub(super) const MIN_RUN_BYTES: u64 = MAX_CHUNK_BYTES as u64;
const MAX_AHEAD_BYTES: u64 = 32 << 20;
const MAX_RUNS: usize = 32;

/// One task's latest runs, with the latest last.
#[derive(Default)]
pub(super) struct Runs(Vec<Run>);

struct Run {
    blob: Hash,
    range: Range<u64>,
    guessed_to: u64,
}

impl Runs {
    /// Records a read, and returns the range to prefetch, if any. That never reaches further past
    /// the run than the run is long, so at most half of what is fetched is wasted.
    pub fn advance(&mut self, blob: Handle, read: &Range<u64>) -> Option<Range<u64>> {
        let is_continued = |run: &Run| run.range.end == read.start && run.blob == blob.hash;
        let mut run = match self.0.iter().rposition(is_continued) {
            Some(index) => self.0.remove(index),
            None => Run { blob: blob.hash, range: read.start..read.start, guessed_to: 0 },
        };
        let is_first_read = run.range.is_empty();
        run.range.end = read.end;
        let run_bytes = run.range.end - run.range.start;
        let window_bytes = run_bytes.min(MAX_AHEAD_BYTES);
        let end = read.end.saturating_add(window_bytes).min(blob.len_bytes);
        let ahead = run.guessed_to.max(read.end)..end;
        let is_running_out = ahead.start - read.end < window_bytes / 2;
        let is_due = !is_first_read && run_bytes >= MIN_RUN_BYTES && is_running_out;
        run.guessed_to = if is_due { end } else { run.guessed_to };
        if self.0.len() == MAX_RUNS {
            self.0.remove(0);
        }
        self.0.push(run);
        (is_due && !ahead.is_empty()).then_some(ahead)
    }
}

#[test]
fn only_a_long_run_is_fetched_ahead_and_each_byte_once() {
    let blob = Handle { kind: kiln_types::ObjectKind::Blob, len_bytes: 1 << 30, hash: [0; 32] };
    let guesses = |step: usize| {
        let (mut runs, starts) = (Runs::default(), (0..64u64 << 20).step_by(step));
        Vec::from_iter(starts.filter_map(|start| runs.advance(blob, &(start..start + 4096))))
    };
    assert!(guesses(8192).is_empty());
    let guesses = guesses(4096);
    assert!(guesses.len() < 30 && guesses.windows(2).all(|pair| pair[0].end == pair[1].start));
    assert!((64 << 20..=96 << 20).contains(&guesses[guesses.len() - 1].end));
}
