//! Decides whether to prefetch a wide parent's results while it still waits for the rest.
//!
//! A parent that joins thousands of results before it reads the first gives no sign that it will.
//! If it does, they should be here by then. If it only passes them on, fetching them is waste. So
//! Kiln goes by what the same user's entrypoint did last time, and the first time it fetches them.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use kiln_kv::{Key, KvEntry, Lookup};
use kiln_store::ReadAhead;
use kiln_worker::Attempt;

use super::context::NodeContext;

/// Fewer results than this are fetched in a few round trips, once the parent starts to read them.
const MIN_RESULTS_BYTES: u64 = 16 << 20;
/// A parent that has read less than one part in this many only passes its results on.
const MIN_READ_SHARE: u64 = 4;

const READS: &[u8] = b"reads";
const PASSES_ON: &[u8] = b"passes on";

/// Tracks whether one attempt reads its children's results.
#[derive(Default)]
pub(crate) struct ResultPrefetch {
    /// The key of its entrypoint's history. It is set once the attempt has joined enough results
    /// for prefetching to matter.
    key: OnceLock<Key>,
}

impl ResultPrefetch {
    /// Starts prefetching results, unless this entrypoint only passed them on last time. Call this
    /// after each result that `ahead` is told of.
    pub(crate) fn prefetch_if_useful(
        &self,
        node: &NodeContext,
        attempt: &Attempt,
        ahead: &Arc<ReadAhead>,
    ) {
        if self.key.get().is_some() || ahead.results_bytes().0 < MIN_RESULTS_BYTES {
            return;
        }
        let key = *self.key.get_or_init(|| key_of(attempt));
        let (kv, user, ahead) = (node.kv.clone(), attempt.owner().clone(), Arc::downgrade(ahead));
        node.bulk.spawn(async move {
            let passes_on = match kv.get(&user, &[key], PASSES_ON.len()).await.pop() {
                Some(Lookup::Found(usages)) => usages.first().is_some_and(|it| it == PASSES_ON),
                _ => false,
            };
            if !passes_on && let Some(ahead) = ahead.upgrade() {
                ahead.expect_results_to_be_read();
            }
        });
    }

    /// Stores whether the attempt read its results, for the next run. Call this when the attempt
    /// has succeeded.
    pub(crate) fn save(&self, node: &NodeContext, attempt: &Attempt, ahead: &ReadAhead) {
        let Some(&key) = self.key.get() else { return };
        let (joined_bytes, read_bytes) = ahead.results_bytes();
        let usage = if read_bytes < joined_bytes / MIN_READ_SHARE { PASSES_ON } else { READS };
        let entry = KvEntry { key, id: 0, value: Bytes::from_static(usage) };
        let (kv, user) = (node.kv.clone(), attempt.owner().clone());
        node.bulk.spawn(async move { kv.put(&user, vec![entry]).await });
    }
}

/// The key leaves out the module and the arguments, so that the history survives edits to either.
fn key_of(attempt: &Attempt) -> Key {
    let name = [attempt.owner().as_bytes(), b"\0", attempt.spec().entrypoint.as_bytes()].concat();
    Key(blake3::derive_key("kiln 2027-01 result habit", &name))
}
