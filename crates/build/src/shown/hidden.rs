//! The old outputs that steps are not shown, since a clean build would not have them.
//!
//! A step's result replaces such a file unseen. So one is hidden only if that can lose nothing: Kiln
//! made it out of nothing and it is unchanged, or its command would write over it without looking.

use std::collections::BTreeMap;

use crate::{disk::State, paths};

/// The state of each when it was chosen. It may have been missing.
#[derive(Default)]
pub struct Hidden(pub BTreeMap<String, State>);

impl Hidden {
    pub fn contains(&self, place: &str) -> bool {
        self.0.contains_key(place)
    }

    pub fn below<'a>(&'a self, folder: &'a str) -> impl Iterator<Item = &'a String> {
        paths::keys_below(&self.0, folder)
    }
}
