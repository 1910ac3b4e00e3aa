//! How a task says that it needs a seat of one of the cluster's limits: by a label that no node has.

use std::collections::BTreeSet;

use crate::Options;

/// The label `needs:bake` asks for a seat of the limit `bake`.
pub const SEAT_PREFIX: &str = "needs:";

/// Whether a limit may have this name: 1 to 40 letters, digits and `-_.`.
pub fn is_limit_name(name: &str) -> bool {
    (1..=40).contains(&name.len())
        && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
}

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
