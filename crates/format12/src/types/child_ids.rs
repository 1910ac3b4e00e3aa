//! Names a task's children, so that each of its attempts gives the same child the same id.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

use crate::types::{SpecHash, TaskId};

/// The children that a task's earlier attempts cancelled, and those that may know of that. A later
/// attempt gives each a new id, and so starts it afresh. Otherwise a superseded attempt's cancel would
/// show. The other children keep their ids, even if they are given the handle of one that has a new id.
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
    /// If the task comes from format 7, what it had disowned by then. The ids that this gives are those
    /// that count in its children's specs, where otherwise their first ids do.
    #[serde(default)]
    base: Option<Box<Base>>,
}

/// The `Disowned::floor` and `Disowned::generations` of an earlier time.
type Base = (u32, BTreeMap<TaskId, u32>);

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

    /// Keeps the ids of the children of a task from format 7. In that format, a child's id depended on the
    /// ids that `base` gives to the siblings whose handles it has.
    pub fn rebase(&mut self, base: Self) {
        self.base = (!base.is_empty()).then(|| Box::new((base.floor, base.generations)));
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
        // A child that has been replaced already says nothing about the one that has its place.
        let present = cancelled.iter().filter(|id| !self.generations.contains_key(id));
        let renewed = Vec::from_iter(present.map(|id| (first_id(id), generation)));
        self.generations.extend(renewed);
        if self.generations.len() > max_count {
            self.floor = generation;
            self.generations.clear();
        }
    }

    /// Gives every child a new id.
    pub fn renew_all(&mut self) {
        self.latest += 1;
        self.floor = self.latest.wrapping_add(self.offset);
        self.generations.clear();
    }

    /// Every id that the child whose first id is `id` may have had. Those from before the last time that all
    /// the children were renewed are not known.
    pub fn past_ids(&self, id: TaskId) -> impl Iterator<Item = TaskId> + use<> {
        let first = id.in_generation(self.floor);
        let latest = self.generations.get(&first).map_or(0, |&it| it.min(self.latest));
        (0..=latest).map(move |it| first.in_generation(it)).chain([id])
    }
}

fn present_id(id: TaskId, floor: u32, generations: &BTreeMap<TaskId, u32>) -> TaskId {
    let first = id.in_generation(floor);
    generations.get(&first).map_or(first, |&it| first.in_generation(it))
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
    /// For each child that has been given a new id, the id that counts in its siblings' specs.
    renewed: HashMap<TaskId, TaskId>,
}

impl ChildIds {
    /// For an attempt that has not spawned yet.
    pub fn new(parent: TaskId, disowned: &Disowned) -> Self {
        let (occurrences, renewed) = Default::default();
        Self { parent, disowned: disowned.clone(), occurrences, renewed }
    }

    /// The id of the next child with this spec.
    pub fn next(&mut self, spec: SpecHash) -> TaskId {
        let occurrence = self.occurrences.entry(spec).or_default();
        let child = self.parent.child(spec, *occurrence);
        *occurrence += 1;
        let id = present_id(child, self.disowned.floor, &self.disowned.generations);
        let in_specs =
            self.disowned.base.as_ref().map_or(child, |it| present_id(child, it.0, &it.1));
        self.renewed.extend((in_specs != id).then_some((id, in_specs)));
        id
    }
}
