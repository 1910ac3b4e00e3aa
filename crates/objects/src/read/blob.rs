//! Reads ranges of blobs.

use std::ops::Range;

use bytes::Bytes;
use futures::{Stream, StreamExt, future::try_join, stream};
use kiln_format::{Link, MAX_CHUNK_BYTES};
use kiln_types::{Object, ObjectKind};

use super::{Reader, inline_bytes};
use crate::{StoreError, cluster::FetchFailure, error::Result};

const MAX_READ_BYTES: u64 = 1 << 30;

/// Smaller blobs are always read by whole chunks, since their readers are likely to read most of
/// them.
pub(super) const MIN_BLOB_BYTES_FOR_PROOFS: u64 = 8 << 20;

/// A long read holds only this much in chunks at once.
const WINDOW_BYTES: u64 = 16 << 20;
const STREAM_PIECE_BYTES: u64 = 2 << 20;

/// A walk yields after a level with more parts than this, since its nodes may all be in memory.
const PARTS_PER_YIELD: usize = 2048;

/// A chunk or a node, and the range of its own bytes that is wanted.
pub(super) type Touched = (Link, Range<u64>);

impl Reader {
    /// The part of `range` that lies within the blob.
    pub async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes> {
        let range = clamp(blob, &range);
        if let Some(bytes) = inline_bytes(blob).or_else(|| super::inline_log_bytes(blob)) {
            return Ok(bytes.slice(range.start as usize..range.end as usize));
        }
        if range.end - range.start > MAX_READ_BYTES {
            return Err(StoreError::Invalid("one read may take at most 1 GiB".into()));
        }
        self.walk(blob, ObjectKind::Blob, |root| self.read_from(root, range.clone())).await
    }

    /// Finds the chunks that `range` touches, and gets them from `Records::get` in `objects/read/records.rs`.
    /// A short read from a large blob tries a range proof first, which needs no chunk.
    async fn read_from(&self, root: Link, range: Range<u64>) -> Result<Bytes, FetchFailure> {
        if let Some(bytes) = self.read_by_proof(root, &range).await? {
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

    /// Walks down from `root`, and returns the parts at or below `level` that overlap `range`. All
    /// the nodes of one level are fetched together.
    pub(super) async fn descend(
        &self,
        root: Link,
        range: &Range<u64>,
        level: u8,
    ) -> Result<Vec<Touched>, FetchFailure> {
        let mut parts = vec![(root, range.clone())];
        while parts.first().is_some_and(|(link, _)| link.shape.level.is_none_or(|at| at > level)) {
            let (links, ranges): (Vec<_>, Vec<_>) = parts.drain(..).unzip();
            for (node, within) in self.nodes(&links).await?.into_iter().zip(ranges) {
                parts.extend(node.overlapping(within));
            }
            if parts.len() > PARTS_PER_YIELD {
                tokio::task::yield_now().await;
            }
        }
        Ok(parts)
    }

    /// Whether two blobs have the same chunks at the same places throughout `range`, which is inside
    /// both, and so the same bytes. It reads only their inner nodes, from the top down.
    pub async fn have_same_chunks(
        &self,
        a: &Object,
        b: &Object,
        range: Range<u64>,
    ) -> Result<bool> {
        let parts = async |blob: &Object, level: u8| {
            let range = &range;
            let parts =
                self.walk(blob, ObjectKind::Blob, |root| self.descend(root, range, level)).await?;
            Result::<_>::Ok(Vec::from_iter(
                parts.into_iter().map(|(link, within)| (link.part, within)),
            ))
        };
        if [a, b].iter().any(|blob| blob.handle.len_bytes <= MAX_CHUNK_BYTES as u64) {
            return Ok(a.handle == b.handle);
        }
        for level in [1, 0] {
            let (of_a, of_b) = try_join(parts(a, level), parts(b, level)).await?;
            if of_a == of_b {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads `range` in pieces, with a few on their way at once.
    pub fn stream(
        &self,
        blob: &Object,
        range: Range<u64>,
    ) -> impl Stream<Item = Result<Bytes>> + Send + Unpin + use<> {
        self.stream_ahead(blob, range, 12)
    }

    /// Like [`Self::stream`], with this many pieces on their way at once.
    pub fn stream_ahead(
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

    /// Prefetches `range` onto this node. Errors are ignored.
    pub(super) async fn warm(&self, blob: &Object, range: Range<u64>) {
        let Ok(root) = self.root(blob).await else { return };
        if self.read_by_proof(root, &range).await.is_ok_and(|bytes| bytes.is_none())
            && let Ok(chunks) = self.descend(root, &range, 0).await
        {
            for flight in self.records.warm(chunks.into_iter().map(|(link, _)| link)) {
                _ = flight.await;
            }
        }
    }

    /// Reads `range` through a range proof, without fetching its chunks. Returns `None` if the
    /// range is too long for that, its chunks are already here, or no proof arrives.
    async fn read_by_proof(
        &self,
        root: Link,
        range: &Range<u64>,
    ) -> Result<Option<Bytes>, FetchFailure> {
        let range_proofs = &self.memory.range_proofs;
        if root.part.len_bytes < MIN_BLOB_BYTES_FOR_PROOFS || !range_proofs.suits(range) {
            return Ok(None);
        }
        let Ok([(node, within)]) = <[_; 1]>::try_from(self.descend(root, range, 1).await?) else {
            return Ok(None);
        };
        let has_chunks = |node: &kiln_format::LinkedNode| {
            node.overlapping(within.clone()).all(|(chunk, _)| self.records.has(&chunk))
        };
        let is_here =
            self.records.has(&node) || self.cached_node(&node).is_some_and(|it| has_chunks(&it));
        if is_here || node.shape.level != Some(1) {
            return Ok(None);
        }
        Ok(range_proofs.get(node, within).await)
    }
}

pub(super) fn clamp(object: &Object, range: &Range<u64>) -> Range<u64> {
    let end = range.end.min(object.handle.len_bytes);
    range.start.min(end)..end
}

pub(super) fn split(
    Range { start, end }: Range<u64>,
    step_bytes: u64,
) -> impl Iterator<Item = Range<u64>> {
    (start..end)
        .step_by(step_bytes as usize)
        .map(move |at| at..end.min(at.saturating_add(step_bytes)))
}
