//! Names a task's children, so that each attempt of one try gives the same child the same id.

use std::collections::HashMap;

use crate::{SpecHash, TaskId, TryId};

/// Generates the ids of one attempt's children.
///
/// An id follows from the parent's try and the child's spec. That is how a parent that is restarted
/// finds the children that it has already spawned, and why a new try finds none.
pub struct ChildIds {
    parent: TaskId,
    /// How many ids have been used for each spec.
    occurrences: HashMap<SpecHash, u32>,
}

impl ChildIds {
    /// For an attempt that has not spawned yet.
    pub fn new(parent: TryId) -> Self {
        Self { parent: parent.namesake(), occurrences: HashMap::new() }
    }

    /// The id of the next child with this spec.
    pub fn next(&mut self, spec: SpecHash) -> TaskId {
        let occurrence = self.occurrences.entry(spec).or_default();
        let child = self.parent.child(spec, *occurrence);
        *occurrence += 1;
        child
    }
}
