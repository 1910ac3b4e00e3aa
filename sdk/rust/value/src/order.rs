//! Gives hash maps and sets one order. Theirs differs from task to task, so equal ones would not
//! encode equally, nor be reused.

use serde::Serialize;

use crate::{Handle, Kind, Sender, encode};

/// Whether `I` is a hash map or a hash set. Any other order may mean something, as an `IndexMap`'s
/// does. Reading a value back could tell too, but a sender may have no type to read it with.
pub(crate) fn is_unordered(type_name: &str) -> bool {
    let is_known =
        ["&std::collections::", "&hashbrown::"].iter().any(|it| type_name.starts_with(it));
    is_known && {
        let path = type_name.split('<').next().unwrap_or_default();
        path.ends_with("::HashMap") || path.ends_with("::HashSet")
    }
}

/// Encodes only for the sake of sorting, and so must not enter a handle in any table.
/// With no sender, all handles look alike.
struct Unsent<'a>(Option<&'a dyn Sender>);

impl Sender for Unsent<'_> {
    fn index(&self, handle: Handle) -> Option<u32> {
        self.rank(handle)
    }

    fn rank(&self, handle: Handle) -> Option<u32> {
        self.0.map_or(Some(0), |sender| sender.rank(handle))
    }

    fn index_of_text(&self, _: &str) -> Option<(Kind, u32)> {
        None
    }
}

/// The positions of `items` in the order of their encoded keys.
pub(crate) fn sorted<T, K: Serialize>(
    items: &[T],
    key: fn(&T) -> &K,
    sender: &dyn Sender,
) -> Vec<usize> {
    // A key that cannot be encoded fails again, when it is encoded in earnest.
    let encoded = |at, sender: &dyn Sender| encode(key(&items[at]), sender).unwrap_or_default();
    positions(items.len(), &encoded, sender)
}

fn positions(
    count: usize,
    encoded: &dyn Fn(usize, &dyn Sender) -> Vec<u8>,
    sender: &dyn Sender,
) -> Vec<usize> {
    let mut keys = Vec::from_iter((0..count).map(|at| (encoded(at, &Unsent(None)), at)));
    keys.sort_unstable();
    // Ranking a handle makes a task depend on all of it, so that is only for keys that tie.
    for tied in keys.chunk_by_mut(|a, b| a.0 == b.0).filter(|tied| tied.len() > 1) {
        tied.iter_mut().for_each(|(key, at)| *key = encoded(*at, &Unsent(Some(sender))));
        tied.sort_unstable();
    }
    keys.into_iter().map(|(_, at)| at).collect()
}
