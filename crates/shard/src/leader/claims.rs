//! Remembers which task last set out to compute each key, so that equal tasks run once.
//!
//! Claims are only in the leader's memory. Losing one means at worst that a task runs twice.

use std::{collections::HashMap, mem};

use kiln_protocol::KeyClaim;
use kiln_types::{SpecHash, TaskId};

/// Claims are kept in two generations of this size, which take 17 MB. When the young one is full, the
/// old one is dropped.
const GENERATION_CLAIMS: usize = 110_000;

#[derive(Default)]
pub(super) struct Claims {
    young: HashMap<SpecHash, TaskId>,
    old: HashMap<SpecHash, TaskId>,
}

impl Claims {
    /// Returns the key's owner, which is the claimant unless another task came first. A key that some
    /// task waits on is claimed again often, and so stays in the young generation.
    pub(super) fn claim(&mut self, KeyClaim { key, task, displaces }: KeyClaim) -> TaskId {
        let known = self.young.get(&key).or_else(|| self.old.get(&key)).copied();
        let owner = known.filter(|&owner| Some(owner) != displaces).unwrap_or(task);
        if self.young.len() >= GENERATION_CLAIMS {
            mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.insert(key, owner);
        owner
    }
}
