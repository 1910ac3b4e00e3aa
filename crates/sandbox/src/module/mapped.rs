//! Counts the modules that are mapped for each user. A running guest keeps its module mapped, and
//! therefore in memory, even after every cache has evicted it.

use std::sync::{Arc, Weak};

use super::UserKey;

/// What the cache and all guests together may keep mapped. The kernel cannot reclaim it.
const MAX_BYTES: u64 = 896 << 20;
/// What each user may have mapped even beyond that, so that nobody can keep small modules out.
const RESERVED_BYTES: u64 = 32 << 20;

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

    pub(super) fn has_room(&mut self, user: UserKey, size_bytes: u64) -> bool {
        self.modules.retain(|(module, ..)| module.strong_count() > 0);
        let (mut all_bytes, mut own_bytes) = (size_bytes, size_bytes);
        for &(_, holder, size_bytes) in &self.modules {
            all_bytes += size_bytes;
            own_bytes += if holder == user { size_bytes } else { 0 };
        }
        all_bytes <= MAX_BYTES || own_bytes <= RESERVED_BYTES
    }
}

#[test]
fn a_module_counts_against_the_node_for_as_long_as_anything_holds_it() {
    let (mut mapped, [first, second]) = (MappedModules::new(), [(), ()].map(Arc::new));
    mapped.insert(&first, UserKey(1), 400 << 20);
    mapped.insert(&second, UserKey(2), 490 << 20);
    assert!(!mapped.has_room(UserKey(1), 10 << 20) && !mapped.has_room(UserKey(3), 100 << 20));
    assert!(mapped.has_room(UserKey(3), 10 << 20));
    drop(second);
    assert!(mapped.has_room(UserKey(1), 100 << 20));
}
