//! A hash table whose pages may be swapped out.

use std::hash::Hash;

use ahash::RandomState;

use super::{Fixed, List, Memory};
use crate::Result;

/// Has any number of values for each key. With `()` for values, it is a set.
pub(crate) struct MultiMap<K, V = ()> {
    hasher: RandomState,
    /// The latest entry of each bucket.
    buckets: List<Option<usize>>,
    /// Each with the one before it in its bucket.
    entries: List<((K, V), Option<usize>)>,
}

impl<K: Fixed + Hash + Eq, V: Fixed> MultiMap<K, V> {
    /// It never grows, so it is slow with many more keys than this.
    pub fn new(memory: &Memory, key_count: usize) -> Self {
        let buckets = List::zeroed(memory, key_count.max(1));
        Self { hasher: memory.hasher.clone(), buckets, entries: List::new(memory) }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn add(&mut self, key: K, value: V) -> Result<()> {
        let before = self.buckets.set(self.bucket(key), Some(self.entries.len()))?;
        self.entries.push(((key, value), before))
    }

    pub fn contains(&self, key: K) -> Result<bool> {
        Ok(self.get(key)?.next().transpose()?.is_some())
    }

    /// The key's values, latest first.
    pub fn get(&self, key: K) -> Result<impl Iterator<Item = Result<V>>> {
        let mut next = self.buckets.get(self.bucket(key))?;
        let mut find = move || {
            while let Some(index) = next.take() {
                let ((other, value), before) = self.entries.get(index)?;
                next = before;
                if other == key {
                    return Ok(Some(value));
                }
            }
            Ok(None)
        };
        Ok(std::iter::from_fn(move || find().transpose()))
    }

    fn bucket(&self, key: K) -> usize {
        self.hasher.hash_one(key) as usize % self.buckets.len()
    }
}

impl<K: Fixed + Hash + Eq> MultiMap<K> {
    pub fn insert(&mut self, key: K) -> Result<()> {
        if self.contains(key)? { Ok(()) } else { self.add(key, ()) }
    }
}
