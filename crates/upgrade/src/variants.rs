//! Chooses enums' variants so that a series of passes over a type reaches them all.

use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Explorer {
    /// How many of each enum's variants have been seen, with all the variants of all that they hold.
    finished: BTreeMap<String, usize>,
    /// How many times this pass has left an enum that has more to see.
    unfinished_count: usize,
}

/// A variant that a pass is inside.
pub(crate) struct Visit {
    pub(crate) index: usize,
    variant_count: usize,
    unfinished_before: usize,
}

impl Explorer {
    pub(crate) fn enter(&self, name: &str, variant_count: usize) -> Visit {
        let index = self.finished.get(name).map_or(0, |count| count % variant_count);
        Visit { index, variant_count, unfinished_before: self.unfinished_count }
    }

    pub(crate) fn leave(&mut self, name: &str, visit: Visit) {
        let finished = self.finished.entry(name.into()).or_default();
        *finished += usize::from(self.unfinished_count == visit.unfinished_before);
        self.unfinished_count += usize::from(*finished < visit.variant_count);
    }

    /// Ends a pass, and returns whether it was the last that is needed.
    pub(crate) fn end_pass(&mut self) -> bool {
        std::mem::take(&mut self.unfinished_count) == 0
    }
}
