//! How a task says that it needs a seat of one of the cluster's limits: by a label that no node has.

use crate::types::Options;
use std::collections::BTreeSet;
/// The label `needs:bake` asks for a seat of the limit `bake`.
pub const SEAT_PREFIX: &str = "needs:";

impl Options {
    /// The limits that its labels name. A task that names more than one is refused.
    pub fn seats(&self) -> impl Iterator<Item = &str> {
        self.labels.iter().filter_map(|label| label.strip_prefix(SEAT_PREFIX))
    }

    /// The limit of which it needs a seat.
    pub fn seat(&self) -> Option<&str> {
        self.seats().next()
    }
}

/// Whether a node that `has` these labels has all that a task `needs` of it.
pub fn has_labels(has: &BTreeSet<String>, needs: &BTreeSet<String>) -> bool {
    needs.iter().all(|label| has.contains(label) || label.starts_with(SEAT_PREFIX))
}
