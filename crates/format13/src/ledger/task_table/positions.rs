//! Finds a task's position by its id. It holds no ids itself, so it takes about eight bytes a task.

use crate::types::TaskId;
use hashbrown::HashTable;
use std::{
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};
/// A table that grows, or is copied, does so all at once. With this many, none is large.
const TABLE_COUNT: usize = 64;

#[derive(Clone, Default)]
pub(super) struct Positions {
    /// A guest can choose among ids, so it must not know their hashes.
    hasher: RandomState,
    tables: Vec<Arc<HashTable<u32>>>,
    len: usize,
    latest: LatestFinds,
}

/// Where the last two searches ended. Each command looks its task and that task's parent up many times, and
/// the next command's task is often the next in the table. Trying those first saves a hash and its cache misses.
#[derive(Default)]
struct LatestFinds([AtomicUsize; 2]);

impl Clone for LatestFinds {
    fn clone(&self) -> Self {
        Self::default()
    }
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
        let [last, earlier] = self.latest.0.each_ref().map(|it| it.load(Relaxed));
        let guesses = [last, earlier, last + 1, earlier + 1];
        let found = match guesses.into_iter().find(|&it| it < self.len && id_at(it) == id) {
            Some(position) => position,
            None => {
                let hash = self.hasher.hash_one(id);
                let table = self.tables.get(table_of(hash))?;
                *table.find(hash, |&it| id_at(it as usize) == id)? as usize
            }
        };
        if found != last {
            self.latest.0[0].store(found, Relaxed);
            self.latest.0[1].store(if found == last + 1 { earlier } else { last }, Relaxed);
        }
        Some(found)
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
