//! Estimates which nodes hold the data that a task will read, for placement.
//!
//! A long range is probed at evenly spaced offsets, so the work is bounded whatever its length.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use futures::future::join_all;
use kiln_format::Link;
use kiln_types::{NodeId, Object, ObjectKind, PackId};

use super::{
    Reader,
    blob::{clamp, split},
};

/// A blob up to this size is taken to be all in its root's pack, whose holders its hint names.
const ONE_PACK_BYTES: u64 = 1 << 20;
/// About how many places in one task's ranges are probed, and the most that ever are.
const PROBES: u64 = 32;
const MAX_PROBES: usize = 64;
/// A pack is several times as long, so closer probes would say little more.
const MIN_PROBE_BYTES: u64 = 512 << 10;
/// The most nodes in an answer. Each of them is written to the log with the spawn.
const MAX_NODES: usize = 8;

impl Reader {
    /// The nodes that hold the most of `reads`, most first, with how many bytes each holds. In a
    /// large blob, a range shorter than `min_range_bytes` is left out.
    ///
    /// It is an estimate. Once the objects' upper nodes are cached, it is ready at once. Until
    /// then it may take as long as a read, so callers give it a limit.
    pub async fn near(
        &self,
        reads: &[(Object, Range<u64>)],
        min_range_bytes: u64,
    ) -> Vec<(NodeId, u64)> {
        let (mut shares, mut ranges) = (Vec::new(), Vec::new());
        for (object, range) in reads {
            let Some(root) = self.hinted_root(object) else { continue };
            let range = clamp(object, range);
            if root.part.len_bytes <= ONE_PACK_BYTES {
                shares.push((root.pack, len_bytes(&range)));
            } else if root.shape.kind == ObjectKind::Blob && len_bytes(&range) >= min_range_bytes {
                ranges.push((root, range));
            }
        }
        shares.extend(self.estimate_packs(ranges).await);
        let mut totals = BTreeMap::<NodeId, u64>::new();
        for (pack, len_bytes) in shares {
            for holder in self.cluster().holders(pack) {
                let total = totals.entry(holder.id).or_default();
                *total = total.saturating_add(len_bytes);
            }
        }
        let mut totals: Vec<_> = totals.into_iter().collect();
        totals.sort_by_key(|&(_, len_bytes)| Reverse(len_bytes));
        totals.truncate(MAX_NODES);
        totals
    }

    /// Estimates how many bytes of the ranges each pack has.
    async fn estimate_packs(&self, mut ranges: Vec<(Link, Range<u64>)>) -> Vec<(PackId, u64)> {
        ranges.sort_by_key(|(_, range)| Reverse(len_bytes(range)));
        let total_bytes = ranges.iter().map(|(_, it)| len_bytes(it)).fold(0, u64::saturating_add);
        let step_bytes = total_bytes.div_ceil(PROBES).max(MIN_PROBE_BYTES);
        let mut probes = Vec::new();
        for (root, range) in ranges {
            let pieces = split(range, step_bytes).take(MAX_PROBES - probes.len());
            probes.extend(pieces.map(|piece| self.probe(root, piece)));
        }
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// Takes all of `piece` to be in the pack that its middle is in, and learns that pack's holders.
    async fn probe(&self, root: Link, piece: Range<u64>) -> Option<(PackId, u64)> {
        let middle = piece.start.midpoint(piece.end);
        // A level-1 node is stored with its chunks.
        let (link, _) = self.descend(root, &(middle..middle + 1), 1).await.ok()?.pop()?;
        // One answer brings the locations of all that the root's pack refers to.
        for pack in [root.pack, link.pack] {
            if self.cluster().holders(link.pack).is_empty() {
                self.cluster().look_up(pack).await.ok()?;
            }
        }
        Some((link.pack, len_bytes(&piece)))
    }
}

fn len_bytes(range: &Range<u64>) -> u64 {
    range.end - range.start
}
