//! Finds a task's position by its id. It holds no ids itself, so it takes about eight bytes a task.

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use crate::types::TaskId;
use hashbrown::HashTable;

/// A table that grows, or is copied, does so all at once. With this many, none is large.
const TABLE_COUNT: usize = 64;

#[derive(Clone, Default)]
pub(super) struct Positions {
    /// A guest can choose among ids, so it must not know their hashes.
    hasher: RandomState,
    tables: Vec<Arc<HashTable<u32>>>,
    len: usize,
}

/// A table itself goes by a hash's lowest bits and its highest seven.
fn table_of(hash: u64) -> usize {
    (hash >> 40) as usize % TABLE_COUNT
}

impl Positions {
    pub(super) fn find<'a>(
        &self,
        id: &TaskId,
        id_at: impl Fn(usize) -> &'a TaskId,
    ) -> Option<usize> {
        let hash = self.hasher.hash_one(id);
        let found = self.tables.get(table_of(hash))?.find(hash, |&it| id_at(it as usize) == id);
        found.map(|&it| it as usize)
    }

    /// Adds the positions below `len` that it lacks.
    pub(super) fn extend_to<'a>(&mut self, len: usize, id_at: impl Fn(usize) -> &'a TaskId) {
        self.tables.resize_with(TABLE_COUNT, Arc::default);
        let hash_at = |&position: &u32| self.hasher.hash_one(id_at(position as usize));
        for position in self.len as u32..len as u32 {
            let hash = hash_at(&position);
            Arc::make_mut(&mut self.tables[table_of(hash)]).insert_unique(hash, position, hash_at);
        }
        self.len = len;
    }
}
