//! Hashes the bytes that a guest reads. Consecutive reads of a blob form a *run*, which is recorded
//! as one range.

use std::{collections::BTreeMap, ops::Range, sync::LazyLock};

use blake3::Hasher;
use bytes::Bytes;
use kiln_format::RecentMap;
use kiln_types::Handle;
use parking_lot::Mutex;

use super::{FirstRead, ObjectId, PART_BYTES, Recorder};
use crate::record::Digest;

/// A hasher takes 2 KB, so only this many runs of reads can still be extended.
const MAX_OPEN_RUNS: usize = 16;
/// A blob that is read in more pieces than this counts as read whole.
const MAX_RANGES: usize = 1 << 16;

/// A shorter read is hashed about as quickly as it would be remembered.
const MIN_REMEMBERED_BYTES: u64 = 32 << 10;
const REMEMBERED_RUNS: usize = 512;

/// A blob, and where a run of it starts and ends.
type RunKey = (Handle, u64, u64);

/// The hashers of the latest runs of any attempt. A handle decides its bytes, so
/// this changes no record. A node's tasks often read the same ranges, such as an index or common headers.
static HASHED_RUNS: LazyLock<Mutex<RecentMap<RunKey, Hasher>>> =
    LazyLock::new(|| Mutex::new(RecentMap::new(REMEMBERED_RUNS)));

/// The runs that can still be extended, least recently extended first.
#[derive(Default)]
pub(super) struct OpenRuns(Vec<ReadRun>);

struct ReadRun {
    blob: ObjectId,
    range: Range<u64>,
    hasher: Hasher,
}

impl Recorder {
    pub(super) fn note_range(&mut self, blob: ObjectId, range: Range<u64>, pieces: &[Bytes]) {
        if range.is_empty() {
            return self.add_range(blob, range, Hasher::new().finalize().into());
        }
        let handle = self.row(blob).object().map(|object| object.handle);
        if range == (0..handle.map_or(0, |it| it.len_bytes)) {
            self.note_whole_read(blob);
            return self.observe_whole(blob);
        }
        let runs = &mut self.runs.0;
        let mut run =
            match runs.iter().position(|it| it.blob == blob && it.range.end == range.start) {
                Some(index) => runs.remove(index),
                None => ReadRun { blob, range: range.clone(), hasher: Hasher::new() },
            };
        run.range.end = range.end;
        let key = handle.filter(|_| range.end - range.start >= MIN_REMEMBERED_BYTES);
        let key = key.map(|handle| (handle, run.range.start, run.range.end));
        match key.and_then(|key| HASHED_RUNS.lock().get(&key).cloned()) {
            Some(hasher) => run.hasher = hasher,
            None => {
                pieces.iter().for_each(|piece| _ = run.hasher.update(piece));
                key.inspect(|&key| _ = HASHED_RUNS.lock().insert(key, run.hasher.clone()));
            }
        }
        let digest = || run.hasher.finalize().into();
        self.first_read.get_or_insert_with(|| FirstRead { blob, range, digest: digest() });
        runs.push(run);
        self.close_runs(MAX_OPEN_RUNS);
    }

    /// A file that is observed whole, as for its time, still serves as the first read.
    pub(super) fn note_whole_read(&mut self, blob: ObjectId) {
        let range = 0..self.row(blob).object().map_or(0, |object| object.handle.len_bytes);
        if !range.is_empty() {
            self.first_read.get_or_insert(FirstRead { blob, range, digest: Digest::default() });
        }
    }

    /// Closes the oldest runs of reads, until at most `kept_count` are open.
    pub(super) fn close_runs(&mut self, kept_count: usize) {
        while self.runs.0.len() > kept_count {
            let ReadRun { blob, range, hasher } = self.runs.0.remove(0);
            self.add_range(blob, range, hasher.finalize().into());
        }
    }

    pub(super) fn add_range(&mut self, blob: ObjectId, range: Range<u64>, digest: Digest) {
        let ranges = &mut self.parts_mut(blob).ranges;
        if ranges.len() >= MAX_RANGES {
            self.observe_whole(blob);
        } else if ranges.insert((range.start, range.end), digest).is_none() {
            self.size_bytes += PART_BYTES;
        }
    }
}

/// The ranges that no other range implies, or `None` if together they are the whole blob.
pub(super) fn minimal_ranges(
    ranges: &BTreeMap<(u64, u64), Digest>,
    len_bytes: u64,
) -> Option<Vec<(Range<u64>, Digest)>> {
    let mut kept = Vec::<(Range<u64>, Digest)>::new();
    let mut reached = 0;
    let mut has_gap = false;
    for (&(start, end), &digest) in ranges {
        if end <= reached {
            continue;
        }
        // An empty range says only that the blob is that long, which any later range says too.
        kept.pop_if(|(last, _)| last.start == start || last.is_empty());
        has_gap |= start > reached;
        reached = end;
        kept.push((start..end, digest));
    }
    (has_gap || reached < len_bytes || kept.is_empty()).then_some(kept)
}
