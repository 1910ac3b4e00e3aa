//! Says which nodes hold what a task will read, for placement.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use futures::future::join_all;
use kiln_format::Link;
use kiln_types::{Kind, NodeId, Object, PackId};

use super::{Reader, blob::clamp};

/// For less than this, finding out would take about as long as moving the bytes.
const WORTH_ASKING_BYTES: u64 = 1 << 20;

/// Of a longer range, only the start is looked at.
const MAX_RANGE_BYTES: u64 = 1 << 30;
/// Each of them is written in the log with the spawn.
const MAX_NODES: usize = 3;

impl Reader {
    /// The nodes that hold the most of `reads`, most first, with how many bytes each holds.
    ///
    /// It is an estimate. Once the objects' upper nodes are cached, it is ready at once. Until
    /// then it may take as long as a read, so callers give it a limit.
    pub async fn near(&self, reads: &[(Object, Range<u64>)]) -> Vec<(NodeId, u64)> {
        let mut totals = BTreeMap::<NodeId, u64>::new();
        let shares = join_all(reads.iter().map(|(object, range)| self.shares(object, range))).await;
        for (pack, len_bytes) in shares.into_iter().flatten().flatten() {
            for holder in self.cluster().holders(pack) {
                *totals.entry(holder.id).or_default() += len_bytes;
            }
        }
        let mut totals: Vec<_> = totals.into_iter().collect();
        totals.sort_by_key(|&(_, len_bytes)| Reverse(len_bytes));
        totals.truncate(MAX_NODES);
        totals
    }

    /// How much of `range` is in each pack.
    async fn shares(&self, object: &Object, range: &Range<u64>) -> Option<Vec<(PackId, u64)>> {
        let root = self.hinted_root(object).filter(|root| root.shape.kind == Kind::Blob)?;
        let Range { start, end } = clamp(object, range);
        let range = start..end.min(start.saturating_add(MAX_RANGE_BYTES));
        if object.handle.len_bytes <= WORTH_ASKING_BYTES {
            return Some(vec![(root.pack, end - start)]);
        }
        if end - start < WORTH_ASKING_BYTES {
            return None;
        }
        self.survey(root, range).await
    }

    async fn survey(&self, root: Link, range: Range<u64>) -> Option<Vec<(PackId, u64)>> {
        let mut shares = Vec::new();
        for (link, within) in self.descend(root, &range, 1).await.ok()? {
            // One answer brings the locations of all that the root's pack refers to.
            for pack in [root.pack, link.pack] {
                if self.cluster().holders(link.pack).is_empty() {
                    self.cluster().look_up(pack).await.ok()?;
                }
            }
            shares.push((link.pack, within.end - within.start));
        }
        Some(shares)
    }
}
