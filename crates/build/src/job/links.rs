//! Finds the steps that took a hard link between two folders for a copy.
//!
//! The links that exist when a job is sent are in a table of their own. A link that a step makes is
//! not, so a later step to which it matters waits for the next job.

use std::collections::BTreeSet;

use ahash::AHashMap;

use crate::{
    fetch::Change,
    memory::{FactId, Memory},
    paths,
    shown::Choice,
};

/// The first name of each file that a step has left with names in several folders, by all its names.
#[derive(Default)]
pub struct NewLinks(AHashMap<String, String>);

impl NewLinks {
    pub fn add(&mut self, changes: &[(String, Change)], choice: &Choice) {
        for (first, change) in changes {
            let Change::HardLinks(others) = change else { continue };
            let folder_of = |place| paths::ancestors(place).find(|it| choice.folders.contains(*it));
            if others.iter().any(|it| folder_of(it).is_none() || folder_of(it) != folder_of(first))
            {
                self.0.extend(others.iter().chain([first]).map(|it| (it.clone(), first.clone())));
            }
        }
    }

    /// Whether a step changed such a file, or looked at two of its names.
    pub fn matter_to(&self, saw: &[FactId], changes: &[(String, Change)], memory: &Memory) -> bool {
        let mut files = saw.iter().filter_map(|&it| self.0.get(memory.fact(it).0));
        let mut known = BTreeSet::new();
        changes.iter().any(|it| self.0.contains_key(&it.0)) || files.any(|it| !known.insert(it))
    }
}
