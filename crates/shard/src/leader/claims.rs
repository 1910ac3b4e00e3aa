//! Remembers which task last set out to compute each key, so that equal tasks run once.
//!
//! Claims are only in the leader's memory. Losing one means at worst that a task runs twice, and those
//! that tasks are waiting on come back with their next checks.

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
    pub(super) fn claim(&mut self, claim: KeyClaim) -> TaskId {
        let KeyClaim { key, task, displaces, awaited } = claim;
        let known = self.young.get(&key).or_else(|| self.old.get(&key)).copied().or(awaited);
        let owner = known.filter(|&owner| Some(owner) != displaces).unwrap_or(task);
        if self.young.len() >= GENERATION_CLAIMS {
            mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.insert(key, owner);
        owner
    }
}

#[cfg(test)]
mod tests {
    use kiln_types::JobId;

    use super::*;

    #[test]
    fn a_new_leader_learns_a_keys_owner_from_a_task_that_waits_for_it() {
        let [owner, waiter, newcomer] = [1, 2, 3].map(|job| JobId([job; 16]).root());
        let (mut claims, key) = (Claims::default(), SpecHash([0; 32]));
        let mut claim =
            |task, displaces, awaited| claims.claim(KeyClaim { key, task, displaces, awaited });
        assert_eq!(claim(waiter, None, Some(owner)), owner);
        assert_eq!(claim(newcomer, None, None), owner);
        assert_eq!(claim(waiter, Some(owner), Some(owner)), waiter);
    }
}
