//! A map that stays bounded by forgetting what has not been used recently.

use std::hash::Hash;

use ahash::{HashMap, HashMapExt};

/// Keeps at least the `capacity` most recently used entries, and at most twice that many.
#[derive(Debug)]
pub struct RecentMap<K, V> {
    young: HashMap<K, V>,
    old: HashMap<K, V>,
    capacity: usize,
}

impl<K: Hash + Eq + Copy, V> RecentMap<K, V> {
    /// An empty map, which allocates nothing yet.
    pub fn new(capacity: usize) -> Self {
        Self { young: HashMap::new(), old: HashMap::new(), capacity }
    }

    /// Whether it has no entries.
    pub fn is_empty(&self) -> bool {
        self.young.is_empty() && self.old.is_empty()
    }

    /// Roughly what its entries take up.
    pub fn memory_bytes(&self) -> usize {
        (self.young.capacity() + self.old.capacity()) * size_of::<(K, V)>()
    }

    /// The value for `key`, which now counts as used.
    pub fn get(&mut self, key: &K) -> Option<&mut V> {
        if !self.old.is_empty()
            && let Some(value) = self.old.remove(key)
        {
            return Some(self.insert(*key, value));
        }
        self.young.get_mut(key)
    }

    /// The value for `key`, which does not count as used.
    pub fn peek(&self, key: &K) -> Option<&V> {
        self.young.get(key).or_else(|| self.old.get(key))
    }

    /// Sets the value for `key`.
    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        if self.young.len() >= self.capacity {
            self.old = std::mem::take(&mut self.young);
        }
        self.old.remove(&key);
        self.young.entry(key).insert_entry(value).into_mut()
    }

    /// Takes the value for `key` out.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.young.remove(key).or_else(|| self.old.remove(key))
    }
}
