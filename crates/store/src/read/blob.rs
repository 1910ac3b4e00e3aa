//! Reads ranges of blobs, and fetches ahead of readers.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, future::join_all, stream};
use kiln_format::{Hash, Link, Recent};
use kiln_types::{Home, Kind, Object};

use super::{Reader, inline_bytes};
use crate::{StoreError, cluster::Gone, error::Result};

const MAX_READ_BYTES: u64 = 1 << 30;

/// Whoever reads a smaller blob is likely to read most of it.
const MIN_EXCERPTED_BYTES: u64 = 8 << 20;

/// A long read holds only this much in chunks at once.
const WINDOW_BYTES: u64 = 16 << 20;
const STREAM_PIECE_BYTES: u64 = 2 << 20;

/// The rest of a task's input is left to read-ahead.
const MAX_PREFETCH_BYTES: u64 = 32 << 20;
const MAX_PREFETCH_WAIT: Duration = Duration::from_secs(2);

/// Reads must have run on for this long before any are guessed at, or small files inside a
/// snapshot would drag their neighbours in.
const MIN_STREAK_BYTES: u64 = 4 << 20;
const MAX_AHEAD_BYTES: u64 = 32 << 20;

/// What read-ahead goes by.
pub(super) struct Streaks {
    /// Runs of sequential reads, by blob and by where the next read would start.
    running: Recent<(Hash, u64), Streak>,
    /// Where the long ranges that tasks have named end, by blob and by where they start.
    named_ends: Recent<(Hash, u64), u64>,
}

impl Default for Streaks {
    fn default() -> Self {
        Self { running: Recent::new(896), named_ends: Recent::new(896) }
    }
}

struct Streak {
    start: u64,
    fetched_to: u64,
    /// Set if a task has said how far it will read.
    named_end: Option<u64>,
}

/// A chunk or a node, and the range of its own bytes that is wanted.
pub(super) type Touched = (Link, Range<u64>);

impl Reader {
    /// The part of `range` that lies within the blob.
    pub async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes> {
        let range = clamp(blob, &range);
        if let Some(bytes) = inline_bytes(blob) {
            return Ok(bytes.slice(range.start as usize..range.end as usize));
        }
        if range.end - range.start > MAX_READ_BYTES {
            return Err(StoreError::Invalid("one read may take at most 1 GiB".into()));
        }
        self.read_ahead(blob, &range);
        self.walk(blob, Kind::Blob, |root| self.read_from(root, range.clone())).await
    }

    /// Reads `range` in pieces, with a few on their way at once.
    pub fn stream(
        &self,
        blob: &Object,
        range: Range<u64>,
    ) -> impl Stream<Item = Result<Bytes>> + Send + Unpin + use<> {
        self.stream_ahead(blob, range, 12)
    }

    pub(crate) fn stream_ahead(
        &self,
        blob: &Object,
        range: Range<u64>,
        piece_count: usize,
    ) -> impl Stream<Item = Result<Bytes>> + Send + Unpin + use<> {
        let (this, blob, range) = (self.clone(), blob.clone(), clamp(blob, &range));
        let read = move |piece| {
            let (this, blob) = (this.clone(), blob.clone());
            async move { this.read(&blob, piece).await }
        };
        stream::iter(split(range, STREAM_PIECE_BYTES)).map(read).buffered(piece_count)
    }

    /// Brings the start of what a task will read onto this node. It gives up quietly, and soon.
    pub async fn prefetch(&self, reads: &[(Object, Range<u64>)]) {
        let mut left_bytes = MAX_PREFETCH_BYTES;
        let mut fetches = Vec::new();
        for (object, range) in reads.iter().filter(|(it, _)| matches!(it.home, Home::Pack { .. })) {
            let Range { start, end } = clamp(object, range);
            if end - start >= MIN_STREAK_BYTES {
                self.memory.streaks.lock().named_ends.insert((object.handle.hash, start), end);
            }
            let len_bytes = left_bytes.min(end - start);
            if object.handle.kind == Kind::Blob && len_bytes > 0 {
                left_bytes -= len_bytes;
                fetches.push(self.warm(object, start..start + len_bytes));
            }
        }
        if !fetches.is_empty() {
            self.cluster().within(MAX_PREFETCH_WAIT, join_all(fetches)).await;
        }
    }

