//! Finds where two records of one call got different answers. This only explains a cache miss to
//! people, and never decides reuse.

use std::collections::HashMap;

use crate::record::{
    EncodedSubtrie, FoundItem, MAX_DEPTH, ObservationRecord, PartQuestion, TrieNode,
};

/// A path that two records both asked about, and got different answers for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// The index of the object argument that contains the path.
    pub object: usize,
    /// The path inside that object. It is empty for the object itself.
    pub path: String,
    /// How it differs.
    pub change: DifferenceKind,
}

/// How a path differs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum DifferenceKind {
    Changed,
    Added,
    Removed,
    Listing,
}

/// Returns the first `limit` differences. It reports only paths that are in both records, so it
/// never reveals a path that only the earlier task knew.
pub fn differences(
    earlier: &ObservationRecord,
    later: &ObservationRecord,
    limit: usize,
) -> Vec<Difference> {
    let mut walk = DiffWalk { found: Vec::new(), limit, object: 0, names: Vec::new() };
    let [earlier, later] = [earlier, later].map(|record| record.args.open().unwrap_or_default());
    for (object, (earlier, later)) in earlier.children.iter().zip(&later.children).enumerate() {
        walk.object = object;
        walk.compare(earlier, later);
    }
    walk.found
}

struct DiffWalk {
    found: Vec<Difference>,
    limit: usize,
    object: usize,
    names: Vec<String>,
}

impl DiffWalk {
    fn compare(&mut self, earlier: &TrieNode, later: &TrieNode) {
        if earlier.found == later.found || self.found.len() >= self.limit {
            return;
        }
        let found_before = self.found.len();
        let bodies = earlier.body.as_ref().zip(later.body.as_ref());
        let inside = bodies.and_then(|(earlier, later)| self.compare_subtries(earlier, later));
        // A difference below a folder is more informative than the fact that the folder differs.
        let is_explained = self.found.len() > found_before;
        let change = match (&earlier.found, &later.found) {
            _ if inside == Some(DifferenceKind::Listing) => inside,
            _ if is_explained || (inside.is_none() && !have_different_answers(earlier, later)) => {
                None
            }
            (FoundItem::Missing, _) => Some(DifferenceKind::Added),
            (_, FoundItem::Missing) => Some(DifferenceKind::Removed),
            _ => Some(DifferenceKind::Changed),
        };
        if let Some(change) = change.filter(|_| self.found.len() < self.limit) {
            self.found.push(Difference { object: self.object, path: self.names.join("/"), change });
        }
    }

    /// Compares the children of a node, and returns how the node's own bytes or listing differ.
    fn compare_subtries(
        &mut self,
        earlier: &EncodedSubtrie,
        later: &EncodedSubtrie,
    ) -> Option<DifferenceKind> {
        if earlier.fingerprint == later.fingerprint || self.names.len() > MAX_DEPTH {
            return None;
        }
        let earlier = earlier.open()?;
        let later = later.open()?;
        for child in &later.children {
            if let Ok(at) = earlier.children.binary_search_by_key(&child.name, |it| it.name) {
                self.names.push(child.name.into());
                self.compare(&earlier.children[at], child);
                self.names.pop();
            }
        }
        let answers = HashMap::<_, _>::from_iter(earlier.parts.iter().copied());
        later.parts.iter().find_map(|(part, answer)| match (part, answers.get(part)) {
            (_, Some(same)) if same == answer => None,
            (PartQuestion::Page { .. }, known) => known.map(|_| DifferenceKind::Listing),
            // A read that ran to the end of a file has another range once the length has changed.
            (PartQuestion::Range { .. }, _) => Some(DifferenceKind::Changed),
        })
    }
}

/// Whether the earlier task's questions now get different answers. Those questions decide whether
/// its result is still valid.
fn have_different_answers(earlier: &TrieNode, later: &TrieNode) -> bool {
    let now = TrieNode { found: later.found.clone(), body: None, ..*earlier };
    earlier.answers() != now.answers()
}
