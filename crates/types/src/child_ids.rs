//! Names a task's children, so that each of its attempts gives the same child the same id.

use std::collections::{HashMap, HashSet};

use crate::{SpecHash, TaskId};

/// Generates the ids of one attempt's children.
///
/// An id follows from the parent's id and the child's spec. That is how a parent that is restarted
/// finds the children that it has already spawned, and their results.
pub struct ChildIds {
    parent: TaskId,
    disowned: HashSet<TaskId>,
    /// How many ids have been used for each spec.
    occurrences: HashMap<SpecHash, u32>,
}

impl ChildIds {
    /// The `disowned` children were cancelled by earlier attempts, so their ids are skipped.
    pub fn new(parent: TaskId, disowned: &[TaskId]) -> Self {
        Self { parent, disowned: disowned.iter().copied().collect(), occurrences: HashMap::new() }
    }

    /// The id of the next child with this spec.
    pub fn next(&mut self, spec: SpecHash) -> TaskId {
        let occurrence = self.occurrences.entry(spec).or_default();
        loop {
            let child = self.parent.child(spec, *occurrence);
            *occurrence += 1;
            if !self.disowned.contains(&child) {
                return child;
            }
        }
    }
}
