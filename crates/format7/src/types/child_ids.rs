//! Names a task's children, so that each of its attempts gives the same child the same id.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

use crate::types::TaskId;

/// The children that a task's earlier attempts cancelled. A later attempt gives each a new id, and
/// so starts it afresh. Otherwise a superseded attempt's cancel would show. Its siblings keep theirs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Disowned {
    /// The generation of the latest new ids. Each restart after a cancel begins another.
    latest: u32,
    /// The generation in which all the children last got new ids, or zero.
    floor: u32,
    /// For each child that has been cancelled since then, its first id and its present generation.
    generations: BTreeMap<TaskId, u32>,
    /// What a recomputation adds to the generations that it begins, so that no other has its new ids.
    offset: u32,
}

impl Disowned {
    /// Whether no earlier attempt has cancelled a child.
    pub(crate) fn is_empty(&self) -> bool {
        self.latest == 0
    }

    /// A copy for the recomputation `run`.
    pub(crate) fn for_run(&self, run: TaskId) -> Self {
        let hash = blake3::hash(&postcard::to_stdvec(&run).expect("plain data always encodes"));
        let offset = u32::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) / 2;
        Self { offset, ..self.clone() }
    }

    /// Adds the children that one attempt has cancelled. If more than `max_count` would have to be
    /// remembered, every child gets a new id instead, which takes no list.
    pub(crate) fn extend(&mut self, cancelled: &[TaskId], max_count: usize) {
        if cancelled.is_empty() {
            return;
        }
        let first_ids = self.generations.iter().map(|(&id, &it)| (id.in_generation(it), id));
        let first_ids = HashMap::<_, _>::from_iter(first_ids);
        self.latest += 1;
        let generation = self.latest.wrapping_add(self.offset);
        let first_id = |id| *first_ids.get(id).unwrap_or(id);
        self.generations.extend(cancelled.iter().map(|id| (first_id(id), generation)));
        if self.generations.len() > max_count {
            self.floor = generation;
            self.generations.clear();
        }
    }
}
