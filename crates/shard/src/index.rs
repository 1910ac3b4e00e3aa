//! The reuse index: for each key, the task that computes it or has computed it.
//!
//! It holds no results. Those stay in their jobs' ledgers, so only an accepted result can be found
//! through it, and a result leaves the cache by being forgotten there. An entry may be stale or
//! missing, which costs a miss and nothing else.

use std::collections::BTreeMap;

use kiln_types::{SpecHash, TaskId};
use serde::{Deserialize, Serialize};

/// The index holds between one and two generations of this many keys.
const GENERATION_KEYS: usize = 200_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Index {
    young: BTreeMap<SpecHash, TaskId>,
    old: BTreeMap<SpecHash, TaskId>,
}

impl Index {
    pub(crate) fn owner(&self, key: &SpecHash) -> Option<TaskId> {
        self.young.get(key).or_else(|| self.old.get(key)).copied()
    }

    pub(crate) fn record(&mut self, owners: Vec<(SpecHash, TaskId)>) {
        if self.young.len() >= GENERATION_KEYS {
            self.old = std::mem::take(&mut self.young);
        }
        self.young.extend(owners);
    }
}
