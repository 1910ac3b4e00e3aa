//! The reuse index: for each key, the task that computes it or has computed it.
//!
//! It holds no results. Those stay in their jobs' ledgers, so only an accepted result can be found
//! through it, and a result leaves the cache by being forgotten there. An entry may be stale or
//! missing, which costs a miss and nothing else.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use kiln_types::{SpecHash, TaskId};
use serde::{Deserialize, Serialize};

/// Together these hold 1.3 million keys in 84 MB: a few more than a ledger keeps results.
const BUCKETS: u16 = 1 << 14;
const BUCKET_KEYS: usize = 80;

/// Each bucket forgets its oldest key first. They are shared, so a copy for a snapshot is cheap.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Index(BTreeMap<u16, Arc<VecDeque<(SpecHash, TaskId)>>>);

/// A key's first bytes have already chosen its shard.
fn bucket_of(key: &SpecHash) -> u16 {
    u16::from_le_bytes([key.0[30], key.0[31]]) % BUCKETS
}

/// Most keys differ in their first byte, and that is far cheaper to compare.
fn is_same(a: &SpecHash, b: &SpecHash) -> bool {
    a.0[0] == b.0[0] && a == b
}

impl Index {
    pub(crate) fn owner(&self, key: &SpecHash) -> Option<TaskId> {
        let bucket = self.0.get(&bucket_of(key))?;
        bucket.iter().find(|(other, _)| is_same(other, key)).map(|&(_, owner)| owner)
    }

    pub(crate) fn record(&mut self, owners: Vec<(SpecHash, TaskId)>) {
        for (key, owner) in owners {
            let bucket = Arc::make_mut(self.0.entry(bucket_of(&key)).or_default());
            let known = bucket.iter().position(|(other, _)| is_same(other, &key));
            if let Some(place) = known.or((bucket.len() == BUCKET_KEYS).then_some(0)) {
                bucket.remove(place);
            } else if bucket.len() == bucket.capacity() {
                bucket.reserve_exact(4.min(BUCKET_KEYS - bucket.len()));
            }
            bucket.push_back((key, owner));
        }
    }
}

#[test]
fn a_full_bucket_forgets_the_key_that_was_claimed_longest_ago() {
    let claim = |number: u8| {
        let key = SpecHash(std::array::from_fn(|at| if at == 1 { number } else { 0 }));
        (key, kiln_types::JobId([number; 16]).root())
    };
    let mut index = Index::default();
    index.record((0..BUCKET_KEYS as u8).chain([0, 200]).map(claim).collect());
    let is_known = |number| index.owner(&claim(number).0) == Some(claim(number).1);
    assert_eq!([0, 1, 2, 200].map(is_known), [true, false, true, true]);
}
