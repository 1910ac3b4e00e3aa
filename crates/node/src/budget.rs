//! Bounds what each user's records or profiles take in this node's memory.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;

/// The limit for all users together is this many times the limit for one.
const ALLOWANCES: usize = 3;

#[derive(Clone)]
pub(crate) struct MemoryBudget {
    bytes_per_user: usize,
    used: Arc<Mutex<BudgetUsage>>,
}

#[derive(Default)]
struct BudgetUsage {
    by_user: HashMap<Arc<str>, usize>,
    total_bytes: usize,
}

/// A reservation of part of a budget, which is released when it is dropped.
pub(crate) struct MemoryCharge {
    budget: MemoryBudget,
    user: Arc<str>,
    size_bytes: usize,
}

impl MemoryBudget {
    pub(crate) fn new(bytes_per_user: usize) -> Self {
        Self { bytes_per_user, used: Arc::default() }
    }

    /// Returns once nothing is charged. It polls, which will do for a node that is shutting down.
    pub(crate) async fn until_empty(&self) {
        while self.total_bytes() > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    pub(crate) fn total_bytes(&self) -> usize {
        self.used.lock().total_bytes
    }

    /// `None` if there is no room.
    pub(crate) fn charge(&self, user: &Arc<str>, size_bytes: usize) -> Option<MemoryCharge> {
        MemoryCharge { budget: self.clone(), user: user.clone(), size_bytes: 0 }.resized(size_bytes)
    }
}

impl MemoryCharge {
    /// `None` if there is no room.
    pub(crate) fn resized(mut self, size_bytes: usize) -> Option<Self> {
        self.resize(size_bytes).then_some(self)
    }

    fn resize(&mut self, size_bytes: usize) -> bool {
        let (mut used, allowed_bytes) = (self.budget.used.lock(), self.budget.bytes_per_user);
        let own_bytes = used.by_user.get(&self.user).unwrap_or(&0) - self.size_bytes + size_bytes;
        let total_bytes = used.total_bytes - self.size_bytes + size_bytes;
        if own_bytes > allowed_bytes || total_bytes > ALLOWANCES * allowed_bytes {
            return false;
        }
        match own_bytes {
            0 => used.by_user.remove(&self.user),
            _ => used.by_user.insert(self.user.clone(), own_bytes),
        };
        (used.total_bytes, self.size_bytes) = (total_bytes, size_bytes);
        true
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[test]
fn one_user_who_takes_all_that_they_can_leaves_room_for_others() {
    let (budget, [greedy, other]) = (MemoryBudget::new(10), ["greedy", "other"].map(Arc::from));
    let taken = Vec::from_iter(std::iter::from_fn(|| budget.charge(&greedy, 3)));
    assert_eq!((taken.len(), budget.charge(&other, 10).is_some()), (3, true));
    drop(taken);
    assert!(budget.used.lock().by_user.is_empty());
}
