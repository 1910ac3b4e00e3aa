//! Counts the modules that are mapped for each user. A running guest keeps its module mapped, and
//! therefore in memory, even after every cache has evicted it.

use std::sync::{Arc, Weak};

use super::UserKey;

pub(super) struct MappedModules<T> {
    /// Each module, with the user that it was loaded for and its size.
    modules: Vec<(Weak<T>, UserKey, u64)>,
}

impl<T> MappedModules<T> {
    pub(super) fn new() -> Self {
        Self { modules: Vec::new() }
    }

    pub(super) fn insert(&mut self, module: &Arc<T>, user: UserKey, size_bytes: u64) {
        self.modules.push((Arc::downgrade(module), user, size_bytes));
    }

    pub(super) fn size_bytes(&mut self, user: UserKey) -> u64 {
        self.modules.retain(|(module, ..)| module.strong_count() > 0);
        let theirs = self.modules.iter().filter(|&&(_, holder, _)| holder == user);
        theirs.map(|&(.., size_bytes)| size_bytes).sum()
    }
}

#[test]
fn a_module_counts_against_its_user_for_as_long_as_anything_holds_it() {
    let mut mapped = MappedModules::new();
    let kept = Arc::new(());
    let dropped = Arc::new(());
    mapped.insert(&kept, UserKey(1), 10);
    mapped.insert(&dropped, UserKey(1), 5);
    assert_eq!((mapped.size_bytes(UserKey(1)), mapped.size_bytes(UserKey(2))), (15, 0));
    drop(dropped);
    assert_eq!(mapped.size_bytes(UserKey(1)), 10);
}
