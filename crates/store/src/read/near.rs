//! Says which nodes hold what a task will read, for placement.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, sync::Arc};

use futures::{FutureExt, future::join_all};
use kiln_format::{Hash, Link, Recent};
use kiln_types::{Kind, NodeId, Object, PackId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{Reader, blob::clamp};

/// For less than this, finding out would take about as long as moving the bytes.
const WORTH_ASKING_BYTES: u64 = 1 << 20;

/// After this many lookups in one blob, all its upper nodes are fetched at once: about 100 KB for
/// each gigabyte. A parent that hands out pieces of it then waits a few times, not once a piece.
const MISSES_BEFORE_WHOLE: u8 = 3;
/// The upper nodes of more would not stay in memory.
const MAX_WHOLE_BYTES: u64 = 64 << 30;

/// Of a longer range, only the start is looked at.
const MAX_RANGE_BYTES: u64 = 1 << 30;
/// Each of them is written in the log with the spawn.
const MAX_NODES: usize = 3;
/// Further surveys end when their callers give up.
const MAX_BACKGROUND_SURVEYS: usize = 4_096;

/// What is kept about the lookups that could not be answered at once.
pub(super) struct Misses {
    /// How often each blob's upper nodes were not at hand, in a count that goes round.
    counts: Mutex<Recent<Hash, u8>>,
    background_surveys: Arc<Semaphore>,
}

impl Default for Misses {
    fn default() -> Self {
        let background_surveys = Arc::new(Semaphore::new(MAX_BACKGROUND_SURVEYS));
        Self { counts: Mutex::new(Recent::new(256)), background_surveys }
    }
}

impl Misses {
    fn count(&self, root: Link) -> u8 {
        let mut counts = self.counts.lock();
        let count = counts.remove(&root.part.hash).unwrap_or(0).wrapping_add(1);
        *counts.insert(root.part.hash, count)
    }
}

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
        if let Some(warm) = self.survey(root, range.clone()).now_or_never() {
            return warm;
        }
        let Ok(turn) = self.memory.misses.background_surveys.clone().try_acquire_owned() else {
            return self.survey(root, range).await;
        };
        // It goes on if the caller gives up, so that the next spawn finds it warm.
        let (this, runtime) = (self.clone(), &self.cluster().runtime);
        let survey = runtime.spawn(async move {
            let _turn = turn;
            this.survey(root, range).await
        });
        if self.memory.misses.count(root) == MISSES_BEFORE_WHOLE {
            let (this, whole) = (self.clone(), 0..root.part.len_bytes.min(MAX_WHOLE_BYTES));
            runtime.spawn(async move { this.descend(root, &whole, 1).await.map(drop) });
        }
        survey.await.ok()?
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