    async fn warm(&self, blob: &Object, range: Range<u64>) {
        let Ok(root) = self.root(blob).await else { return };
        if self.excerpt(root, &range).await.is_ok_and(|excerpt| excerpt.is_none())
            && let Ok(chunks) = self.descend(root, &range, 0).await
        {
            for flight in self.records.warm(chunks.into_iter().map(|(link, _)| link)) {
                _ = flight.await;
            }
        }
    }

    fn read_ahead(&self, blob: &Object, range: &Range<u64>) {
        if blob.handle.len_bytes <= MIN_STREAK_BYTES || !self.records.has_disk() {
            return;
        }
        let (mut streaks, key) = (self.memory.streaks.lock(), (blob.handle.hash, range.start));
        let mut streak = streaks.running.remove(&key).unwrap_or_else(|| {
            let named_end = streaks.named_ends.get(&key).copied();
            Streak { start: range.start, fetched_to: 0, named_end }
        });
        let run_bytes = range.start - streak.start;
        let until = match streak.named_end {
            Some(end) if range.end <= end => range.end.saturating_add(MAX_AHEAD_BYTES).min(end),
            _ if run_bytes < MIN_STREAK_BYTES => range.end,
            _ => range.end.saturating_add(run_bytes.min(MAX_AHEAD_BYTES)),
        };
        let ahead = clamp(blob, &(streak.fetched_to.max(range.end)..until));
        if ahead.end - ahead.start >= STREAM_PIECE_BYTES {
            streak.fetched_to = ahead.end;
            let (this, blob) = (self.clone(), blob.clone());
            self.cluster().runtime.spawn(async move { this.warm(&blob, ahead).await });
        }
        streaks.running.insert((blob.handle.hash, range.end), streak);
    }

    async fn read_from(&self, root: Link, range: Range<u64>) -> Result<Bytes, Gone> {
        if let Some(bytes) = self.excerpt(root, &range).await? {
            return Ok(bytes);
        }
        let len_bytes = (range.end - range.start) as usize;
        let mut bytes = Vec::new();
        for window in split(range, WINDOW_BYTES) {
            let (links, ranges): (Vec<_>, Vec<_>) =
                self.descend(root, &window, 0).await?.into_iter().unzip();
            for (chunk, within) in self.records.get(&links).await?.into_iter().zip(ranges) {
                let piece = chunk.slice(within.start as usize..within.end as usize);
                if piece.len() == len_bytes {
                    return Ok(piece);
                }
                bytes.reserve_exact(len_bytes - bytes.len());
                bytes.extend_from_slice(&piece);
            }
        }
        Ok(bytes.into())
    }

    /// The bytes in `range`, if it is short and they can be had without their chunks.
    async fn excerpt(&self, root: Link, range: &Range<u64>) -> Result<Option<Bytes>, Gone> {
        let excerpts = &self.memory.excerpts;
        if root.part.len_bytes < MIN_EXCERPTED_BYTES || !excerpts.suits(range) {
            return Ok(None);
        }
        let Ok([(node, within)]) = <[_; 1]>::try_from(self.descend(root, range, 1).await?) else {
            return Ok(None);
        };
        let has_chunks = |node: &kiln_format::Linked| {
            node.overlapping(within.clone()).all(|(chunk, _)| self.records.has(&chunk))
        };
        let is_here =
            self.records.has(&node) || self.cached_node(&node).is_some_and(|it| has_chunks(&it));
        if is_here || node.shape.level != Some(1) {
            return Ok(None);
        }
        Ok(excerpts.get(node, within).await)
    }

    /// The parts at or below `level` that overlap `range`. Each level is fetched in one go.
    pub(super) async fn descend(
        &self,
        root: Link,
        range: &Range<u64>,
        level: u8,
    ) -> Result<Vec<Touched>, Gone> {
        let mut parts = vec![(root, range.clone())];
        while parts.first().is_some_and(|(link, _)| link.shape.level.is_none_or(|at| at > level)) {
            let (links, ranges): (Vec<_>, Vec<_>) = parts.drain(..).unzip();
            for (node, within) in self.nodes(&links).await?.into_iter().zip(ranges) {
                parts.extend(node.overlapping(within));
            }
        }
        Ok(parts)
    }
}

pub(super) fn clamp(object: &Object, range: &Range<u64>) -> Range<u64> {
    let end = range.end.min(object.handle.len_bytes);
    range.start.min(end)..end
}

fn split(Range { start, end }: Range<u64>, step_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    (start..end)
        .step_by(step_bytes as usize)
        .map(move |at| at..end.min(at.saturating_add(step_bytes)))
}
