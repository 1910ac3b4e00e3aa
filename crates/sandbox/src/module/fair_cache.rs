//! An LRU cache with a limit in bytes, which evicts from the user who is using the most.

use std::{collections::HashMap, hash::Hash, time::Instant};

use indexmap::IndexMap;

use super::UserKey;

pub(super) struct FairCache<K, V> {
    max_bytes: u64,
    /// Each entry counts as at least this large, which also bounds the number of entries.
    min_entry_bytes: u64,
    /// The most recently used is last.
    entries: IndexMap<K, CachedValue<V>>,
}

struct CachedValue<V> {
    value: V,
    user: UserKey,
    size_bytes: u64,
    expiry: Option<Instant>,
}

impl<K: Hash + Eq, V: Clone> FairCache<K, V> {
    pub(super) fn new(max_bytes: u64, max_entries: u64) -> Self {
        Self { max_bytes, min_entry_bytes: max_bytes / max_entries, entries: IndexMap::new() }
    }

    pub(super) fn get(&mut self, key: &K) -> Option<V> {
        let index = self.entries.get_index_of(key)?;
        let last = self.entries.len() - 1;
        self.entries.move_index(index, last);
        let CachedValue { value, expiry, .. } = &self.entries[last];
        expiry.is_none_or(|at| Instant::now() < at).then(|| value.clone())
    }

    /// Inserts an entry, and returns those that were evicted. The new entry is never evicted.
    pub(super) fn insert(
        &mut self,
        key: K,
        value: V,
        user: UserKey,
        size_bytes: u64,
        expiry: Option<Instant>,
    ) -> Vec<(K, V)> {
        let entry =
            CachedValue { value, user, size_bytes: size_bytes.max(self.min_entry_bytes), expiry };
        self.entries.shift_remove(&key);
        self.entries.insert(key, entry);
        let evict = || {
            let (key, entry) = self.entries.shift_remove_index(self.victim()?)?;
            Some((key, entry.value))
        };
        std::iter::from_fn(evict).collect()
    }

    /// Removes the values that `is_idle`, and returns them.
    pub(super) fn remove_all(&mut self, is_idle: impl Fn(&V) -> bool) -> Vec<V> {
        self.entries.extract_if(.., |_, it| is_idle(&it.value)).map(|(_, it)| it.value).collect()
    }

    /// If the cache is too full, the index of the heaviest user's least recently used entry.
    fn victim(&self) -> Option<usize> {
        if self.entries.values().map(|entry| entry.size_bytes).sum::<u64>() <= self.max_bytes {
            return None;
        }
        let mut used_bytes = HashMap::<UserKey, u64>::new();
        for entry in self.entries.values() {
            *used_bytes.entry(entry.user).or_default() += entry.size_bytes;
        }
        let older = (0..self.entries.len() - 1).rev();
        older.max_by_key(|&index| used_bytes[&self.entries[index].user])
    }
}

#[test]
fn a_user_who_floods_the_cache_evicts_only_their_own_entries() {
    let alice = UserKey(1);
    let mallory = UserKey(2);
    let mut cache = FairCache::new(1000, 10);
    cache.insert(0, (), alice, 400, None);
    for key in 1..100 {
        cache.insert(key, (), mallory, if key < 50 { 1 } else { 300 }, None);
        assert!(cache.entries.len() <= 7);
    }
    assert_eq!(Vec::from_iter(cache.entries.into_keys()), [0, 98, 99]);
}
