//! Names a task's children, so that each of its attempts gives the same child the same id.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

use crate::{Spec, SpecHash, TaskId};

/// The children that a task's earlier attempts cancelled. A later attempt gives each a new id, and
/// so starts it afresh. Otherwise a superseded attempt's cancel would show. Its siblings keep theirs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disowned {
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
    pub fn is_empty(&self) -> bool {
        self.latest == 0
    }

    /// A copy for the recomputation `run`.
    pub fn for_run(&self, run: TaskId) -> Self {
        let hash = blake3::hash(&postcard::to_stdvec(&run).expect("plain data always encodes"));
        let offset = u32::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) / 2;
        Self { offset, ..self.clone() }
    }

    /// Adds the children that one attempt has cancelled. If more than `max_count` would have to be
    /// remembered, every child gets a new id instead, which takes no list.
    pub fn extend(&mut self, cancelled: &[TaskId], max_count: usize) {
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

    fn present_id(&self, id: TaskId) -> TaskId {
        let first = id.in_generation(self.floor);
        self.generations.get(&first).map_or(first, |&it| first.in_generation(it))
    }
}

/// Generates the ids of one attempt's children.
///
/// An id follows from the parent's id and the child's spec. That is how a parent that is restarted
/// finds the children that it has already spawned, and their results.
pub struct ChildIds {
    parent: TaskId,
    disowned: Disowned,
    /// How many ids have been used for each spec.
    occurrences: HashMap<SpecHash, u32>,
    /// In a recomputation, what the original had disowned.
    original: Option<Disowned>,
    /// The id that the original gave each child that a recomputation starts afresh.
    renewed: HashMap<TaskId, TaskId>,
}

impl ChildIds {
    /// For an attempt that has not spawned yet.
    pub fn new(parent: TaskId, disowned: &Disowned) -> Self {
        let (occurrences, renewed) = Default::default();
        Self { parent, disowned: disowned.clone(), occurrences, original: None, renewed }
    }

    /// For a recomputation of a task that had disowned the `original` children.
    pub fn repeating(self, original: &Disowned) -> Self {
        Self { original: Some(original.clone()), ..self }
    }

    /// The id of the next child. In a recomputation, one that is given the handle of a sibling that
    /// starts afresh keeps its own id, since the lost packs may link to its result.
    pub fn next_for(&mut self, spec: &Spec) -> TaskId {
        if !spec.args.tasks.iter().any(|it| self.renewed.contains_key(it)) {
            return self.next(spec.hash());
        }
        let mut spec = spec.clone();
        spec.args.tasks.iter_mut().for_each(|it| *it = *self.renewed.get(it).unwrap_or(it));
        self.next(spec.hash())
    }

    /// The id of the next child with this spec.
    pub fn next(&mut self, spec: SpecHash) -> TaskId {
        let occurrence = self.occurrences.entry(spec).or_default();
        let child = self.parent.child(spec, *occurrence);
        *occurrence += 1;
        let id = self.disowned.present_id(child);
        let original = self.original.as_ref().map(|it| it.present_id(child));
        self.renewed.extend(original.filter(|&it| it != id).map(|it| (id, it)));
        id
    }
}
